// Package replica holds the durable state of one node: its records, its identity and its copy of the directory.
package replica

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
)

// Config configures a Replica.
type Config struct {
	Runtime platform.Runtime
	Storage storage.Options
	// Member is what the node advertises.
	Member directory.Member
	Logger *slog.Logger
	// OnStateChange is called after each change of Snapshot.State. It must not block.
	OnStateChange func()
	// Mirror, unless nil, follows the table and the snapshot (R31). It requires Storage.AfterCallbacks.
	Mirror *mirror.Writer
}

// Replica is safe for concurrent use, except that calls of UpdateMetadata must not overlap.
type Replica struct {
	Config
	Store *storage.Store

	snapshot atomic.Pointer[Snapshot]
	// dataSequence is the commit sequence at the last acknowledged store. Other commits do not advance it, so that
	// recording each other's progress does not keep the members of an idle group writing.
	dataSequence    atomic.Uint64
	peerCommitCount atomic.Uint64
	// hasClients is the last argument of PaceDrops.
	hasClients atomic.Bool
	// areDropsEnabled and isDropScheduled belong to the commit task.
	areDropsEnabled, isDropScheduled bool

	mutex sync.Mutex
	local localState
	// pendingSweepCount counts the directory merges with a sweep that have been neither published nor refused.
	pendingSweepCount int
}

