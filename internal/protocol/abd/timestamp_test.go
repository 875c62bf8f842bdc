package abd_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// A key lists the coordinator's clock and then those of the replies. + is a minute behind the timestamp, and - further.
func TestR23ThreeClocksDecideValidity(t *testing.T) {
	const valid, invalid, undecided = abd.ActionAdmitWrite, abd.ActionReturn, abd.ActionSend
	clocks := map[byte]uint64{'+': now - 60*second, '-': now - 60*second - 1}
	for signs, expected := range map[string]abd.Action{
		"-+++": valid, "+++-": valid, "++--+": valid, "---+++": valid,
		"+---": invalid, "---+": invalid, "--++-": invalid, "+++---": invalid,
		"++--": undecided, "--++": undecided,
	} {
		r := startTrace(t, abd.KindPutAt, "x", now)
		r.round.Reset(abd.PhaseQuery, 1, new(quorum.View), clocks[signs[0]])
		for memberIndex, sign := range []byte(signs[1:]) {
			r.header.Clock = clocks[sign]
			answer := wire.AppendAnswer(nil, register.Version{}, 0, nil)
			testkit.RequireNoError(t, r.round.AddReply(memberIndex, &r.header, answer))
		}
		var result abd.QueryResult
		r.round.Select(0, &r.Operation, &result)
		if actual := r.HandleQueryResult(&result, true); actual != expected {
			t.Errorf("action for the clocks %s = %d, expected %d", signs, actual, expected)
		} else if expected == invalid {
			r.checkError(register.ErrInvalidArgument)
		}
	}
}

func TestR30DeleteAtOfAnAbsentNameNeedsSpace(t *testing.T) {
	r := startTrace(t, abd.KindDeleteAt, "", now)
	r.header.Flags |= wire.FlagNearLimit
	r.answerQuery(abd.ActionReturn, absent, absent, absent)
	r.checkError(register.ErrNoSpace)

	r = startTrace(t, abd.KindDeleteAt, "", now)
	r.header.Flags |= wire.FlagNearLimit
	r.answerQuery(abd.ActionAdmitWrite, older, older, older)
}

func TestR30SupersededDeleteAtWritesBack(t *testing.T) {
	r := startTrace(t, abd.KindDeleteAt, "", now-1)
	r.checkWriteBack(newState(now, "later"))
	r.checkError(register.ErrSuperseded)
}

func TestR5RestoredTimestampedWriteKeepsItsTagAndReplacesNoWrite(t *testing.T) {
	for kind, value := range map[abd.Kind]string{abd.KindPutAt: "saved", abd.KindDeleteAt: ""} {
		var tags [2]register.Tag
		for index, isRestored := range []bool{false, true} {
			r := startTrace(t, kind, value, now)
			r.IsRestored = isRestored
			r.answerQuery(abd.ActionAdmitWrite, absent, absent, absent)
			tags[index] = r.acknowledgeStore(abd.ActionReturn).tag
			if actual := abd.GetTimestamp(r.EncodeResult()); actual != now {
				t.Errorf("GetTimestamp after kind %d = %d, expected %d", kind, actual, uint64(now))
			}
		}
		if tags[0] != tags[1] {
			t.Errorf("restored tag of kind %d = %v, expected %v", kind, tags[1], tags[0])
		}
		for _, state := range []memberState{older, deleted} {
			r := startTrace(t, kind, value, now)
			r.IsRestored = true
			r.answerQuery(abd.ActionReturn, state, state, state)
			r.checkError(register.ErrSuperseded)
		}
	}
}

func TestR5RestoredPutAtRefusesASweptShard(t *testing.T) {
	r, swept := startTrace(t, abd.KindPutAt, "saved", now), newPlacement(2, 1, 50)
	r.IsRestored, swept.Sweep = true, 40
	r.SetPlacement(swept)
	r.answerQuery(abd.ActionReturn, absent, absent, absent)
	r.checkError(abd.ErrReclaimed)
}
