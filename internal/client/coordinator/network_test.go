package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// scriptedNetwork connects a Coordinator to two groups on a virtual clock. It answers control calls itself, and keeps
// each query and store until the test answers it.
type scriptedNetwork struct {
	t           *testing.T
	coordinator *Coordinator
	directory   atomic.Pointer[directory.Directory]
	// serveFrame, if set before the first call, gets each query and store on a new goroutine.
	serveFrame func(sentFrame)
	// Flushing one connection advances clock by flushDuration.
	flushDuration atomic.Int64
	clock         offsetClock

	mutex  sync.Mutex
	frames []sentFrame
}

// offsetClock lets time pass under a mutex, where a sleep would stop the virtual clock.
type offsetClock struct {
	testkit.VirtualClockRuntime
	offset atomic.Int64
}

func (c *offsetClock) Now() time.Duration {
	return c.VirtualClockRuntime.Now() + time.Duration(c.offset.Load())
}

type sentFrame struct {
	wire.RequestHeader
	body []byte
	conn *scriptedConn
	// combined, if set, collects the reply if a combined one can cover it.
	combined *combinedReply
}

type combinedReply struct {
	covered wire.SectionSet
	bodies  []byte
}

type scriptedConn struct {
	network *scriptedNetwork
	handler platform.Handler
}

// runScript also fails if a goroutine of the Coordinator remains after Close.
func runScript(t *testing.T, config Config, script func(t *testing.T, n *scriptedNetwork)) {
	t.Helper()
	groups := make([]directory.GroupManifest, 2)
	for index := range len(groups) * quorum.MemberCount {
		groups[index/quorum.MemberCount].Founders[index%quorum.MemberCount] = directory.Founder{
			ID: directory.NodeID(index + 1), Member: directory.Member{Address: fmt.Sprintf("127.0.0.1:%d", index+1)},
		}
	}
	manifest, err := directory.NewManifest(len(groups), register.Hasher{}, groups)
	testkit.RequireNoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		n := &scriptedNetwork{t: t}
		n.directory.Store(directory.New(manifest))
		config.Runtime, config.Network, config.Seeds = &n.clock, n, []string{"127.0.0.1:1"}
		n.coordinator, err = Connect(t.Context(), config)
		testkit.RequireNoError(t, err)
		defer n.coordinator.Close()
		script(t, n)
	})
}

func (n *scriptedNetwork) Dial(_ string, handler platform.Handler) platform.Conn {
	return &scriptedConn{network: n, handler: handler}
}

func (c *scriptedConn) Flush()            { c.network.clock.offset.Add(c.network.flushDuration.Load()) }
func (*scriptedConn) Close()              {}
func (*scriptedConn) Role() platform.Role { return platform.RoleNode }

func (c *scriptedConn) Send(header, body []byte) bool {
	parsed, _, err := wire.ParseRequest(header)
	n, frame := c.network, sentFrame{RequestHeader: parsed, body: bytes.Clone(body), conn: c}
	switch current := n.directory.Load(); frame.Kind {
	case wire.GetManifest.Kind:
		go n.sendReply(frame, wire.EncodeControl(wire.Empty{}, current.Manifest.Encoded))
	case wire.ExchangeDirectory.Kind:
		payload := wire.EncodeExchange(current, current.Digests(), frame.Target.Group)
		go n.sendReply(frame, wire.EncodeControl(wire.ExchangeReply{StartID: 1}, payload))
	case wire.KindQuery, wire.KindStore:
		if n.serveFrame != nil {
			go n.serveFrame(frame)
			break
		}
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.frames = append(n.frames, frame)
	}
	return err == nil
}

// sendReply omits the stamp if the request has its hash, as a node does.
func (n *scriptedNetwork) sendReply(frame sentFrame, body []byte) {
	header := wire.ReplyHeader{Kind: frame.Kind, ID: frame.ID, Clock: uint64(time.Now().UnixMicro())}
	view := n.directory.Load().GetGroup(frame.Target.Group).View
	header.Stamp = view.GetStamp(frame.Target.MemberIndex)
	if header.Stamp.Hash() == frame.StampHash {
		header.Flags = wire.FlagExpectedStamp
	}
	if combined := frame.combined; combined != nil && header.Flags == wire.FlagExpectedStamp {
		sectionIndex := frame.ID % wire.MaxSectionCount
		combined.covered, combined.bodies = combined.covered|1<<sectionIndex, append(combined.bodies, body...)
		return
	}
	frame.conn.deliverFrame(append(header.Append(nil), body...))
}

