package relay

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// stagingNode is an echoNode that acknowledges a store once its stagingLog has committed it.
type stagingNode struct {
	echoNode
	// queued and staged hold the replies to stores.
	queued, staged      []func()
	isStaged, isDurable atomic.Bool
}

func (n *stagingNode) HandleFrame(conn platform.Conn, frame []byte) error {
	header, _, _ := wire.ParseRequest(frame)
	if header.Kind != wire.KindStore || n.resume != nil || !IsInCycle(conn) {
		return n.echoNode.HandleFrame(conn, frame)
	}
	reply := wire.ReplyHeader{Kind: header.Kind, Flags: wire.FlagExpectedStamp, ID: header.ID}
	n.queued = append(n.queued, func() { conn.Send(reply.Append(nil), nil) })
	return nil
}

func (n *stagingNode) runCycle() (isStaged bool) {
	if n.isDurable.Swap(false) {
		for _, sendReply := range n.staged {
			sendReply()
		}
		n.staged = nil
	}
	if len(n.staged) == 0 && len(n.queued) > 0 {
		n.staged, n.queued = n.queued, nil
		n.isStaged.Store(true)
	}
	return n.isStaged.Load()
}

func (n *stagingNode) NeedsCycle() bool { return n.isDurable.Load() }

func (*stagingNode) Close() {}

// stagingLog finishes one commit for each value that it receives from permits.
type stagingLog struct {
	nodes      [3]stagingNode
	permits    chan struct{}
	startCount atomic.Int32
}

func (l *stagingLog) AddNode(announcement []byte) (LogNode, error) {
	return &l.nodes[announcement[0]], nil
}

func (l *stagingLog) Commit() {
	var committed []*stagingNode
	for index := range l.nodes {
		if l.nodes[index].isStaged.Swap(false) {
			committed = append(committed, &l.nodes[index])
		}
	}
	l.startCount.Add(1)
	<-l.permits
	for _, node := range committed {
		node.isDurable.Store(true)
	}
}

func startLoggingHost(t *testing.T, log *stagingLog) *testHost {
	host := startHostWithLog(t, log)
	for index := range log.nodes {
		host.startNode(index, 1, &log.nodes[index], func(config *LinkConfig) {
			config.GetLogAnnouncement = func() []byte { return []byte{byte(index)} }
			config.RunCycle = log.nodes[index].runCycle
		})
	}
	return host
}

func (s *testSender) sendFrame(frame []byte) {
	s.conn.Send(frame, nil)
	s.conn.Flush()
}

// waitForSections fails unless the next replies are combined ones that cover exactly expected.
func (s *testSender) waitForSections(id uint64, expected wire.SectionSet) {
	s.t.Helper()
	for actual := wire.SectionSet(0); actual != expected; {
		reply := s.receiveReply()
		covered, _, err := wire.ParseCombinedReply([]byte(reply.body))
		if err != nil || reply.header.ID != id || covered&actual != 0 || covered&^expected != 0 {
			s.t.Fatalf("reply = %+v after sections %b, expected ID %d and sections %b", reply, actual, id, expected)
		}
		actual |= covered
	}
}

func TestBlockedLogDelaysStoresAndNoQuery(t *testing.T) {
	log := &stagingLog{permits: make(chan struct{})}
	sender := startLoggingHost(t, log).connectSender()
	sender.sendFrame(encodeHostStore(64, 1, encodeStore("a"), encodeStore("b"), encodeStore("c")))
	testkit.WaitUntil(t, "a commit has started", func() bool { return log.startCount.Load() > 0 })
	for memberIndex := range log.nodes {
		sender.expectReply(memberIndex, "query", "query")
	}
	close(log.permits)
	sender.waitForSections(64, 0b111)
}

func TestCyclesContinueWithoutAPausedNode(t *testing.T) {
	log := &stagingLog{permits: make(chan struct{})}
	close(log.permits)
	log.nodes[1].resume = make(chan struct{})
	defer close(log.nodes[1].resume)
	sender := startLoggingHost(t, log).connectSender()
	for id := uint64(64); id < 100*64; id += 64 {
		sender.sendFrame(encodeHostStore(id, 1, encodeStore("a"), encodeStore("b"), encodeStore("c")))
		sender.waitForSections(id, 0b101)
	}
}

// pausedNode acknowledges each store. Its first one blocks it until resume is closed.
type pausedNode struct {
	echoNode
	isPaused atomic.Bool
}

func (n *pausedNode) HandleFrame(conn platform.Conn, frame []byte) error {
	n.isPaused.Store(true)
	<-n.resume
	header, _, err := wire.ParseRequest(frame)
	conn.Send((&wire.ReplyHeader{Kind: header.Kind, ID: header.ID}).Append(nil), nil)
	return err
}

func TestResumedNodeSkipsOldStoresAndAnswersTheirBarrier(t *testing.T) {
	host, node := startHost(t), &pausedNode{echoNode: echoNode{resume: make(chan struct{})}}
	host.startNode(0, 1, node)
	sender := host.connectSender()
	sendAndWait := func(frames ...[]byte) {
		for _, frame := range frames {
			previous := host.Relay.Stats().Requests
			sender.sendFrame(frame)
			testkit.WaitUntil(t, "the request is published", func() bool {
				return node.isPaused.Load() && host.Relay.Stats().Requests.FrameCount > previous.FrameCount &&
					host.Relay.routes.Load().findNode(getTarget(0)).pending.Load() == 0
			})
		}
	}
	sendAndWait(encodeBarrier(1), encodeHostStore(64, 1, encodeStore("old")), encodeBarrier(2))
	time.Sleep(maxRequestAge + time.Millisecond)
	sendAndWait(encodeHostStore(128, 1, encodeStore("new")))
	close(node.resume)
	for _, expectedID := range []uint64{1, 2, 128} {
		if reply := sender.receiveReply(); reply.header.ID != expectedID {
			t.Fatalf("reply = %+v, expected ID %d", reply, expectedID)
		}
	}
}

func TestSocketCarriesTheFramesOfANodeWithoutRings(t *testing.T) {
	host := startHost(t)
	host.startNode(0, 1, echoNode{name: "A"}, func(config *LinkConfig) { config.Memory, config.Events = nil, nil })
	host.startNode(1, 1, echoNode{name: "B"})
	sender := host.connectSender()
	sender.expectReply(0, "x", "Ax")
	sender.expectReply(1, "y", "By")
}

func TestOnlyTheLastNodeOfTheCurrentStepAwaitsNoOther(t *testing.T) {
	var counter stepCounter
	counter.start(7, 2)
	for _, testCase := range []struct {
		finished                 wakeup
		awaitsOthers, isComplete bool
	}{
		{finished: 6<<1 | awaitedBit},
		{finished: 7 << 1},
		{finished: 7<<1 | awaitedBit, awaitsOthers: true},
		{finished: 7<<1 | awaitedBit, isComplete: true},
	} {
		actual := counter.finish(testCase.finished)
		if actual != testCase.awaitsOthers || counter.isComplete() != testCase.isComplete {
			t.Fatalf("finish = %t and isComplete = %t, expected %+v", actual, counter.isComplete(), testCase)
		}
	}
}
