package mirror_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/network/mirror/mirrortest"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	testID, testStampHash = 1, 2
	testMaxBytes          = 4 << 30
)

// newDirectory returns the directory of a new cluster.
func newDirectory(t testing.TB, groupCount int, hasher register.Hasher) *directory.Directory {
	groups := make([]directory.GroupManifest, groupCount)
	for groupIndex := range groups {
		for index := range groups[groupIndex].Founders {
			number := 5*groupIndex + index + 1
			member := directory.Member{Address: fmt.Sprintf("member%d:7400", number)}
			groups[groupIndex].Founders[index] = directory.Founder{ID: directory.NodeID(number), Member: member}
		}
	}
	manifest, err := directory.NewManifest(directory.DefaultShardCount, hasher, groups)
	testkit.RequireNoError(t, err)
	return directory.New(manifest)
}

// manualRuntime leaves the background tasks of a Writer to the test, which runs them on its own goroutine.
type manualRuntime struct {
	platform.System
	tasks []func()
	// betweenSteps, unless nil, replaces each pause of a task.
	betweenSteps func()
	now          time.Duration
}

func (r *manualRuntime) Now() time.Duration         { return r.now }
func (r *manualRuntime) Go(task func())             { r.tasks = append(r.tasks, task) }
func (r *manualRuntime) NewSignal() platform.Signal { return pauseSignal{runtime: r} }

type pauseSignal struct{ runtime *manualRuntime }

func (pauseSignal) Notify() {}

func (s pauseSignal) Wait(time.Duration) bool {
	if s.runtime.betweenSteps != nil {
		s.runtime.betweenSteps()
	}
	return false
}

// testNode is a serving member with a table and its mirror.
type testNode struct {
	*mirror.Writer
	mirrortest.Relay
	t        testing.TB
	runtime  *manualRuntime
	table    *table.Table
	layout   *directory.Directory
	group    directory.GroupID
	maxBytes int64
}

// startNode returns the only member of a cluster, whose mirror holds the name "a".
func startNode(t testing.TB) *testNode {
	layout := newDirectory(t, 1, register.Hasher{})
	n := startMember(t, layout, layout.ListLiveGroups()[0])
	n.commit(newRecord("a", 1, 8))
	return n
}

// startMember returns an empty member of group, whose mirror answers.
func startMember(t testing.TB, layout *directory.Directory, group directory.GroupID) *testNode {
	n := &testNode{t: t, runtime: new(manualRuntime), table: table.New(), group: group, maxBytes: testMaxBytes}
	var err error
	n.Writer, err = mirror.NewWriter(mirror.Config{
		Runtime: n.runtime, Memory: platform.NewSharedMemory(), ID: testID, MaxBytes: testMaxBytes,
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(n.Close)
	n.Relay = mirrortest.Open(t, n.Address())
	n.table.SetHasher(layout.Manifest.Hasher)
	n.table.SetObserver(n.Writer)
	n.SetTable(n.table)
	n.setDirectory(layout)
	n.CountForwardedQueries(mirror.QueryCounts{QueryCount: 1})
	n.commit(nil)
	return n
}

func (n *testNode) setDirectory(layout *directory.Directory) {
	n.Suspend()
	n.table.SetSweeps(layout, func() { n.layout = layout })
	n.Resume(testStampHash, layout, n.group)
}

// merge does what a node does in a commit.
func (n *testNode) merge(records []byte) {
	n.table.Merge(records, 1)
	stats := n.table.Stats()
	n.SetUsage(mirror.Usage{
		RecordCount: stats.RecordCount + stats.TombstoneCount, RecordBytes: stats.RecordBytes, MaxBytes: n.maxBytes,
	})
}

// commit is merge followed by the background work.
func (n *testNode) commit(records []byte) {
	n.merge(records)
	for len(n.runtime.tasks) > 0 {
		task := n.runtime.tasks[0]
		n.runtime.tasks = n.runtime.tasks[1:]
		task()
	}
}

// commitRange commits the names with the numbers from first up to limit, in batches.
func (n *testNode) commitRange(first, limit int, counter uint64, valueBytes int) {
	for ; first < limit; first += 1000 {
		n.commit(newRecords(first, min(first+1000, limit), counter, valueBytes))
	}
}

func (n *testNode) appendQuery(body []byte, name string, needsValue bool) []byte {
	fingerprint := n.layout.GetFingerprint(n.layout.Manifest.Hasher.HashNameString(name))
	return wire.AppendQuery(body, name, fingerprint, 1, needsValue)
}

// newRead returns a request for the values of names.
func (n *testNode) newRead(names ...string) wire.Section {
	section := wire.Section{StampHash: testStampHash, Flags: wire.FlagValues}
	for _, name := range names {
		section.Body = n.appendQuery(section.Body, name, true)
	}
	return section
}

// appendTableAnswers appends the answers that the node itself would give.
func (n *testNode) appendTableAnswers(answers []byte, valueFlag wire.AnswerFlags, names ...string) []byte {
	n.table.RLock()
	defer n.table.RUnlock()
	for _, name := range names {
		key := table.Key{Hash: n.layout.Manifest.Hasher.HashNameString(name), Name: []byte(name)}
		answers = wire.AppendRecordAnswer(answers, n.table.Find(key), valueFlag)
	}
	return answers
}

// expectTableAnswers checks that the mirror answers for names as the table does, with and without values.
func (n *testNode) expectTableAnswers(names ...string) {
	n.t.Helper()
	section := n.newRead(names...)
	for flags, valueFlag := range map[wire.Flags]wire.AnswerFlags{wire.FlagValues: wire.AnswerHasValue, 0: 0} {
		section.Flags = flags
		expected := n.appendTableAnswers(nil, valueFlag, names...)
		if actual, isAnswered := n.Answer(section); !isAnswered || !bytes.Equal(actual, expected) {
			n.t.Fatalf("answers = %.100x, %t, expected the table's %.100x", actual, isAnswered, expected)
		}
	}
}

// expectRange is expectTableAnswers for the names with numbers below limit.
func (n *testNode) expectRange(limit int) {
	n.t.Helper()
	var names []string
	for number := range limit {
		if names = append(names, formatName(number)); len(names) == 1000 || number == limit-1 {
			n.expectTableAnswers(names...)
			names = names[:0]
		}
	}
}

func (n *testNode) expectAnswered(section wire.Section, expected bool) {
	n.t.Helper()
	if _, actual := n.Answer(section); actual != expected {
		n.t.Fatalf("isAnswered = %t, expected %t", actual, expected)
	}
}

func formatName(number int) string { return fmt.Sprintf("driver/%08d", number) }

// newRecord returns a record whose value repeats the low byte of counter.
func newRecord(name string, counter uint64, valueBytes int) register.Record {
	value := bytes.Repeat([]byte{byte(counter)}, valueBytes)
	return register.AppendRecord(nil, name, register.Tag{Counter: counter}, 0, value)
}

func newRecords(first, limit int, counter uint64, valueBytes int) (records []byte) {
	for number := first; number < limit; number++ {
		records = append(records, newRecord(formatName(number), counter, valueBytes)...)
	}
	return records
}
