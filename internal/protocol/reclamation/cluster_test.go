package reclamation_test

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/anishathalye/porcupine"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
)

const (
	testName, otherName = "driver/1", "driver/2"
	// absent is the state of a name that does not exist. A Put or Restore writes the name of its task.
	absent = "absent"
	// The clock advances by clockStep at each Put, Delete and cycle. A fast clock is ahead by fastClockLead.
	clockStep, fastClockLead = 10, 1000
	initialClock             = abd.MinTimestamp + 100
	// Every deadline is deadlineLead after initialClock, which no clock reaches unless the schedule steps it.
	deadlineLead = 10 * fastClockLead
)

// getInitialDirectory returns a directory of one shard and two groups, of which the first owns the shard.
var getInitialDirectory = sync.OnceValue(func() *directory.Directory { return newDirectory(1) })

func newDirectory(shardCount int) *directory.Directory {
	var groups [2]directory.GroupManifest
	for index := range len(groups) * quorum.MemberCount {
		groups[index/quorum.MemberCount].Founders[index%quorum.MemberCount] = directory.Founder{
			ID: directory.NodeID(index + 1), Member: directory.Member{Address: fmt.Sprintf("node%d:7400", index)},
		}
	}
	manifest, err := directory.NewManifest(shardCount, register.Hasher{}, groups[:1])
	if err != nil {
		panic(err)
	}
	return directory.New(manifest).Merge(groups[1].Registers())
}

// cluster is the state of one schedule.
type cluster struct {
	groupIDs []directory.GroupID
	members  [][]*member
	tasks    map[string]*task
	stops    []func()
	clock    uint64
	// memberClockLead is the step of the members' clocks.
	memberClockLead uint64
	// stepCount is the logical time of history.
	stepCount int64
	history   []porcupine.Operation
	violation error
}

// runSchedule executes a schedule, checks its history, and returns the result of its last Get, or the error of a later
// PutAt or DeleteAt.
//
// A statement names a task and the members that each of its next phases reaches. A digit before the members limits them
// to one group, and * runs the task to its end. The phases of a cycle are first scan, floor, second scan and sweep; a
// scan takes more if it writes back. The clock of cycle1+ is fast, and that of cycle1= has not advanced since the last
// cycle. An odd move goes to group 1 and an even one to group 0. repairXY sends the records of X to Y, and restartX
// replays the log of X, in both groups. restore1- refuses a swept shard, as the commands do by default.
// cycle1~ begins with the directories of all members, and so repeats an unfinished cycle. The number of putat50 or
// deleteat50 is its timestamp, on a clock that starts at 100, and deleteat50= is a repetition. deleteat50- is
// restored from a backup. The value of put1! has a deadline, which the members' clocks pass at the statement overdue
// and fall behind again at rewind.
func runSchedule(schedule string) (lastResult string, err error) {
	c := newCluster()
	c.runStatements(schedule)
	var results []string
	for _, recorded := range c.history {
		if operation, _ := recorded.Input.(*abd.Operation); operation.Kind == abd.KindGet && recorded.Output == true {
			lastResult = describeResult(operation)
			results = append(results, lastResult)
		} else if operation.Kind.IsTimestamped() {
			lastResult = fmt.Sprint(operation.Err)
		}
	}
	model := porcupine.NondeterministicModel{Init: func() []any { return []any{absent} }, Step: c.listNextStates}
	if !porcupine.CheckOperations(model.ToModel(), c.history) {
		c.recordViolation(fmt.Errorf("safety violation: the results %q of the Gets are not linearizable", results))
	}
	return lastResult, c.violation
}

func newCluster() *cluster {
	initial := getInitialDirectory()
	c := &cluster{groupIDs: initial.ListLiveGroups(), tasks: make(map[string]*task), clock: initialClock}
	if c.groupIDs[0] != initial.GetPlacement(0).Owner.Group {
		c.groupIDs[0], c.groupIDs[1] = c.groupIDs[1], c.groupIDs[0]
	}
	for _, group := range c.groupIDs {
		members := make([]*member, quorum.MemberCount)
		for index := range members {
			members[index] = &member{group: group, directory: initial, table: table.New()}
		}
		c.members = append(c.members, members)
	}
	return c
}

func (c *cluster) recordViolation(err error) { c.violation = errors.Join(c.violation, err) }

// runStatements executes schedule, and then stops its tasks.
func (c *cluster) runStatements(schedule string) {
	for statement := range strings.SplitSeq(schedule, ";") {
		fields := strings.Fields(statement)
		c.runStatement(fields[0], fields[1:])
	}
	for _, stop := range c.stops {
		stop()
	}
}

func (c *cluster) runStatement(name string, deliveries []string) {
	switch name {
	case "overdue":
		c.memberClockLead = deadlineLead
	case "rewind":
		c.memberClockLead = 0
	}
	for _, members := range c.members {
		if letters, isRepair := strings.CutPrefix(name, "repair"); isRepair {
			sender, receiver := members[letters[0]-'A'], members[letters[1]-'A']
			receiver.mergeDirectory(sender.directory)
			receiver.commit(sender.findRecord(testName))
		} else if letter, isRestart := strings.CutPrefix(name, "restart"); isRestart {
			members[letter[0]-'A'].restart()
		}
	}
	for _, text := range deliveries {
		if c.tasks[name] == nil {
			c.startTask(name)
		}
		c.stepCount++
		c.tasks[name].delivery, c.tasks[name].isUsed = parseDelivery(text), false
		c.tasks[name].resume()
	}
}

