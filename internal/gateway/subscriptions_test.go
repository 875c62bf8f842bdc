package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/gateway/clusterbackend"
	"github.com/korimo/quoreg/internal/gateway/pubsub"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// NewWatcher fails as it does before the gateway has reached its cluster.
func (b *memoryBackend) NewWatcher(func()) (pubsub.Watcher, error) {
	return new(clusterbackend.Backend).NewWatcher(nil) // It has not reached a cluster.
}

// watchingBackend is a Backend whose watchers have the events that the test gives them.
type watchingBackend struct {
	*memoryBackend
	started chan *scriptedWatcher
}

// startWatchingServer adds watchers to config.Backend, which is nil or a memoryBackend.
func startWatchingServer(t testing.TB, config Config) (*Server, *watchingBackend) {
	memory, _ := config.Backend.(*memoryBackend)
	backend := &watchingBackend{cmp.Or(memory, newMemoryBackend()), make(chan *scriptedWatcher, 1024)}
	config.Backend = backend
	return startServer(t, config), backend
}

func (b *watchingBackend) NewWatcher(notify func()) (pubsub.Watcher, error) {
	return &scriptedWatcher{started: b.started, notify: notify}, nil
}

// expectWatcher returns the watcher of the next Add, which must have the selectors expected. A prefix ends with a
// star there.
func (b *watchingBackend) expectWatcher(t *testing.T, expected string) *scriptedWatcher {
	t.Helper()
	waitUntil(t, "a watcher starts", func() bool { return len(b.started) > 0 })
	watcher := <-b.started
	if actual := watcher.formatSelectors(); actual != expected {
		t.Fatalf("selectors = %q, expected %q", actual, expected)
	}
	return watcher
}

type scriptedWatcher struct {
	started chan<- *scriptedWatcher
	notify  func()

	mutex     sync.Mutex
	selectors []watch.Selector // selectors is nil after Close.
	events    []watch.Event
	err       error
}

func (w *scriptedWatcher) Add(selectors ...watch.Selector) error {
	w.mutex.Lock()
	w.selectors = append(w.selectors, selectors...)
	w.mutex.Unlock()
	w.addEvents(watch.Event{Kind: watch.EventSnapshot})
	w.started <- w
	return nil
}

func (w *scriptedWatcher) Remove(selectors ...watch.Selector) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.selectors = slices.DeleteFunc(w.selectors, func(other watch.Selector) bool {
		return slices.Contains(selectors, other)
	})
}

func (w *scriptedWatcher) Take(events []watch.Event, maxBytes int) ([]watch.Event, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for ; len(w.events) > 0 && maxBytes > 0; w.events = w.events[1:] {
		events, maxBytes = append(events, w.events[0]), maxBytes-len(w.events[0].Name)-len(w.events[0].Value)
	}
	return events, w.err
}

func (w *scriptedWatcher) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.selectors = nil
}

func (w *scriptedWatcher) addEvents(events ...watch.Event) {
	w.mutex.Lock()
	w.events = append(w.events, events...)
	w.mutex.Unlock()
	w.notify()
}

func (w *scriptedWatcher) fail(err error) {
	w.mutex.Lock()
	w.err = err
	w.mutex.Unlock()
	w.notify()
}

func (w *scriptedWatcher) countEvents() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.events)
}

func (w *scriptedWatcher) formatSelectors() string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var texts []string
	for _, selector := range w.selectors {
		texts = append(texts, selector.Name+map[bool]string{true: "*"}[selector.IsPrefix])
	}
	return strings.Join(texts, " ")
}

func (w *scriptedWatcher) waitUntilClosed(t *testing.T) {
	t.Helper()
	waitUntil(t, "the watcher is closed", func() bool { return w.formatSelectors() == "" })
}

var syncedEvent = watch.Event{Kind: watch.EventSynced}

func newPutEvent(name, value string) watch.Event {
	tag := register.Tag{Counter: testTimestamp}
	return watch.Event{Kind: watch.EventPut, Name: name, Value: []byte(value), Tag: tag}
}

func newDeleteEvent(name string) watch.Event {
	return watch.Event{Kind: watch.EventDelete, Name: name, Tag: register.Tag{Counter: testTimestamp}}
}

