//go:build clients

package clients

import (
	"bufio"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	watchPattern    = "__watch__:driver/*"
	keyspacePattern = "__keyspace@0__:driver/*"
)

// messageLog holds the unchecked messages of one client as "CHANNEL|PAYLOAD", by their pattern.
type messageLog struct {
	client   string
	mutex    sync.Mutex
	messages map[string][]string
}

func (l *messageLog) addMessage(pattern, message string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.messages[pattern] = append(l.messages[pattern], message)
}

func (l *messageLog) expectMessages(t *testing.T, pattern string, expected ...string) {
	t.Helper()
	var actual []string
	testkit.WaitUntil(t, fmt.Sprintf("%s receives %q", l.client, expected), func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if len(l.messages[pattern]) >= len(expected) {
			actual, l.messages[pattern] = l.messages[pattern], nil
		}
		return actual != nil
	})
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s received %q for the pattern %q, expected %q", l.client, actual, pattern, expected)
	}
}

// receiveMessages subscribes with the default configuration of library, which also decides how it reconnects.
func receiveMessages(t *testing.T, library string, protocol int, address string) *messageLog {
	log := &messageLog{client: fmt.Sprintf("%s with RESP%d", library, protocol), messages: make(map[string][]string)}
	if library == "go-redis" {
		client := redis.NewClient(&redis.Options{Addr: address, Protocol: protocol})
		testkit.RequireNoError(t, client.ConfigSet(t.Context(), "notify-keyspace-events", "KEA").Err())
		subscription := client.PSubscribe(t.Context(), watchPattern, keyspacePattern)
		t.Cleanup(func() { _, _ = subscription.Close(), client.Close() })
		testkit.RequireNoError(t, subscription.Subscribe(t.Context(), "__watch__", "__watch__:rider/1"))
		go func() {
			for message := range subscription.Channel() {
				log.addMessage(message.Pattern, message.Channel+"|"+message.Payload)
			}
		}()
		return log
	}
	script := []string{pythonPath, "testdata/print_messages.py"}
	if library != "redis-py" {
		script = []string{"node", copyNodeScript(t, "testdata/print_messages.mjs")}
	}
	process := newCommand(t, append(script, library, strconv.Itoa(protocol), address)...)
	stdout, err := process.StdoutPipe()
	testkit.RequireNoError(t, err)
	startProcess(t, process)
	go func() {
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			pattern, message, _ := strings.Cut(lines.Text(), "|")
			log.addMessage(pattern, message)
		}
	}()
	return log
}

// subscriberSet changes names through one gateway, and checks what clients of another one receive.
type subscriberSet struct {
	t         *testing.T
	writer    *resptest.Client
	logs      []*messageLog
	timestamp int64
}

// writeName deletes name if value is empty. It returns the expected message on the channel of name.
func (s *subscriberSet) writeName(name, value string) string {
	s.timestamp++
	command, payload := []string{"QUOREG.DELAT", name, fmt.Sprint(s.timestamp)}, fmt.Sprint("del ", s.timestamp)
	if value != "" {
		command[0], payload = setAtCommand, fmt.Sprint("set ", s.timestamp, " ", value)
		command = append(command, value)
	}
	expectTexts(s.t, s.writer.RunCommand(command...), ":1")
	return "__watch__:" + name + "|" + payload
}

func (s *subscriberSet) expectMessages(pattern string, expected ...string) {
	s.t.Helper()
	for _, log := range s.logs {
		log.expectMessages(s.t, pattern, expected...)
	}
}

// checkConnection expects a snapshot of two names, and then the changes that it makes.
func (s *subscriberSet) checkConnection(driverMessage, riderMessage string) {
	s.t.Helper()
	s.expectMessages(watchPattern, "__watch__|snapshot", driverMessage, "__watch__|synced")
	s.expectMessages("", "__watch__|snapshot", riderMessage, "__watch__|synced")
	s.expectMessages(watchPattern, s.writeName("driver/new", "60.17 24.94"))
	s.expectMessages(keyspacePattern, "__keyspace@0__:driver/new|set")
	s.expectMessages(watchPattern, s.writeName("driver/new", ""))
	s.expectMessages(keyspacePattern, "__keyspace@0__:driver/new|del")
	s.writeName("rider/2", "unwatched")
	s.expectMessages("", s.writeName("rider/1", ""))
}

func TestClientLibrariesWatchAcrossAReconnect(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 2})
	gateway := cluster.Gateways[0]
	subscribers := subscriberSet{
		t: t, writer: resptest.Dial(t, cluster.Gateways[1].Address), timestamp: time.Now().UnixMicro(),
	}
	driverMessage, riderMessage := subscribers.writeName("driver/1", "first"), subscribers.writeName("rider/1", "first")
	for _, library := range []string{"go-redis", "redis-py", "ioredis", "node-redis"} {
		for _, protocol := range []int{2, 3} {
			subscribers.logs = append(subscribers.logs, receiveMessages(t, library, protocol, gateway.Address))
		}
	}
	subscribers.checkConnection(driverMessage, riderMessage)

	testkit.RequireNoError(t, gateway.Kill())
	subscribers.writeName("driver/1", "")
	driverMessage = subscribers.writeName("driver/2", "second")
	riderMessage = subscribers.writeName("rider/1", "second")
	testkit.RequireNoError(t, gateway.Restart(t.Context()))
	subscribers.checkConnection(driverMessage, riderMessage)
}

func TestSubscriptionRepliesEqualValkey(t *testing.T) {
	gatewayAddress, valkeyAddress := startGateway(t), startValkey(t)
	const a, b, pattern = "__keyspace@0__:a", "__keyspace@0__:b", "__keyevent@0__:d*"
	commands := []string{
		"UNSUBSCRIBE", "PUNSUBSCRIBE x", "SUBSCRIBE", "SUBSCRIBE " + a + " " + b + " " + a, "PSUBSCRIBE " + pattern,
		"PING", "PING a", "UNSUBSCRIBE x " + a, "UNSUBSCRIBE", "UNSUBSCRIBE", "PUNSUBSCRIBE", "PING", "SUBSCRIBE " + a,
		"RESET", "GET a", "SUBSCRIBE " + a, "QUIT",
	}
	for _, protocol := range []string{"2", "3"} {
		gateway, valkey := resptest.Dial(t, gatewayAddress), resptest.Dial(t, valkeyAddress)
		for _, client := range []*resptest.Client{gateway, valkey} {
			client.RunCommand("HELLO", protocol)
			client.SendBytes(strings.Join(commands, "\r\n") + "\r\n")
		}
		for expected, err := valkey.TryReadReply(); err == nil; expected, err = valkey.TryReadReply() {
			gateway.ExpectReplies(expected)
		}
		gateway.ExpectEOF()
	}
}
