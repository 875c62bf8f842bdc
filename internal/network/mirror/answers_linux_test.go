package mirror_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestAnswersFollowTheRecord(t *testing.T) {
	n := startNode(t)
	tombstone := register.AppendRecord(nil, "a", register.Tag{Counter: 6}, register.FlagTombstone, nil)
	marked := newRecord("a", 7, 8).WithMark(9)
	records := []register.Record{
		newRecord("a", 2, 8), newRecord("a", 3, 1000), newRecord("a", 4, 0), newRecord("a", 5, 30), tombstone, marked,
	}
	for _, record := range records {
		n.commit(record)
		n.expectTableAnswers("absent", "a")
	}
	n.Close()
	if actual, expected := n.CountAnswers(), (mirror.QueryCounts{FrameCount: 12, QueryCount: 24}); actual != expected {
		t.Errorf("CountAnswers() = %+v, expected %+v", actual, expected)
	}
}

func TestOnlyTheValueOfALargeRecordIsLeftToTheNode(t *testing.T) {
	n := startNode(t)
	for _, name := range []string{"a", strings.Repeat("n", register.MaxNameBytes)} {
		record := newRecord(name, 2, 2000).WithMark(3)
		n.commit(record)
		section := n.newRead(name)
		n.expectAnswered(section, false)
		section.Flags = 0
		if actual, _ := n.Answer(section); !bytes.Equal(actual, n.appendTableAnswers(nil, 0, name)) {
			t.Errorf("answer without the value = %x, expected the table's", actual)
		}
		n.RenewReservation(100, func(int64) bool { return true })
		section.Body, section.WriteBytes = n.appendQuery(nil, name, false), uint32(len(record))
		n.expectAnswered(section, true)
		section.WriteBytes++ // The node has to check that its files can hold the larger record.
		n.expectAnswered(section, false)
	}
}

func TestOtherRequestsAreLeftToTheNode(t *testing.T) {
	n := startNode(t)
	valid := n.newRead("a")
	n.expectAnswered(valid, true)
	n.expectAnswered(wire.Section{StampHash: testStampHash + 1, Body: valid.Body}, false)
	for _, body := range [][]byte{
		wire.AppendQuery(nil, "a", wire.Query(valid.Body).Fingerprint()+1, 1, true),
		append(bytes.Clone(valid.Body), 0),
		bytes.Repeat(valid.Body, wire.MaxBatchEntries+1),
	} {
		n.expectAnswered(wire.Section{StampHash: testStampHash, Body: body}, false)
	}
	n.Suspend()
	n.expectAnswered(wire.Section{Body: valid.Body}, false)
}

func TestOnlyTheShardsOfTheGroupAreAnswered(t *testing.T) {
	for _, hasher := range []register.Hasher{{}, {UsesHashTags: true}} {
		layout := newDirectory(t, 2, hasher)
		n := startMember(t, layout, layout.ListLiveGroups()[0])
		ownFingerprint := layout.GetPlacement(layout.ListOwnedShards(n.group)[0]).Fingerprint
		for number := range 50 {
			name := fmt.Sprintf("{region%d}/driver", number)
			if layout.GetPlacement(layout.GetShardOfName(name)).Contains(n.group) {
				n.commit(newRecord(name, 1, 8))
				n.expectTableAnswers(name)
				continue
			}
			for _, fingerprint := range []uint64{0, ownFingerprint} {
				body := wire.AppendQuery(nil, name, fingerprint, 1, true)
				n.expectAnswered(wire.Section{StampHash: testStampHash, Body: body}, false)
			}
		}
	}
}

func TestVoidRecordIsAbsent(t *testing.T) {
	n := startNode(t)
	n.commit(slices.Concat(newRecord("b", 5, 8), newRecord("marked", 1, 8).WithMark(5)))
	n.setDirectory(n.layout.Merge(
		directory.NewThresholdRegisters(directory.KindSweep, 0, directory.DefaultShardCount-1, 5)))
	if answer := n.appendTableAnswers(nil, 0, "a"); wire.Answer(answer).Has(wire.AnswerExists) {
		t.Fatal("the record exists in the table, expected a void one")
	}
	n.expectTableAnswers("a", "b", "marked")
}

func TestDroppedRecordIsAbsent(t *testing.T) {
	n := startNode(t)
	n.commitRange(0, 3000, 2, 8)
	n.table.DropRange(register.HashRange{Last: math.MaxUint64 / 2}, math.MaxInt)
	n.expectRange(3000)
	n.commitRange(0, 3000, 1, 8)
	n.expectRange(3000)
}