// encodeMessage returns a message of RESP2 for a subscription to pattern, or without that to channel.
func encodeMessage(pattern, channel, payload string) string {
	if pattern == "" {
		return resptest.EncodeCommand("message", channel, payload)
	}
	return resptest.EncodeCommand("pmessage", pattern, channel, payload)
}

func encodeMarker(pattern, payload string) string {
	return encodeMessage(pattern, "__watch__", payload)
}

func encodePut(pattern, name, value string) string {
	return encodeMessage(pattern, "__watch__:"+name, "set 1700000000000000 "+value)
}

func encodeConfirmation(command, text string, count int) string {
	return fmt.Sprintf("*3\r\n%s%s:%d\r\n", resptest.EncodeBulk(command), resptest.EncodeBulk(text), count)
}

// convertToPush returns the RESP3 form of a message or a confirmation.
func convertToPush(encoded string) string { return ">" + encoded[1:] }

// subscribePattern returns the watcher of pattern after the start of its snapshot.
func (b *watchingBackend) subscribePattern(
	t *testing.T, client *resptest.Client, pattern, selectors string,
) *scriptedWatcher {
	t.Helper()
	client.SendBytes(resptest.EncodeCommand("PSUBSCRIBE", pattern))
	client.ExpectReplies(encodeConfirmation("psubscribe", pattern, 1), encodeMarker(pattern, "snapshot"))
	return b.expectWatcher(t, selectors)
}

func TestPatternSendsSnapshotAndChangesOfMatchingNames(t *testing.T) {
	const pattern = "__watch__:driver/*/position"
	server, backend := startWatchingServer(t, Config{})
	client := connectClient(t, server)
	watcher := backend.subscribePattern(t, client, pattern, "driver/*")
	watcher.addEvents(newPutEvent("driver/1/position", "a b\r\n\x00"), newPutEvent("driver/1/assignment", "trip"),
		syncedEvent, newPutEvent("driver/2/position", ""), newDeleteEvent("driver/1/position"))
	client.ExpectReplies(encodePut(pattern, "driver/1/position", "a b\r\n\x00"), encodeMarker(pattern, "synced"),
		encodePut(pattern, "driver/2/position", ""),
		encodeMessage(pattern, "__watch__:driver/1/position", "del 1700000000000000"))
	client.Close()
	watcher.waitUntilClosed(t)
	waitUntil(t, "the statistics have 5 messages and no subscription", func() bool {
		return server.Stats().Subscriptions == pubsub.Stats{MessageCount: 5}
	})
}

func TestSubscribedModeOfRESP2(t *testing.T) {
	server, backend := startWatchingServer(t, Config{})
	client := connectClient(t, server)
	client.SendBytes("SUBSCRIBE __watch__\nGET a\nHELLO 3\nPING\nPING a\nPUNSUBSCRIBE\nUNSUBSCRIBE\nPING\n")
	client.ExpectReplies(encodeConfirmation("subscribe", "__watch__", 1), "-ERR Can't execute 'get'",
		"-ERR Can't execute 'hello'", resptest.EncodeCommand("pong", ""), resptest.EncodeCommand("pong", "a"),
		"*3\r\n$12\r\npunsubscribe\r\n$-1\r\n:1\r\n", encodeConfirmation("unsubscribe", "__watch__", 0), "+PONG\r\n")
	for _, command := range []string{"RESET", "QUIT"} {
		watcher := backend.subscribePattern(t, client, "__watch__:*", "*")
		client.SendBytes(command + "\n")
		client.ExpectReplies("+")
		watcher.addEvents(syncedEvent)
		watcher.waitUntilClosed(t)
	}
	client.ExpectEOF()
}

