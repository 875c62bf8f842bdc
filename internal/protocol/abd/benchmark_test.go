package abd_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// BenchmarkRounds runs three Gets per Put through both phases, with all state in the CPU's cache.
func BenchmarkRounds(b *testing.B) {
	const operationCount = 256
	var (
		operations [operationCount]abd.Operation
		builder    abd.RequestBuilder
		round      abd.Round
		view       quorum.View
		body       []byte
	)
	value, writer := make([]byte, 100), abd.NewWriter(2)
	for index := range operations {
		operations[index] = abd.Operation{Name: fmt.Sprintf("driver/%08d", index), Value: bytes.Clone(value)}
		if index < operationCount/4 {
			operations[index].Kind = abd.KindPut
		}
	}
	placement := &directory.Placement{Groups: []directory.GroupID{1}}
	header := &wire.ReplyHeader{Flags: wire.FlagExpectedStamp, Clock: abd.MinTimestamp}
	var replies [quorum.Size][]byte
	for memberIndex, flags := range []wire.AnswerFlags{0, wire.AnswerHasValue, 0} {
		answer := wire.AppendAnswer(nil, register.Version{Tag: register.Tag{Counter: 1}}, wire.AnswerExists|flags, value)
		replies[memberIndex] = bytes.Repeat(answer, operationCount)
	}
	for b.Loop() {
		builder.Reset(abd.PhaseQuery, operationCount)
		for index := range operations {
			operations[index].Start(abd.MinTimestamp, register.Hasher{})
			operations[index].SetPlacement(placement)
			builder.Add(&operations[index])
		}
		body = builder.AppendBody(body[:0])
		round.Reset(abd.PhaseQuery, operationCount, &view, abd.MinTimestamp)
		for memberIndex, reply := range replies {
			if err := round.AddReply(memberIndex, header, reply); err != nil {
				b.Fatal(err)
			}
		}
		builder.Reset(abd.PhaseStore, operationCount/4)
		for index := range operations {
			var result abd.QueryResult
			round.Select(index, &operations[index], &result)
			switch action := operations[index].HandleQueryResult(&result, true); action {
			case abd.ActionAdmitWrite:
				operations[index].StartWrite(&writer, &round)
				builder.Add(&operations[index])
			case abd.ActionReturn:
			default:
				b.Fatalf("HandleQueryResult of operation %d = %d, expected its query to end", index, action)
			}
		}
		body = builder.AppendBody(body[:0])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*operationCount), "ns/operation")
}