func (c *scriptedConn) deliverFrame(frame []byte) {
	if err := c.handler.HandleFrame(c, frame); err != nil {
		c.network.t.Errorf("HandleFrame: %v", err)
	}
	platform.EndBatch(c, c.handler)
}

// answerFrames acknowledges stores, and answers each entry of a query with value. With nil, the names are absent.
func (n *scriptedNetwork) answerFrames(frames []sentFrame, value []byte) {
	answer := wire.AppendAnswer(nil, register.Version{}, 0, nil)
	if value != nil {
		version := register.Version{Tag: register.Tag{Counter: 1}}
		answer = wire.AppendAnswer(nil, version, wire.AnswerExists|wire.AnswerHasValue, value)
	}
	for _, frame := range frames {
		var body []byte
		for remaining := frame.body; frame.Kind == wire.KindQuery && len(remaining) > 0; {
			_, remaining, _ = wire.CutQuery(remaining)
			body = append(body, answer...)
		}
		n.sendReply(frame, body)
	}
}

// takeFrames removes and returns the frames of kind that have been sent to members.
func (n *scriptedNetwork) takeFrames(kind wire.Kind, members quorum.Set) (taken []sentFrame) {
	synctest.Wait()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.frames = slices.DeleteFunc(n.frames, func(frame sentFrame) bool {
		isTaken := frame.Kind == kind && members.Contains(frame.Target.MemberIndex)
		if isTaken {
			taken = append(taken, frame)
		}
		return isTaken
	})
	return taken
}

// answerAll answers the frames of kind at all members, which hold no name.
func (n *scriptedNetwork) answerAll(kind wire.Kind) {
	n.answerFrames(n.takeFrames(kind, quorum.AllMembers), nil)
	synctest.Wait()
}

// mergeRegister changes the directory of the members and of the Coordinator.
func (n *scriptedNetwork) mergeRegister(entry directory.Register) {
	registers := []directory.Register{entry}
	n.directory.Store(n.directory.Load().Merge(registers))
	testkit.RequireNoError(n.t, n.coordinator.Cluster().MergeDirectory(registers))
	synctest.Wait()
}

func (n *scriptedNetwork) getOwner(shard int) directory.GroupID {
	return n.directory.Load().GetPlacement(shard).Owner.Group
}

type scriptedCall struct {
	Call
	doneCount atomic.Int64
}

// submitCall submits operationCount operations on different names of shard 0.
func (n *scriptedNetwork) submitCall(kind Kind, operationCount int, value []byte) *scriptedCall {
	call := new(scriptedCall)
	call.Done = func() { call.doneCount.Add(1) }
	for index := 0; len(call.Operations) < operationCount; index++ {
		if name := fmt.Sprint("driver/", index); n.directory.Load().GetShard(register.HashNameString(name)) == 0 {
			call.Operations = append(call.Operations, Operation{Kind: kind, Name: name, Value: value})
		}
	}
	n.coordinator.Submit(&call.Call)
	synctest.Wait()
	return call
}

// checkOutcome requires one call of Done, and that each operation's error matches exactly the expected sentinels.
func (c *scriptedCall) checkOutcome(t *testing.T, expected ...error) {
	t.Helper()
	c.checkDoneCount(t, 1)
	sentinels := []error{
		register.ErrUnavailable, register.ErrUnknownOutcome, register.ErrClosed, register.ErrOverloaded,
	}
	for _, operation := range c.Operations {
		isWrong := func(sentinel error) bool {
			return errors.Is(operation.Err, sentinel) != slices.Contains(expected, sentinel)
		}
		if (operation.Err == nil) != (len(expected) == 0) || slices.ContainsFunc(sentinels, isWrong) {
			t.Fatalf("error for name %q = %v, expected %v", operation.Name, operation.Err, expected)
		}
	}
}

func (c *scriptedCall) checkDoneCount(t *testing.T, expected int64) {
	t.Helper()
	synctest.Wait()
	if actual := c.doneCount.Load(); actual != expected {
		t.Fatalf("Done was called %d times, expected %d", actual, expected)
	}
}