func TestMessagesFollowTheirConfirmationAndPassLaterReplies(t *testing.T) {
	server, backend := startWatchingServer(t, Config{Backend: newHoldingBackend()})
	client := connectClient(t, server)
	client.RunCommand("HELLO", "3")
	client.SendBytes("SUBSCRIBE __watch__:a\nGET x\nSUBSCRIBE __watch__:b\nHELLO 2\nPING\n")
	backend.expectWatcher(t, "a").addEvents(newPutEvent("a", "1"), syncedEvent)
	expectSnapshot := func(name, value string) {
		t.Helper()
		client.ExpectReplies(convertToPush(encodeMarker("", "snapshot")), convertToPush(encodePut("", name, value)),
			convertToPush(encodeMarker("", "synced")))
	}
	client.ExpectReplies(convertToPush(encodeConfirmation("subscribe", "__watch__:a", 1)))
	expectSnapshot("a", "1")
	backend.executeCall(backend.expectCall(t, "get x"))
	client.ExpectReplies("_\r\n", convertToPush(encodeConfirmation("subscribe", "__watch__:b", 2)),
		"-ERR HELLO cannot change the protocol", "+PONG\r\n")
	backend.expectWatcher(t, "a b").addEvents(newPutEvent("b", "2"), syncedEvent)
	expectSnapshot("b", "2")
}

func TestRemovedSubscriptionStartsNoSnapshot(t *testing.T) {
	server, backend := startWatchingServer(t, Config{Backend: newHoldingBackend()})
	client := connectClient(t, server)
	client.SendBytes("SUBSCRIBE __watch__:a\nUNSUBSCRIBE\nGET x\nSUBSCRIBE __watch__:a\n")
	client.ExpectReplies(encodeConfirmation("subscribe", "__watch__:a", 1),
		encodeConfirmation("unsubscribe", "__watch__:a", 0))
	if len(backend.started) > 0 {
		t.Fatal("a snapshot has started, whose messages the client would take for the reply to GET")
	}
	backend.executeCall(backend.expectCall(t, "get x"))
	client.ExpectReplies("$-1\r\n", encodeConfirmation("subscribe", "__watch__:a", 1), encodeMarker("", "snapshot"))
}

func TestChannelsOfOneCommandEndAndRestartSeparately(t *testing.T) {
	server, backend := startWatchingServer(t, Config{})
	client := connectClient(t, server)
	client.SendBytes("SUBSCRIBE __watch__:a __watch__:b __watch__:a __watch__:c\n")
	backend.expectWatcher(t, "a b c").addEvents(syncedEvent)
	client.ExpectReplies(encodeConfirmation("subscribe", "__watch__:a", 1), "*3",
		encodeConfirmation("subscribe", "__watch__:a", 2), "*3",
		encodeMarker("", "snapshot"), encodeMarker("", "synced"))
	client.SendBytes("UNSUBSCRIBE __watch__:a\nSUBSCRIBE __watch__:b\n")
	client.ExpectReplies(encodeConfirmation("unsubscribe", "__watch__:a", 2),
		encodeConfirmation("subscribe", "__watch__:b", 2), encodeMarker("", "snapshot"))
	backend.expectWatcher(t, "c b").addEvents(newPutEvent("a", "1"), newPutEvent("b", "2"), syncedEvent)
	client.ExpectReplies(encodePut("", "b", "2"), encodeMarker("", "synced"))
}

func TestNotificationsAreConfirmedOnceTheyCanMissNoChange(t *testing.T) {
	const pattern = "__key*__:*"
	server, backend := startWatchingServer(t, Config{})
	client := connectClient(t, server)
	client.SendBytes("PSUBSCRIBE " + pattern + "\nPING\n")
	watcher := backend.expectWatcher(t, "*")
	watcher.addEvents(newPutEvent("old", "1"))
	waitUntil(t, "the snapshot is read", func() bool { return watcher.countEvents() == 0 })
	if actual := server.Stats().CommandCount; actual != 0 {
		t.Fatalf("%d commands are answered before the end of the snapshot, expected 0", actual)
	}
	early, expiry := newPutEvent("early", "1"), newDeleteEvent("b")
	early.Tag.Counter, expiry.Tag.WriterID = readWallClock(), 1
	watcher.addEvents(early, syncedEvent, newDeleteEvent("a"), expiry)
	client.ExpectReplies(encodeConfirmation("psubscribe", pattern, 1), resptest.EncodeCommand("pong", ""))
	for _, change := range [][2]string{{"early", "set"}, {"a", "del"}, {"b", "expired"}} {
		client.ExpectReplies(encodeMessage(pattern, "__keyspace@0__:"+change[0], change[1]),
			encodeMessage(pattern, "__keyevent@0__:"+change[1], change[0]))
	}
}

