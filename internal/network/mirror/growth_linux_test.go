package mirror_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform/hugepage"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// measureResidentBytes returns the memory that the kernel has allocated for the mirror.
func (n *testNode) measureResidentBytes() int64 {
	info, err := os.Stat(n.Address().RegionName)
	testkit.RequireNoError(n.t, err)
	status, _ := info.Sys().(*syscall.Stat_t)
	return status.Blocks * 512
}

func (n *testNode) expectResidentBytes(maxBytes int64) {
	n.t.Helper()
	const headerBytes = 1400 << 10
	if actual := n.measureResidentBytes(); actual > min(maxBytes, n.CountBytes()+headerBytes) {
		n.t.Fatalf("the mirror has %d bytes and counts %d, expected at most %d", actual, n.CountBytes(), maxBytes)
	}
}

func TestSmallMirrorNeedsLittleMemory(t *testing.T) {
	n := startNode(t)
	n.commitRange(0, 1000, 1, 100)
	n.expectRange(1000)
	n.expectResidentBytes(1 << 20)
}

func TestMirrorAnswersWhileItGrows(t *testing.T) {
	const recordCount = 250_000
	n := startNode(t)
	random, counter, insertedCount := rand.New(rand.NewPCG(1, 1)), uint64(1), 1
	n.runtime.betweenSteps = func() {
		counter++
		changed, dropped := formatName(random.IntN(insertedCount)), formatName(random.IntN(insertedCount))
		n.merge(newRecord(changed, counter, random.IntN(300)))
		hash := register.HashNameString(dropped)
		n.table.DropRange(register.HashRange{First: hash, Last: hash}, 1)
		n.expectTableAnswers(changed, dropped, formatName(random.IntN(recordCount)))
	}
	for ; insertedCount < recordCount; insertedCount += 1000 {
		n.commitRange(insertedCount, insertedCount+1000, 1, 100)
	}
	n.expectRange(recordCount)
	n.expectResidentBytes(recordCount*210 + 3<<20)
}

func TestMirrorReturnsAfterABatchThatOverflowsItsIndex(t *testing.T) {
	n := startNode(t)
	n.merge(newRecords(0, 20_000, 1, 8))
	n.expectAnswered(n.newRead("a"), false)
	n.runtime.betweenSteps = func() {
		if _, isAnswered := n.Answer(n.newRead("a")); !isAnswered && n.CountBytes() > 0 {
			n.runtime.betweenSteps = nil
			n.merge(newRecords(0, 70_000, 2, 8)) // It overflows the bank that is being filled.
		}
	}
	n.commit(nil)
	n.expectRange(70_000)
}

func TestVaryingLengthsDoNotEnlargeTheMirror(t *testing.T) {
	const recordCount, maxValueBytes = 2000, 700
	n := startNode(t)
	random := rand.New(rand.NewPCG(1, 1))
	for counter := range uint64(100) {
		var records []byte
		for number := range recordCount {
			records = append(records, newRecord(formatName(number), counter+1, random.IntN(maxValueBytes))...)
		}
		n.commit(records)
		n.expectRange(recordCount)
		// The cells need 1 MiB. Without reuse, each round would add most of that.
		if actual := n.CountBytes(); actual > 2<<20 {
			t.Fatalf("the mirror has %d bytes after round %d, expected at most 2 MiB", actual, counter)
		}
	}
}

func TestNewNamesReplaceDroppedOnesWithoutAGap(t *testing.T) {
	n := startNode(t)
	n.runtime.betweenSteps = func() { n.expectTableAnswers("a", formatName(0)) }
	for first := 0; first < 100_000; first += 2000 {
		n.commitRange(first, first+2000, 1, 100)
		n.expectTableAnswers(formatName(first), formatName(max(first-1, 0)))
		n.table.DropRange(register.HashRange{Last: math.MaxUint64}, math.MaxInt)
	}
	n.expectResidentBytes(1 << 20)
}

func TestMirrorShrinksWithItsTable(t *testing.T) {
	n := startNode(t)
	n.commitRange(0, 50_000, 1, 100)
	n.table.DropRange(register.HashRange{Last: math.MaxUint64 / 16 * 15}, math.MaxInt)
	n.commit(nil)
	n.expectRange(50_000)
	n.expectResidentBytes(1 << 20)
}