// Open replays the data directory and persists the untrusted mark if it shows evidence of damage (R18).
func Open(config Config) (*Replica, error) {
	startTime := config.Runtime.Now()
	r := &Replica{Config: config}
	if config.Mirror != nil {
		config.Storage.BeforeFailure = config.Mirror.Close // A failed node refuses queries until it restarts (R21).
		config.Storage.AfterCallbacks = func() {
			r.Storage.AfterCallbacks()
			r.LimitMirror()
		}
	}
	config.Storage.HostLog.GetGroupKey = r.getGroupKey
	config.Storage.GetHasher = getStoredHasher
	store, err := storage.Open(config.Runtime, config.Storage)
	if err != nil {
		return nil, err
	}
	config.Logger.Info("replay finished", "duration", (config.Runtime.Now() - startTime).Round(time.Millisecond),
		"record_count", store.Table().Stats().RecordCount)
	r.Store = store
	if config.Mirror != nil {
		store.Table().SetObserver(config.Mirror)
		config.Mirror.SetTable(store.Table())
	}
	r.snapshot.Store(&Snapshot{})
	r.dataSequence.Store(store.StartSequence())
	if err := r.load(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return r, nil
}

func (r *Replica) load() error {
	var metadata Metadata
	registers, err := r.loadSystemRecords()
	if encoded := r.Store.Metadata(); err == nil && encoded != nil {
		metadata, err = parseMetadata(encoded)
	}
	if err != nil {
		return err
	}
	r.publish(func(next *Snapshot) {
		next.Metadata = metadata
		next.derive(r.Member.Address)
		if next.Directory != nil {
			next.Directory = next.Directory.Merge(registers)
		}
	})
	damage := r.Store.Damage()
	hasLostData := damage != nil && !errors.Is(damage, storage.ErrCopy)
	// An untrusted disk can lack a sweep, or the manifest that applies it, after the evidence of its damage is gone.
	// An intact copy may be old, but has every sweep that preceded its records.
	hasAllSweeps := !hasLostData && (metadata.IsTrusted || metadata.IsIntactCopy)
	r.Store.Table().FinishReplay(hasAllSweeps)
	if damage != nil {
		r.Logger.Warn("disk is untrusted", "evidence", damage)
	}
	// Release 0.3.0 notes neither a loss nor an intact copy, but the segments of a copy still show it.
	r.restoreFreedSweeps(!hasAllSweeps && !errors.Is(damage, storage.ErrCopy))
	// A copy of a founder's empty directory must not start as trusted (R20), so it gets another node ID.
	needsIdentity := metadata.Manifest == nil && (metadata.NodeID == 0 || damage != nil)
	if needsIdentity {
		err = r.UpdateMetadata(func(next *Metadata) { *next = newMetadata(r.Runtime) })
	} else if damage != nil {
		// A volume that has moved to another address may supersede its own incarnation, damaged or not (R20).
		hasMoved := metadata.IsTrusted &&
			r.Snapshot().Group.Members[metadata.MemberIndex].Address != r.Member.Address && r.Store.IsOriginal()
		err = r.UpdateMetadata(func(next *Metadata) {
			next.IsTrusted, next.IsIntactCopy = false, hasAllSweeps
			if hasMoved {
				next.IsReplacing, next.IsSelfAuthorized, next.ReplacedIncarnation = true, true, metadata.Incarnation
			}
		})
	}
	if err != nil {
		return err
	}
	r.adaptMarks()
	r.Store.Start()
	if needsIdentity {
		return r.Store.RemoveDamage()
	}
	return nil
}

// Snapshot returns the current state.
func (r *Replica) Snapshot() *Snapshot { return r.snapshot.Load() }

// getGroupKey implements storage.HostLogOptions.GetGroupKey. Only a serving node uses the host log.
func (r *Replica) getGroupKey() uint64 {
	current := r.Snapshot()
	if current.State != wire.StateServing {
		return 0
	}
	return max(uint64(current.Target.Cluster)^uint64(current.Target.Group), 1)
}

// Directory implements rpc.DirectoryStore.
func (r *Replica) Directory() *directory.Directory { return r.Snapshot().Directory }

// publish replaces the snapshot with an updated copy.
func (r *Replica) publish(update func(next *Snapshot)) (previous, next *Snapshot) {
	r.mutex.Lock()
	previous = r.Snapshot()
	next = new(*previous)
	update(next)
	next.departureIncarnation = r.local.DepartureIncarnation
	next.derive(r.Member.Address)
	if previous.Directory == nil && next.Directory != nil {
		r.Store.Table().SetHasher(next.Directory.Manifest.Hasher)
	}
	r.publishSnapshot(previous, next)
	r.mutex.Unlock()
	if next.State != previous.State {
		r.Logger.Info("node is "+string(next.State), "group", next.Target.Group,
			"incarnation", next.Metadata.Incarnation.String())
		r.OnStateChange()
	}
	return previous, next
}

// UpdateMetadata persists an updated copy of the metadata and then publishes it.
func (r *Replica) UpdateMetadata(update func(next *Metadata)) error {
	metadata := r.Snapshot().Metadata
	update(&metadata)
	metadata.IsSpare = metadata.IsSpare && !metadata.IsTrusted
	encoded, err := metadata.encode()
	if err == nil {
		err = r.Store.SetMetadata(encoded)
	}
	if err == nil {
		r.publish(func(next *Snapshot) { next.Metadata = metadata })
	}
	return err
}

// Commit makes records durable, and then calls apply, if it is not nil, on the commit task.
func (r *Replica) Commit(records []byte, apply func()) error {
	return platform.Await(r.Runtime, func(done func(error)) error { return r.startCommit(records, apply, done) })
}

func (r *Replica) startCommit(records []byte, apply func(), done func(error)) error {
	return r.Store.Commit(records, chainCallback(apply, done))
}

// chainCallback returns a commit callback that calls apply, unless it is nil or the commit has failed, and then done.
func chainCallback(apply func(), done func(error)) func(error) {
	return func(err error) {
		if err == nil && apply != nil {
			apply()
		}
		done(err)
	}
}

// StartDirectoryMerge signs and persists the new ones among registers, publishes them and calls done. It does not call
// done if it returns an error.
func (r *Replica) StartDirectoryMerge(registers []directory.Register, done func(error)) error {
	current := r.Snapshot()
	registers = slices.DeleteFunc(slices.Clone(registers), current.Directory.Supersedes)
	if len(registers) == 0 {
		done(nil)
		return nil
	}
	for index := range registers {
		registers[index].Sign(current.Metadata.Secret)
	}
	startCommit := r.startCommit
	if slices.ContainsFunc(registers, isSweep) {
		startCommit = r.startSweepCommit
	}
	return startCommit(directory.AppendRegisters(nil, registers), func() {
		previous, next := r.publish(func(next *Snapshot) { next.Directory = next.Directory.Merge(registers) })
		r.logDirectoryChanges(previous, next)
		r.recordPredecessorDeparture(next)
		if !next.Directory.SharesPlacements(previous.Directory, next.Target.Group) {
			r.DropForeignShards()
		}
	}, done)
}

// MergeRemoteDirectory implements rpc.DirectoryStore. A Replica changes its cluster only while it is sealed, and then
// has no exchange in progress.
func (r *Replica) MergeRemoteDirectory(_ directory.ClusterID, registers []directory.Register) error {
	return r.MergeDirectory(registers)
}

// MergeDirectory is StartDirectoryMerge for a caller that waits.
func (r *Replica) MergeDirectory(registers []directory.Register) error {
	return platform.Await(r.Runtime, func(done func(error)) error { return r.StartDirectoryMerge(registers, done) })
}

// BeginTransfer follows step 2 of R16. It enables live stores, and drops the foreign shards that replay has restored,
// so that the transfer has their space. The caller has merged the directories of a recovery quorum, because the
// directory of a damaged disk may lack the placement that names the group.
func (r *Replica) BeginTransfer() error {
	return r.Commit(nil, func() {
		r.publish(func(next *Snapshot) { next.transferIncarnation = next.Metadata.Incarnation })
		r.areDropsEnabled = true
		r.dropForeignRecords(math.MaxInt)
	})
}

// StartServing ends recovery, unless the disk is no longer trusted.
func (r *Replica) StartServing() error {
	return r.Commit(nil, func() {
		r.publish(func(next *Snapshot) { next.isRecovered = true })
		r.Store.Table().DeferHugePages(false)
		r.RecordAcknowledgement()
	})
}

// CommitFromPeer makes records from a peer durable, and drops those of shards that have been moved away.
func (r *Replica) CommitFromPeer(records []byte) error {
	err := platform.Await(r.Runtime, func(done func(error)) error {
		return r.Store.CommitBulk(records, chainCallback(r.DropForeignShards, done))
	})
	if err == nil {
		r.peerCommitCount.Add(1)
	}
	return err
}

// CountPeerCommits returns the number of successful calls of CommitFromPeer.
func (r *Replica) CountPeerCommits() uint64 { return r.peerCommitCount.Load() }
