package coordinator

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// If the resent query had the hash of the new view, members 1 and 2 would omit their stamps. The batch would take
// those for the old view, and count the reply that member 0 sent before it lost its disk.
func TestR15ResentBatchDoesNotCountAReplyUnderTheWrongView(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		call, group := n.submitCall(KindGet, 1, nil), n.directory.Load().GetGroup(n.getOwner(0))
		time.Sleep(maxRetryDelay)
		n.answerFrames(n.takeFrames(wire.KindQuery, quorum.SetOf(0)), nil)
		n.takeFrames(wire.KindQuery, quorum.AllMembers)
		n.mergeRegister(directory.NewMemberRegister(group.ID, 0, register.Tag{Counter: 2}, group.Members[0]))
		time.Sleep(resendInterval + maxRetryDelay)
		n.answerAll(wire.KindQuery) // These are the barriers, which show that the queries were lost.

		n.answerFrames(n.takeFrames(wire.KindQuery, quorum.SetOf(1)|quorum.SetOf(2)), nil)
		call.checkDoneCount(t, 0)
		n.answerFrames(n.takeFrames(wire.KindQuery, quorum.SetOf(3)), nil)
		call.checkOutcome(t)
	})
}

func TestR8InterruptedWriteIsNotAppliedUnlessItWasSent(t *testing.T) {
	for name, testCase := range map[string]struct {
		interrupt                    func(*Coordinator, *Call)
		expectedUnsent, expectedSent []error
	}{
		"cancel": {(*Coordinator).Cancel, []error{register.ErrUnavailable}, []error{register.ErrUnknownOutcome}},
		"timeout": {
			func(*Coordinator, *Call) { time.Sleep(DefaultTimeout) },
			[]error{register.ErrUnavailable},
			[]error{register.ErrUnknownOutcome},
		},
		"close": {
			func(c *Coordinator, _ *Call) { c.Close() },
			[]error{register.ErrClosed},
			[]error{register.ErrClosed, register.ErrUnknownOutcome},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
				call := n.submitCall(KindPut, 3, nil)
				testCase.interrupt(n.coordinator, &call.Call)
				call.checkOutcome(t, testCase.expectedUnsent...)
				n.answerAll(wire.KindQuery)
				time.Sleep(DefaultTimeout)
				if stores := n.takeFrames(wire.KindStore, quorum.AllMembers); len(stores) > 0 {
					t.Errorf("%d stores followed the failure, expected none", len(stores))
				}
			})
			runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
				call := n.submitCall(KindPut, 3, nil)
				n.answerAll(wire.KindQuery)
				testCase.interrupt(n.coordinator, &call.Call)
				n.answerAll(wire.KindStore)
				call.checkOutcome(t, testCase.expectedSent...)
			})
		})
	}
}

func TestCancelEndsOnlyItsOwnCall(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		canceled, other := n.submitCall(KindGet, 1, nil), n.submitCall(KindGet, 1, nil)
		n.coordinator.Cancel(&canceled.Call)
		time.Sleep(maxRetryDelay)
		n.answerAll(wire.KindQuery)
		canceled.checkOutcome(t, register.ErrUnavailable)
		other.checkOutcome(t)

		n.coordinator.Cancel(&other.Call)
		other.doneCount.Store(0)
		n.coordinator.Submit(&other.Call)
		n.answerAll(wire.KindQuery)
		other.checkOutcome(t)
	})
}

func TestFullQueueRefusesOperationsUntilItsCallsEnd(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		value := make([]byte, register.MaxValueBytes)
		queued := n.submitCall(KindPut, n.coordinator.routes.Load().groupLimitBytes/len(value), value)
		n.submitCall(KindPut, 2, value).checkOutcome(t, register.ErrOverloaded)
		if actual := n.coordinator.Stats().OverloadCount; actual != 2 {
			t.Errorf("OverloadCount = %d, expected 2", actual)
		}
		n.coordinator.Cancel(&queued.Call)
		queued.checkOutcome(t, register.ErrUnavailable)

		admitted := n.submitCall(KindPut, 1, value)
		n.answerAll(wire.KindQuery)
		n.answerAll(wire.KindStore)
		admitted.checkOutcome(t)
		n.coordinator.Close()
		n.submitCall(KindGet, 1, nil).checkOutcome(t, register.ErrClosed)
	})
}

