package replica_test

import (
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/network/mirror/mirrortest"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// mirroredReplica is serving, and its mirror holds testRecord.
type mirroredReplica struct {
	*replica.Replica
	t     *testing.T
	disk  *vfstest.MemoryDisk
	relay mirrortest.Relay
	// request is that of a coordinator that has the initial directory.
	request wire.Section
}

func openMirroredReplica(t *testing.T) *mirroredReplica {
	writer, err := mirror.NewWriter(mirror.Config{
		Runtime: platform.System{}, Memory: platform.NewSharedMemory(), ID: 1, MaxBytes: mirror.MinMemoryBytes,
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(writer.Close)
	disk := vfstest.NewMemoryDisk(0)
	opened := replicatest.OpenWithMirror(t, disk, writer)
	testkit.RequireNoError(t, opened.BeginTransfer())
	testkit.RequireNoError(t, opened.StartServing())
	testkit.RequireNoError(t, opened.Commit(testRecord, nil))
	r := &mirroredReplica{
		Replica: opened, t: t, disk: disk, relay: mirrortest.Open(t, writer.Address()),
		request: wire.Section{StampHash: opened.Snapshot().StampHash},
	}
	r.adoptPlacement()
	writer.CountForwardedQueries(mirror.QueryCounts{QueryCount: 1})
	testkit.WaitUntil(t, "the mirror answers", func() bool {
		_, isAnswered := r.relay.Answer(r.request)
		return isAnswered
	})
	r.expectCounter(7)
	return r
}

// adoptPlacement makes the request expect the replica's placement.
func (r *mirroredReplica) adoptPlacement() {
	r.request.Body = wire.AppendQuery(nil, "driver/1", r.Directory().GetFingerprint(0), 1, true)
}

// expectCounter takes 0 for no answer.
func (r *mirroredReplica) expectCounter(expected uint64) {
	r.t.Helper()
	var actual uint64
	if answer, isAnswered := r.relay.Answer(r.request); isAnswered {
		if actual = wire.Answer(answer).Tag().Counter; actual == 0 {
			r.t.Fatalf("the mirror answers that the name is absent, expected counter %d", expected)
		}
	}
	if actual != expected {
		r.t.Fatalf("counter in the mirror = %d, expected %d", actual, expected)
	}
}

func TestMirrorHasEachRecordBeforeItsAcknowledgement(t *testing.T) {
	r := openMirroredReplica(t)
	for index, value := range []string{"overwrite", "a value of another length"} {
		tag := register.Tag{Counter: uint64(8 + index)}
		testkit.RequireNoError(t, r.Commit(register.AppendRecord(nil, "driver/1", tag, 0, []byte(value)), nil))
		r.expectCounter(tag.Counter)
	}
	testkit.RequireNoError(t, r.Commit(testRecord, nil))
	r.expectCounter(9)
}

func TestMirrorGivesNoAnswerUnderAPreviousPlacement(t *testing.T) {
	r := openMirroredReplica(t)
	owner := directory.Assignment{Group: 9, Tag: register.Tag{Counter: 2}}
	testkit.RequireNoError(t, r.MergeDirectory([]directory.Register{directory.NewOwnerRegister(0, owner)}))
	r.expectCounter(0)
}

func TestMirrorAnswersAtOnceUnderANewPlacement(t *testing.T) {
	r := openMirroredReplica(t)
	testkit.RequireNoError(t, r.MergeDirectory(directory.NewThresholdRegisters(directory.KindFloor, 0, 0, 5)))
	r.expectCounter(0)
	r.adoptPlacement()
	r.expectCounter(7)
}

func TestMirrorGivesNoAnswerUnderAPreviousView(t *testing.T) {
	for memberIndex, expectedCounter := range []uint64{0, 7} { // Member 0 is the replica itself, which stops serving.
		r := openMirroredReplica(t)
		member := directory.Member{Address: "other:7400"}
		successor := directory.NewMemberRegister(r.Snapshot().Target.Group, memberIndex, register.Tag{Counter: 2}, member)
		testkit.RequireNoError(t, r.MergeDirectory([]directory.Register{successor}))
		r.expectCounter(0)
		r.request.StampHash = r.Snapshot().StampHash
		r.expectCounter(expectedCounter)
	}
}

// R21: the node refuses queries from the failure on, whether or not a commit follows it.
func TestMirrorGivesNoAnswerAfterAStorageFailure(t *testing.T) {
	for name, write := range map[string]func(*mirroredReplica) error{
		"commit": func(r *mirroredReplica) error {
			return r.Commit(register.AppendRecord(nil, "driver/2", register.Tag{Counter: 1}, 0, nil), nil)
		},
		"metadata": func(r *mirroredReplica) error { return r.UpdateMetadata(func(*replica.Metadata) {}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := openMirroredReplica(t)
			defer r.Store.Close() // It returns the failure, which the cleanup does not expect.
			r.disk.SetHook(func(vfstest.OperationKind, string) error { return syscall.EIO })
			if err := write(r); err == nil || r.Store.Err() == nil {
				t.Fatalf("write = %v and Store.Err() = %v, expected errors", err, r.Store.Err())
			}
			r.expectCounter(0)
		})
	}
}
