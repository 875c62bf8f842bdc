package coordinator

import (
	"testing"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestQueryInALargeClusterEndsWithoutAnyTwoMembers(t *testing.T) {
	for answering := range quorum.AllMembers {
		if !answering.IsQuorum() {
			continue
		}
		runScript(t, Config{MinRelayedGroupCount: 1}, func(t *testing.T, n *scriptedNetwork) {
			n.submitCall(KindGet, 1, nil)
			n.answerAll(wire.KindQuery) // The first query of a group probes every member anyway.
			call, valueCount := n.submitCall(KindGet, 1, nil), 0
			version := register.Version{Tag: register.Tag{Counter: 1}}
			for _, frame := range n.takeFrames(wire.KindQuery, quorum.AllMembers) {
				flags := wire.AnswerExists
				if frame.Flags&wire.FlagValues != 0 {
					flags |= wire.AnswerHasValue
					valueCount++
				}
				if answering.Contains(frame.Target.MemberIndex) {
					n.sendReply(frame, wire.AppendAnswer(nil, version, flags, []byte("position")))
				}
			}
			call.checkOutcome(t)
			if value := string(call.Operations[0].Value); value != "position" || valueCount != 3 {
				t.Errorf("answering=%05b: value = %q from %d members, expected \"position\" from 3",
					answering, value, valueCount)
			}
		})
	}
}
