package abd_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// Two members near their limits have reserved the tombstone, and two lack the capacity. The fifth is down.
func TestF170DeleteInAFullGroupFailsOnceNoMemberCanReserveIt(t *testing.T) {
	r := startTrace(t, abd.KindDelete, "", 0)
	r.sendRequest()
	for memberIndex, flags := range []wire.Flags{wire.FlagHasCapacity, wire.FlagHasCapacity, 0, 0} {
		header := wire.ReplyHeader{Flags: wire.FlagExpectedStamp | wire.FlagNearLimit | flags, Clock: now}
		testkit.RequireNoError(t, r.round.AddReply(memberIndex, &header, wire.AppendRecordAnswer(nil, nil, 0)))
	}
	var result abd.QueryResult
	r.round.Select(0, &r.Operation, &result)
	r.checkAction(r.HandleQueryResult(&result, false), abd.ActionNone)
	r.round.MarkExhaustive()
	r.checkAction(r.HandleQueryResult(&result, true), abd.ActionReturn)
	r.checkError(register.ErrNoSpace)
}