func TestMirrorStaysWithinItsMemory(t *testing.T) {
	const maxBytes = 14 << 20
	n := startNode(t)
	n.maxBytes = maxBytes
	// A bank can exceed the limit by one step before the other one is freed.
	n.runtime.betweenSteps = func() { n.expectResidentBytes(maxBytes + 5<<19) }
	n.commitRange(0, 45_000, 1, 100) // The last growth of the index has no room for two banks.
	n.expectRange(45_000)
	n.commitRange(45_000, 100_000, 1, 100)
	n.expectAnswered(n.newRead("a"), false)
	n.expectResidentBytes(512 << 10)
	n.maxBytes = 2 * maxBytes
	n.runtime.betweenSteps = nil
	n.commit(nil)
	n.expectRange(100_000)
}

// insertThroughRelay queries and commits new names, with readCount reads of one name besides. It returns whether the
// mirror has answered.
func (n *testNode) insertThroughRelay(first, limit, readCount int) (isAnswered bool) {
	records := newRecords(first, limit, 1, 8)
	section := wire.Section{StampHash: testStampHash, WriteBytes: uint32(len(records))}
	section.Body = bytes.Repeat(n.appendQuery(nil, "absent", true), readCount)
	for number := first; number < limit; number++ {
		section.Body = n.appendQuery(section.Body, formatName(number), false)
	}
	n.RenewReservation(int64(len(records)), func(int64) bool { return true })
	if _, isAnswered = n.Answer(section); !isAnswered {
		newNameCount := uint64(limit - first)
		n.CountForwardedQueries(mirror.QueryCounts{QueryCount: newNameCount + uint64(readCount), NewNameCount: newNameCount})
	}
	n.commit(records)
	return isAnswered
}

func TestMirrorNeedsMoreOtherQueriesThanNewNames(t *testing.T) {
	n, first := startNode(t), 0
	for _, phase := range []struct{ readCount, batchCount, minForwardedCount, maxForwardedCount int }{
		{readCount: 1100, batchCount: 30},
		{readCount: 0, batchCount: 5},
		{readCount: 0, batchCount: 30, minForwardedCount: 15, maxForwardedCount: 25},
		{readCount: 3000, batchCount: 10, minForwardedCount: 1, maxForwardedCount: 1},
	} {
		forwardedCount := 0
		for range phase.batchCount {
			if first += 1000; !n.insertThroughRelay(first, first+1000, phase.readCount) {
				forwardedCount++
			}
		}
		if forwardedCount < phase.minForwardedCount || forwardedCount > phase.maxForwardedCount ||
			(n.CountBytes() == 0) != (forwardedCount > 1) {
			t.Errorf("forwardedCount = %d with a mirror of %d bytes in phase %+v", forwardedCount, n.CountBytes(), phase)
		}
	}
}

func TestCloseEndsTheBackgroundWork(t *testing.T) {
	for closingStep := range 14 {
		n, stepCount := startNode(t), 0
		n.runtime.betweenSteps = func() {
			if stepCount++; stepCount > closingStep {
				n.Close()
			}
		}
		n.commitRange(0, 30_000, 1, 100)
		if stepCount != closingStep+1 {
			t.Errorf("stepCount = %d, expected %d", stepCount, closingStep+1)
		}
	}
}

func TestOnlyALargeMirrorGetsHugePages(t *testing.T) {
	for recordCount, expected := range map[int]bool{10_000: false, 30_000: true} {
		n := startNode(t)
		n.commitRange(0, recordCount, 1, 150)
		n.expectRange(recordCount)
		if actual := n.CountBytes(); (actual%hugepage.Bytes == 0) != expected {
			t.Errorf("the mirror of %d records has %d bytes, expected whole huge pages = %v", recordCount, actual, expected)
		}
	}
}

func TestRequestedMirrorGetsItsHugePagesLater(t *testing.T) {
	const recordCount = 20_000
	n := startNode(t)
	n.Request()
	n.commitRange(0, recordCount, 1, 150)
	n.expectRange(recordCount)
	if actual := n.CountBytes(); actual <= 2*hugepage.Bytes || actual >= 3*hugepage.Bytes {
		t.Fatalf("the mirror has %d bytes after the request, expected between two and three huge pages", actual)
	}
	n.runtime.now += time.Minute
	n.commit(nil)
	if actual := n.CountBytes(); actual != 3*hugepage.Bytes {
		t.Errorf("the mirror has %d bytes after a minute, expected three huge pages", actual)
	}
}