func TestChangesEndTheAnswers(t *testing.T) {
	for name, change := range map[string]func(*testNode){
		"suspended":   (*testNode).Suspend,
		"closed":      (*testNode).Close,
		"no memory":   func(n *testNode) { n.SetUsage(mirror.Usage{}) },
		"other stamp": func(n *testNode) { n.Resume(testStampHash+1, n.layout, n.group) },
	} {
		t.Run(name, func(t *testing.T) {
			n := startNode(t)
			section, session := n.newRead("a"), n.Pool.AcquireSession(1)
			defer session.Release()
			session.Add(n.Reader, 0, &section, 0)
			if session.AnswerDuring(func() { change(n) }) {
				t.Error("isAnswered = true for a request that overlaps the change, expected false")
			}
			n.expectAnswered(section, false)
		})
	}
}

func TestSectionsAreAnsweredIndependently(t *testing.T) {
	pool := mirror.NewPool(platform.System{}, platform.NewSharedMemory())
	var readers [6]*mirror.Reader
	var sections [len(readers)]wire.Section
	var expected []byte
	for index := range readers {
		n := startNode(t)
		n.commitRange(0, 100, uint64(index+1), 50)
		var names []string
		for number := range 100 {
			names = append(names, formatName(number))
		}
		var err error
		readers[index], err = pool.OpenReader(n.Address())
		testkit.RequireNoError(t, err)
		sections[index] = n.newRead(names...)
		switch index {
		case 1: // It fails after half of its answers.
			n.commit(newRecord(names[50], 9, 2000))
		case 2:
			sections[index].Body = append(sections[index].Body, 0)
		case 4:
			readers[index].Close()
			continue
		default:
			expected = n.appendTableAnswers(expected, wire.AnswerHasValue, names...)
		}
		defer readers[index].Close()
	}
	session := pool.AcquireSession(0)
	defer session.Release()
	for index, reader := range readers {
		sections[index].Flags = 0
		session.Add(reader, 10*index, &sections[index], wire.FlagValues)
	}
	if actual, answered := session.Answer(); answered != 1|1<<30|1<<50 || !bytes.Equal(actual, expected) {
		t.Errorf("answered = %b with %d bytes, expected 0, 30 and 50 with %d", answered, len(actual), len(expected))
	}
}

func TestGrowthNeedsAReservation(t *testing.T) {
	n := startNode(t)
	write := wire.Section{
		StampHash: testStampHash, Body: n.appendQuery(nil, "a", false), WriteBytes: uint32(len(newRecord("a", 1, 8))),
	}
	n.expectAnswered(write, true)
	write.WriteBytes += 10
	n.RenewReservation(25, func(int64) bool { return false })
	n.expectAnswered(write, false)
	var reservedBytes int64
	reserve := func(growthBytes int64) bool {
		reservedBytes += growthBytes
		return true
	}
	for _, expectedBytes := range []int64{25, 25, 45} {
		if n.RenewReservation(25, reserve); reservedBytes != expectedBytes {
			t.Errorf("reservedBytes = %d, expected %d", reservedBytes, expectedBytes)
		}
		n.expectAnswered(write, true)
	}
	n.expectAnswered(write, true)
	n.expectAnswered(write, false)
}

func TestSamplesAreProportionalToOperations(t *testing.T) {
	const sampleCount = 40_000
	for _, samplesPerCall := range []int{100, 4000} { // The second exceeds the space for samples.
		n := startNode(t)
		names := []string{"early", strings.Repeat("late", register.MaxNameBytes/4)}
		fingerprint, counts := n.layout.GetFingerprint(0), map[string]int{}
		for range sampleCount / samplesPerCall {
			for index, name := range names {
				// A request has a fourth of MeanSampleGap operations for the first name, and the rest for the second.
				body := wire.AppendQuery(nil, name, fingerprint, mirror.MeanSampleGap/4*(1+2*index), true)
				for range samplesPerCall {
					n.expectAnswered(wire.Section{StampHash: testStampHash, Body: body}, true)
					n.expectAnswered(wire.Section{StampHash: testStampHash, Body: append(body, 0)}, false)
				}
			}
			for _, name := range n.TakeSamples() {
				counts[string(name)]++
			}
		}
		for index, name := range names {
			// The tolerance is over six standard deviations.
			if expected := sampleCount / 4 * (1 + 2*index); math.Abs(float64(counts[name]-expected)) > sampleCount/25 {
				t.Errorf("name %d has %d samples, expected about %d", index, counts[name], expected)
			}
		}
	}
}
