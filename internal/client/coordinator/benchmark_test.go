package coordinator

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	benchmarkValueBytes = 100
	benchmarkCallLength = 20
)

// relayStub is a connection to a relay that keeps the frames of a flush, and answers them when the benchmark asks.
type relayStub struct {
	platform.Conn
	handler           platform.Handler
	requests, replies replyBuffer
}

type relayStubs []*relayStub

func (s *relayStubs) Dial(_ string, handler platform.Handler) platform.Conn {
	*s = append(*s, &relayStub{handler: handler})
	return (*s)[len(*s)-1]
}

func (*relayStub) Flush() {}

func (s *relayStub) Send(header, body []byte) bool {
	s.requests.frames = append(append(s.requests.frames, header...), body...)
	s.requests.ends = append(s.requests.ends, frameEnd{offset: len(s.requests.frames)})
	return true
}

// prepareReplies answers the requests as if every name had the same version.
func (s *relayStub) prepareReplies() {
	version, value := register.Version{Tag: register.Tag{Counter: 1}}, make([]byte, benchmarkValueBytes)
	clock, replies := uint64(time.Now().UnixMicro()), s.replies.frames[:0]
	s.replies.ends = s.replies.ends[:0]
	for _, frame := range s.requests.all {
		header, body, _ := wire.ParseRequest(frame)
		sections := append(make([]wire.Section, 0, wire.MaxSectionCount), wire.Section{Flags: header.Flags, Body: body})
		if header.Kind.IsHostKind() {
			sections, _ = wire.AppendSections(sections[:0], &header, body)
			covered, _, _ := wire.ParseCombinedReply(body)
			replies = wire.AppendCombinedHeader(replies, header.Kind, header.ID, clock, covered)
		} else {
			reply := wire.ReplyHeader{Kind: header.Kind, Flags: wire.FlagExpectedStamp, ID: header.ID, Clock: clock}
			replies = reply.Append(replies)
		}
		for _, section := range sections {
			for remaining := section.Body; header.Kind.GetSectionKind() == wire.KindQuery && len(remaining) > 0; {
				var query wire.Query
				query, remaining, _ = wire.CutQuery(remaining)
				flags := wire.AnswerExists
				if query.NeedsValue() && section.Flags&wire.FlagValues != 0 {
					flags |= wire.AnswerHasValue
				}
				replies = wire.AppendAnswer(replies, version, flags, value)
			}
		}
		s.replies.ends = append(s.replies.ends, frameEnd{offset: len(replies)})
	}
	s.replies.frames, s.requests = replies, replyBuffer{frames: s.requests.frames[:0], ends: s.requests.ends[:0]}
}

// newBenchmarkLoop returns a loop without a task, whose groups are on five hosts with known relays.
func newBenchmarkLoop(b *testing.B, relays *relayStubs, groupCount int) *loop {
	groups := make([]directory.GroupManifest, groupCount)
	for index := range groupCount * quorum.MemberCount {
		groupIndex, memberIndex := index/quorum.MemberCount, index%quorum.MemberCount
		address := hostport.Format(formatHost((memberIndex+groupIndex)%quorum.MemberCount), groupIndex+1)
		groups[groupIndex].Founders[memberIndex] = directory.Founder{
			ID: directory.NodeID(index + 1), Member: directory.Member{Address: address},
		}
	}
	manifest, err := directory.NewManifest(directory.DefaultShardCount, register.Hasher{}, groups)
	testkit.RequireNoError(b, err)
	client := cluster.NewClient(rpc.NewPool(platform.System{}, relays), nil, directory.New(manifest))
	first := New(client, Config{Runtime: platform.System{}, Network: relays, Timeout: time.Hour}).loops[0]
	first.inbox.isStarted = true
	first.inbox.callCount.Store(2) // No caller runs an iteration by itself.
	for groupIndex := range groups {
		first.groups.getGroup(groupIndex, false)
	}
	for m := range first.groups.listMembers {
		relay := first.relays.getRelay(hostport.Format(getHost(m.address), firstRelayPort))
		m.route = relayRoute{relay: relay, isUsable: true}
	}
	return first
}

// BenchmarkHostSet measures a coordinator's own time per operation. The cold case empties the second-level cache before
// each iteration, as the other work of a busy machine does. A flush has as many calls as one of a gateway in the main
// job, of which one in four writes.
func BenchmarkHostSet(b *testing.B) {
	for name, shape := range map[string]struct{ groupCount, callCount, evictedBytes int }{
		"warm": {40, 12, 0}, "cold": {40, 12, 4 << 20}, "cold with 200 groups": {200, 36, 4 << 20},
	} {
		b.Run(name, func(b *testing.B) {
			var relays relayStubs
			first := newBenchmarkLoop(b, &relays, shape.groupCount)
			evicted := bytes.Repeat([]byte{2}, shape.evictedBytes) // Unwritten pages would all be the kernel's zero page.
			calls := make([]Call, 16*shape.callCount)
			for index := range len(calls) * benchmarkCallLength {
				call := &calls[index/benchmarkCallLength]
				operation := Operation{Name: fmt.Sprintf("driver/%08d", index)}
				operation.Value = make([]byte, benchmarkValueBytes)
				if index/benchmarkCallLength%4 == 0 {
					operation.Kind = KindPut
				}
				call.Operations, call.Done = append(call.Operations, operation), func() {}
			}
			var completed []completion
			var busyTime time.Duration
			runIteration := func(postInput func()) {
				bytes.IndexByte(evicted, 1)
				startTime := time.Now()
				postInput()
				first.runIteration()
				completed = first.calls.takeCompletions(completed)
				first.completeCalls(completed)
				busyTime += time.Since(startTime)
			}
			for flushIndex := 0; b.Loop(); flushIndex++ {
				// The first iteration flushes, and the stores wait for the next one that does.
				parameters := pacing.Parameters{CostFactor: 1e6, MaxCost: time.Second}
				first.flusher.policy = pacing.FlushPolicy{Parameters: parameters}
				runIteration(func() {
					for index := range shape.callCount {
						first.coordinator.Submit(&calls[(flushIndex*shape.callCount+index)%len(calls)])
					}
				})
				for _, relay := range relays {
					relay.prepareReplies()
				}
				for _, answering := range []relayStubs{relays[:2], relays[2:4], relays[4:]} {
					runIteration(func() {
						for _, relay := range answering {
							for _, frame := range relay.replies.all {
								_ = relay.handler.HandleFrame(relay, frame) // The header is valid.
							}
						}
					})
				}
			}
			stats := first.coordinator.Stats()
			b.ReportMetric(float64(busyTime)/float64(stats.ReadCount+stats.WriteCount), "ns/operation")
			b.ReportMetric(float64(stats.FrameCount)/float64(b.N), "frames/op")
		})
	}
}