func TestStoreUnderLoadReachesAllMembersAndEndsWithThree(t *testing.T) {
	const batchInterval = 100 * time.Microsecond
	runScript(t, Config{BatchInterval: batchInterval}, func(t *testing.T, n *scriptedNetwork) {
		// A second call, whose query gets no reply, makes the loop count as loaded.
		n.submitCall(KindPut, 1, make([]byte, register.MaxValueBytes))
		n.takeFrames(wire.KindQuery, quorum.AllMembers)
		call := n.submitCall(KindPut, 1, []byte("position"))
		time.Sleep(batchInterval)
		n.answerAll(wire.KindQuery)

		var receivers quorum.Set
		frames := n.takeFrames(wire.KindStore, quorum.AllMembers)
		for _, frame := range frames {
			store, err := wire.ParseStore(frame.body)
			testkit.RequireNoError(t, err)
			if value := register.FirstRecord(store.Records).Value(); string(value) != "position" {
				t.Errorf("member %d received value %q, expected \"position\"", frame.Target.MemberIndex, value)
			}
			receivers |= quorum.SetOf(frame.Target.MemberIndex)
		}
		n.answerFrames(frames[:quorum.Size], nil)
		call.checkOutcome(t)
		if receivers != quorum.AllMembers {
			t.Errorf("members %05b received the store, expected all", receivers)
		}
	})
}

// The target of the move answers last and lacks the values, so its answers do not give the size of the write-backs.
func TestWriteBacksDuringAMoveFitInFrames(t *testing.T) {
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		target := directory.Assignment{Group: n.getOwner(1), Tag: register.Tag{Counter: 2}}
		n.mergeRegister(directory.NewTargetRegister(0, target))
		values := map[directory.GroupID][]byte{n.getOwner(0): make([]byte, wire.MaxInlineValueBytes)}
		call := n.submitCall(KindGet, 3*wire.MaxFrameBytes/wire.MaxInlineValueBytes, nil)
		for _, kind := range []wire.Kind{wire.KindQuery, wire.KindStore} {
			for frames := n.takeFrames(kind, quorum.AllMembers); len(frames) > 0; {
				if size := len(frames[0].body); size > wire.MaxFrameBytes {
					t.Fatalf("request has %d bytes, expected at most %d", size, wire.MaxFrameBytes)
				}
				n.answerFrames(frames[:1], values[frames[0].Target.Group])
				frames = append(frames[1:], n.takeFrames(kind, quorum.AllMembers)...)
			}
		}
		call.checkOutcome(t)
	})
}

// Calls with long timeouts fill the limit on batches in flight during an outage, and their retries back off.
func TestNewCallDoesNotWaitForTheBackoffOfOldBatches(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		runScript(t, Config{Timeout: time.Hour}, func(t *testing.T, n *scriptedNetwork) {
			var oldCalls []*scriptedCall
			for range maxInFlightBatches {
				oldCalls = append(oldCalls, n.submitCall(KindGet, 1, nil))
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(time.Minute)
			for _, call := range oldCalls {
				if isCanceled {
					n.coordinator.Cancel(&call.Call)
				}
			}
			n.takeFrames(wire.KindQuery, quorum.AllMembers)

			call := n.submitCall(KindGet, 1, nil)
			for range 2 * resendInterval / time.Millisecond {
				time.Sleep(time.Millisecond)
				n.answerAll(wire.KindQuery)
			}
			call.checkOutcome(t)
		})
	}
}

// A lost wakeup shows as a timeout, or as a deadlock that synctest reports.
func TestConcurrentCallsEndWhileTheLoadRisesAndFalls(t *testing.T) {
	runScript(t, Config{MinLoopCount: 2}, func(t *testing.T, n *scriptedNetwork) {
		n.serveFrame = func(frame sentFrame) {
			time.Sleep(time.Duration(rand.IntN(4)) * time.Millisecond)
			n.answerFrames([]sentFrame{frame}, nil)
		}
		for range 30 {
			var callers sync.WaitGroup
			for callerIndex := range 1 + rand.N(12) {
				callers.Go(func() {
					signal := n.coordinator.config.Runtime.NewSignal()
					for range 10 {
						operations := []Operation{{Kind: KindPut, Name: strconv.Itoa(callerIndex)}}
						n.coordinator.Submit(&Call{Operations: operations, Done: signal.Notify})
						signal.Wait(never)
						if err := operations[0].Err; err != nil {
							t.Errorf("Put of caller %d: %v", callerIndex, err)
						}
						time.Sleep(time.Duration(rand.IntN(3)) * time.Millisecond)
					}
				})
			}
			callers.Wait()
		}
		time.Sleep(time.Second) // The remaining replies end before the script does.
	})
}