func TestUnconfirmedSubscriptionDelaysNeitherCloseNorShutdown(t *testing.T) {
	server, backend := startWatchingServer(t, Config{})
	pipeline := "SUBSCRIBE __keyspace@0__:a\n" + strings.Repeat("PING\n", 2*maxQueuedBatchCount*maxBatchLength)
	client := connectClient(t, server)
	client.SendBytes(pipeline)
	watcher := backend.expectWatcher(t, "a")
	client.Close()
	watcher.waitUntilClosed(t)

	connectClient(t, server).SendBytes("SUBSCRIBE __keyevent@0__:del\n")
	watcher = backend.expectWatcher(t, "*")
	go server.Shutdown(context.Background())
	watcher.waitUntilClosed(t)
}

func TestSubscriptionsThatCannotBeServedAreRefusedWithTheReason(t *testing.T) {
	checkPipeline(t, Config{}, []exchange{
		{"SUBSCRIBE __watch__:a news", `-ERR cannot subscribe to the channel "news": there is no PUBLISH`},
		{"PSUBSCRIBE driver/*", `-ERR cannot subscribe to the pattern "driver/*": there is no PUBLISH`},
		{"PSUBSCRIBE __keyspace@1__:*", `-ERR cannot subscribe to the pattern "__keyspace@1__:*": only database 0`},
		{"SUBSCRIBE __keyevent@0__:hset", `-ERR cannot subscribe to the channel "__keyevent@0__:hset": the only`},
		{"SUBSCRIBE __watch__:", `-ERR cannot subscribe to the channel "__watch__:": invalid argument`},
		{"PSUBSCRIBE __watch__:", `-ERR cannot subscribe to the pattern "__watch__:": invalid argument`},
		{"PSUBSCRIBE __watch__:" + strings.Repeat("*", 3000), "-ERR cannot subscribe to the pattern"},
		{"PUBLISH news 1", "-ERR PUBLISH is not supported: there are no streams, and channels carry only"},
		{"SSUBSCRIBE __watch__:a", "-ERR SSUBSCRIBE is not supported: every gateway serves every channel"},
		{"CONFIG GET notify-*", resptest.EncodeCommand("notify-keyspace-events", "AKE")},
		{"CONFIG SET notify-keyspace-events Ex$g", resp.OK},
		{"CONFIG SET notify-keyspace-events KEm", `-ERR notify-keyspace-events has the unsupported flag "m"`},
		{"GET a", "$-1\r\n"},
		{"SUBSCRIBE __watch__:a", "-UNAVAILABLE "},
	}).ExpectEOF()
}

// The messages exceed the buffers of the sockets, so the gateway must pause within a value and resume.
func TestSlowSubscriberLeavesEventsInItsWatcherAndGetsWholeMessages(t *testing.T) {
	const pattern, eventCount = "__watch__:*", 100
	server, backend := startWatchingServer(t, Config{MaxOutputBytes: register.MaxValueBytes})
	client := connectClient(t, server)
	watcher := backend.subscribePattern(t, client, pattern, "*")
	event := newPutEvent("a", strings.Repeat("v", register.MaxValueBytes))
	watcher.addEvents(slices.Repeat([]watch.Event{event}, eventCount)...)
	waitUntil(t, "the socket is full", func() bool { return server.budgets.output.usedBytes.Load() > 0 })
	if backlogBytes := server.budgets.output.usedBytes.Load(); backlogBytes > chunkBytes || watcher.countEvents() == 0 {
		t.Fatalf("the backlog has %d bytes and the watcher %d events, expected one chunk and most events",
			backlogBytes, watcher.countEvents())
	}
	client.SendBytes("PING\n")
	expected, pongCount := encodePut(pattern, "a", string(event.Value)), 0
	for range eventCount + 1 {
		if actual := client.ReadReply(); actual == resptest.EncodeCommand("pong", "") {
			pongCount++
		} else if actual != expected {
			t.Fatalf("message = %.100q with %d bytes, expected %d bytes", actual, len(actual), len(expected))
		}
	}
	if pongCount != 1 {
		t.Errorf("received %d replies to PING, expected 1", pongCount)
	}
}

