package nodeserver

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// scriptedNode is a runtime whose run queue delays each yield and sleep until busyEndTime, and a handler whose backlog
// lasts until backlogEndTime.
type scriptedNode struct {
	platform.Runtime
	platform.Handler
	platform.Conn
	now, busyEndTime, backlogEndTime time.Duration
	isFlushed                        bool
}

const runQueueDelay = 9 * time.Millisecond

func (n *scriptedNode) Now() time.Duration                      { return n.now }
func (n *scriptedNode) NewSignal() platform.Signal              { return n }
func (n *scriptedNode) Notify()                                 {}
func (n *scriptedNode) Flush()                                  { n.isFlushed = true }
func (n *scriptedNode) HandleFrame(platform.Conn, []byte) error { return nil }
func (n *scriptedNode) HasCommitBacklog() bool                  { return n.now < n.backlogEndTime }

func (n *scriptedNode) Yield() {
	if n.now < n.busyEndTime {
		n.now += runQueueDelay
	}
}

func (n *scriptedNode) Wait(timeout time.Duration) bool {
	n.now += timeout
	n.Yield()
	return false
}

func TestStoreWaitsOnlyForABacklogOnABusyProcessor(t *testing.T) {
	const always = time.Hour
	for _, testCase := range []struct {
		name                                  string
		kind                                  wire.Kind
		busyEndTime, backlogEndTime, expected time.Duration
	}{
		{"no backlog", wire.KindStore, always, 0, 0},
		{"slow disk", wire.KindStore, 0, always, 0},
		{"query", wire.KindQuery, always, always, 0},
		{"the backlog ends", wire.KindStore, always, 25 * time.Millisecond, 29 * time.Millisecond},
		{"the processor becomes idle", wire.KindStore, 15 * time.Millisecond, always, 20 * time.Millisecond},
		{"neither ends", wire.KindStore, always, always, 109 * time.Millisecond},
	} {
		node := &scriptedNode{busyEndTime: testCase.busyEndTime, backlogEndTime: testCase.backlogEndTime}
		err := committerPriority{node, node}.HandleFrame(node, wire.RequestHeader{Kind: testCase.kind}.Append(nil))
		if err != nil || node.now != testCase.expected || (node.now > 0 && !node.isFlushed) {
			t.Errorf("%s: waited for %v with isFlushed=%t and error %v, expected %v after a flush",
				testCase.name, node.now, node.isFlushed, err, testCase.expected)
		}
	}
}
