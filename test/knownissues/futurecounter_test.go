//go:build knownissues

package knownissues_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// choosePutTag returns the tag of a Put at clock whose quorum holds stored.
func choosePutTag(t *testing.T, stored register.Tag, clock uint64) register.Tag {
	t.Helper()
	put, writer := abd.Operation{Kind: abd.KindPut, Name: "a"}, abd.NewWriter(2)
	put.Start(clock, register.Hasher{})
	put.SetPlacement(&directory.Placement{Groups: make([]directory.GroupID, 1)})
	var round abd.Round
	round.Reset(abd.PhaseQuery, 1, new(quorum.View), clock)
	header := wire.ReplyHeader{Flags: wire.FlagExpectedStamp, Clock: clock}
	answer := wire.AppendAnswer(nil, register.Version{Tag: stored}, wire.AnswerExists, nil)
	for memberIndex := range quorum.Size {
		testkit.RequireNoError(t, round.AddReply(memberIndex, &header, answer))
	}
	var result abd.QueryResult
	round.Select(0, &put, &result)
	if action := put.HandleQueryResult(&result, true); action != abd.ActionAdmitWrite {
		t.Fatalf("action = %d, expected ActionAdmitWrite", action)
	}
	put.StartWrite(&writer, &round)
	return put.EncodeResult().Tag()
}

func TestF162PutOutranksWritesAbandonedAboveFutureTimestamp(t *testing.T) {
	const now, second = 1_700_000_000_000_000, 1_000_000
	future := register.Tag{Counter: now + 50*second, Sequence: 1 << 63}
	abandoned := choosePutTag(t, choosePutTag(t, future, now), now+second)
	if later := choosePutTag(t, future, now+10*second); later.Less(abandoned) {
		t.Errorf("tag of the later Put = %v, expected one above the abandoned %v", later, abandoned)
	}
}