func TestMessagesDoNotInterruptALargeReply(t *testing.T) {
	const nameCount = 32
	server, backend := startWatchingServer(t, Config{})
	client, value := connectClient(t, server), strings.Repeat("v", register.MaxValueBytes)
	client.RunCommand("SET", "x", value)
	client.RunCommand("HELLO", "3")
	client.SendBytes("SUBSCRIBE __watch__:a\n")
	client.ExpectReplies(">", ">")
	watcher := backend.expectWatcher(t, "a")
	client.SendBytes("MGET" + strings.Repeat(" x", nameCount) + "\n")
	waitUntil(t, "the socket is full", func() bool { return server.budgets.output.usedBytes.Load() > 0 })
	watcher.addEvents(newPutEvent("a", "1"))
	client.ExpectReplies(resptest.EncodeCommand(slices.Repeat([]string{value}, nameCount)...),
		convertToPush(encodePut("", "a", "1")))
}

func TestFailedWatcherEndsTheConnectionWithItsError(t *testing.T) {
	server, backend := startWatchingServer(t, Config{})
	client := connectClient(t, server)
	backend.subscribePattern(t, client, "__watch__:*", "*").fail(fmt.Errorf("%w: limit", register.ErrOverloaded))
	client.ExpectReplies("-OVERLOADED " + register.ErrOverloaded.Error() + ": limit\r\n")
	client.ExpectEOF()
	if actual := server.Stats().Subscriptions; actual.FailureCount != 1 || actual.SubscriberCount != 0 {
		t.Errorf("statistics = %+v, expected 1 failure and no subscriber", actual)
	}
}

func TestSubscriptionsNeedTheRightsToReadAndToList(t *testing.T) {
	users := testUsers + "user getter on >password allkeys +get\nuser muted on >password allkeys +@read -@pubsub"
	checkPipeline(t, Config{Users: parseUsers(t, users)}, []exchange{
		{"SUBSCRIBE __watch__:driver/1", "-NOAUTH "},
		{"AUTH reader password", resp.OK},
		{"SUBSCRIBE __watch__:driver/1 __watch__:rider/1",
			`-NOPERM User reader has no permissions to subscribe to "__watch__:rider/1"`},
		{"SUBSCRIBE __keyspace@0__:rider/1", "-NOPERM "},
		{"PSUBSCRIBE __watch__:rider/*", "-NOPERM "},
		{"AUTH writer password", resp.OK},
		{"SUBSCRIBE __watch__:driver/1/position", "-NOPERM "},
		{"AUTH getter password", resp.OK},
		{"PSUBSCRIBE __watch__:*", "-NOPERM "},
		{"SUBSCRIBE __keyevent@0__:set", "-NOPERM "},
		{"AUTH muted password", resp.OK},
		{"SUBSCRIBE __watch__:a", "-NOPERM User muted has no permissions to run the 'subscribe' command"},
	})
}

func TestChangedRightsApplyToOpenSubscriptions(t *testing.T) {
	const pattern = "__watch__:*"
	server, backend := startWatchingServer(t, Config{Users: parseUsers(t, testUsers)})
	client, nameClient := connectUser(t, server, "reader"), connectUser(t, server, "reader")
	nameClient.SendBytes("SUBSCRIBE __watch__:driver/1\n")
	nameClient.ExpectReplies("*3", encodeMarker("", "snapshot"))
	backend.expectWatcher(t, "driver/1")
	events := []watch.Event{newPutEvent("rider/1", "1"), newPutEvent("driver/1", "1"), syncedEvent}
	watcher := backend.subscribePattern(t, client, pattern, "*")

	server.SetUsers(parseUsers(t, "user reader on >next ~driver/* +@read"))
	watcher.addEvents(events...)
	client.ExpectReplies(encodePut(pattern, "driver/1", "1"), encodeMarker(pattern, "synced"))

	server.SetUsers(parseUsers(t, "user reader on >next ~rider/* +@read"))
	watcher.addEvents(events...)
	nameClient.ExpectReplies(`-NOPERM User reader has no permissions to subscribe to "__watch__:driver/1"`)
	nameClient.ExpectEOF()
	backend.expectWatcher(t, "*").addEvents(events...)
	client.ExpectReplies(encodeMarker(pattern, "snapshot"), encodePut(pattern, "rider/1", "1"),
		encodeMarker(pattern, "synced"))
	watcher.waitUntilClosed(t)
}