func parseDelivery(text string) delivery {
	parsed := delivery{groupIndex: anyGroup}
	for _, character := range text {
		switch character {
		case '*':
			parsed.isUnlimited = true
		case '0', '1':
			parsed.groupIndex = int(character - '0')
		default:
			parsed.members |= quorum.SetOf(int(character - 'A'))
		}
	}
	return parsed
}

func (c *cluster) startTask(name string) {
	started := &task{cluster: c, directory: getInitialDirectory()}
	resume, stop := iter.Pull(func(yield func(struct{}) bool) {
		started.yield = yield
		if err := started.run(name); !errors.Is(err, errStopped) {
			c.recordViolation(err)
		}
	})
	started.resume, c.tasks[name], c.stops = resume, started, append(c.stops, stop)
}

var operationKinds = map[string]abd.Kind{
	"get": abd.KindGet, "put": abd.KindPut, "delete": abd.KindDelete,
	"create": abd.KindCreate, "restore": abd.KindRestore, "putat": abd.KindPutAt, "deleteat": abd.KindDeleteAt,
}

func (t *task) run(name string) error {
	verb := strings.TrimRight(name, "0123456789+=-~!")
	if verb == "put" || verb == "delete" || (verb == "cycle" && !strings.HasSuffix(name, "=")) {
		t.clock += clockStep
	}
	switch {
	case verb == "cycle" && strings.HasSuffix(name, "+"):
		return t.runCycle(t.clock + fastClockLead)
	case verb == "cycle" && strings.HasSuffix(name, "~"):
		for _, m := range slices.Concat(t.members...) {
			t.directory = t.directory.Merge(m.directory.Registers())
		}
		return t.runCycle(t.clock)
	case verb == "cycle":
		return t.runCycle(t.clock)
	}
	t.isUsed = true
	if verb == "move" {
		return t.runMove(t.groupIDs[name[len(name)-1]%2])
	}
	operation, index := &abd.Operation{Kind: operationKinds[verb], Name: testName, Value: []byte(name)}, len(t.history)
	operation.AllowsReclaimed = !strings.HasSuffix(name, "-")
	if strings.HasSuffix(name, "!") {
		operation.Expiry = abd.ExpireAt(initialClock + deadlineLead)
	}
	if operation.Kind.IsTimestamped() {
		operation.IsRestored = strings.HasSuffix(name, "-")
		offset, err := strconv.ParseUint(strings.TrimRight(name[len(verb):], "=-!"), 10, 64)
		if err != nil {
			return err
		}
		operation.Timestamp = abd.MinTimestamp + offset
	}
	t.history = append(t.history, porcupine.Operation{Input: operation, Call: t.stepCount, Return: math.MaxInt64})
	err := t.runOperation(operation, abd.NewWriter(4*uint64(index+1)))
	if err == nil && operation.Err == nil {
		t.history[index].Output, t.history[index].Return = true, t.stepCount
	}
	return err
}

func describeResult(get *abd.Operation) string {
	if !get.Found {
		return absent
	}
	return string(get.Value)
}

// listNextStates applies an operation to state, and to the result of its expiry if it has a deadline.
func (c *cluster) listNextStates(state, input, output any) (nextStates []any) {
	states := []any{state}
	if value, _ := state.(string); strings.HasSuffix(value, "!") {
		states = append(states, absent)
	}
	for _, current := range states {
		if isLegal, next := c.applyOperation(current, input, output); isLegal {
			nextStates = append(nextStates, next)
		}
	}
	return nextStates
}

// applyOperation is the sequential specification. output is true if the operation has succeeded.
func (c *cluster) applyOperation(state, input, output any) (isLegal bool, nextState any) {
	operation, _ := input.(*abd.Operation)
	value, _ := state.(string)
	switch {
	case operation.Kind == abd.KindGet:
		return output != true || describeResult(operation) == value, value
	case errors.Is(operation.Err, register.ErrSuperseded), errors.Is(operation.Err, register.ErrExpired):
		return true, value
	case operation.Kind.IsDelete():
		return true, absent
	case operation.Kind == abd.KindCreate && value == absent:
		return true, ""
	case operation.Kind == abd.KindCreate, operation.Kind == abd.KindRestore && operation.Found:
		return true, value
	case operation.Kind == abd.KindRestore && !c.mayRestoreOver(operation, value):
		return output != true, value
	}
	return true, string(operation.Value)
}

// mayRestoreOver reports whether restore may replace value: only if no Put wrote it or, with AllowsReclaimed, one that
// has not succeeded and is below the sweep (R5).
func (c *cluster) mayRestoreOver(restore *abd.Operation, value string) bool {
	for _, recorded := range c.history {
		if put, _ := recorded.Input.(*abd.Operation); put.Kind == abd.KindPut && string(put.Value) == value {
			return restore.AllowsReclaimed && recorded.Output != true &&
				put.EncodeResult().Counter() < restore.EncodeResult().Counter()
		}
	}
	return true
}
