// Package quota decides at one node which prefixes have reached their quotas, and how far values may grow at a quota or
// at a space limit. docs/internals/quotas.md has the rules (R36). The node refuses nothing itself. It adds these
// results to its replies to queries, and the coordinator refuses the write.
//
// The names of a prefix are spread over all groups. The node counts the bytes in the shards of its own group as they
// change. It reports them to the aggregator, one node that keeps the latest reports of all members in memory, and gets
// the sum of the other groups in return.
package quota

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/prefix"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
)

// Reached holds the quotas that have been reached. It is immutable.
type Reached struct {
	Prefixes *prefix.Set
	// Ceilings has an element for each prefix.
	Ceilings []*CeilingTable
}

// account is the state of one quota.
type account struct {
	directory.Quota
	// otherBytes is the usage in the other groups, and reportedBytes that of the own group in the last report.
	otherBytes, reportedBytes int64
	// ceilings is nil unless the quota has been reached.
	ceilings    *CeilingTable
	nextLogTime time.Duration
}

// Enforcer is safe for concurrent use. Its zero value does nothing until Start.
type Enforcer struct {
	Aggregator
	// SpaceCeilings is for the time in which the store is near a limit.
	SpaceCeilings CeilingTable

	runtime platform.Runtime
	pool    *rpc.Pool
	// replica is set by Start.
	replica atomic.Pointer[replica.Replica]
	reached atomic.Pointer[Reached]
	// wake starts a report.
	wake platform.Signal

	mutex sync.Mutex
	// snapshot is the last one that Check has seen, and quotas are those of its directory.
	snapshot *replica.Snapshot
	quotas   []directory.Quota
	// accounts has the prefixes of counter, which follows quotas after the time to count the table.
	accounts   []account
	counter    *table.PrefixCounter
	digest     uint64
	ownBytes   []int64
	groupCount int
	// isRunning reports that the task of runReports exists, which it does only while there are quotas.
	isRunning, isClosed bool
	refreshCallbacks    []func(error)
}

// Start begins to enforce the quotas in the directory of local.
func (e *Enforcer) Start(local *replica.Replica, pool *rpc.Pool) {
	e.runtime, e.pool, e.wake = local.Runtime, pool, local.Runtime.NewSignal()
	e.replica.Store(local)
	e.Check()
}

// Close ends the task of e.
func (e *Enforcer) Close() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isClosed = true
	e.wake.Notify()
}

// GetReached returns nil unless a quota has been reached.
func (e *Enforcer) GetReached() *Reached { return e.reached.Load() }

// Check applies the changes of the table and of the directory. It follows each commit, before the replies.
func (e *Enforcer) Check() {
	local := e.replica.Load()
	if local == nil {
		return
	}
	if !local.Store.IsNearLimit() {
		e.SpaceCeilings.reset()
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.check()
}

// check is Check for a caller that holds the mutex.
func (e *Enforcer) check() {
	if current := e.replica.Load().Snapshot(); current != e.snapshot && current.Directory != nil {
		e.applySnapshot(current)
	}
	if e.counter == nil {
		return
	}
	e.ownBytes = e.counter.AppendBytes(e.ownBytes[:0])
	hasChanged := false
	for index := range e.accounts {
		checked, ownBytes := &e.accounts[index], e.ownBytes[index]
		unreportedBytes := max(ownBytes-checked.reportedBytes, checked.reportedBytes-ownBytes)
		if e.groupCount > 1 && unreportedBytes > checked.LimitBytes/int64(reportsPerQuota*e.groupCount) {
			e.wake.Notify()
		}
		if isReached := ownBytes+checked.otherBytes >= checked.LimitBytes; isReached != (checked.ceilings != nil) {
			hasChanged, checked.ceilings = true, nil
			if isReached {
				checked.ceilings = new(CeilingTable)
				e.logReached(checked, ownBytes+checked.otherBytes)
			}
		}
	}
	if hasChanged {
		e.publishReached()
	}
}

func (e *Enforcer) logReached(reached *account, usedBytes int64) {
	if now := e.runtime.Now(); now >= reached.nextLogTime {
		reached.nextLogTime = now + logInterval
		e.replica.Load().Logger.Warn("a prefix has reached its quota; writes that add data to it fail",
			slog.String("prefix", reached.Prefix), "bytes", usedBytes, "quota_bytes", reached.LimitBytes)
	}
}

// applySnapshot takes the limits and the owners from current. The caller holds the mutex.
func (e *Enforcer) applySnapshot(current *replica.Snapshot) {
	e.snapshot, e.quotas = current, current.Directory.ListQuotas()
	if len(e.quotas) == 0 && !e.isRunning {
		return
	}
	e.groupCount = len(current.Directory.ListLiveGroups())
	for index := range e.accounts {
		e.accounts[index].LimitBytes = noLimit
		if quotaIndex := slices.IndexFunc(e.quotas, e.accounts[index].hasPrefixOf); quotaIndex >= 0 {
			e.accounts[index].LimitBytes = e.quotas[quotaIndex].LimitBytes
		}
	}
	if e.counter != nil {
		// The bytes of a moved shard pass between this group and the others, so that the total stays the same until the
		// next report.
		for index, gainedBytes := range e.counter.SelectShards(e.isOwned) {
			e.accounts[index].otherBytes = max(e.accounts[index].otherBytes-gainedBytes, 0)
		}
	}
	e.wake.Notify()
	if !e.isRunning && !e.isClosed {
		e.isRunning = true
		e.runtime.Go(e.runReports)
	}
}

func (a *account) hasPrefixOf(quota directory.Quota) bool { return a.Prefix == quota.Prefix }

func (e *Enforcer) isOwned(shard int) bool {
	return e.snapshot.Directory.GetPlacement(shard).Owner.Group == e.snapshot.Target.Group
}

// publishReached follows a change of the ceilings of the accounts. The caller holds the mutex.
func (e *Enforcer) publishReached() {
	var prefixes []string
	var ceilings []*CeilingTable
	for _, current := range e.accounts {
		if current.ceilings != nil {
			prefixes, ceilings = append(prefixes, current.Prefix), append(ceilings, current.ceilings)
		}
	}
	if len(prefixes) == 0 {
		e.reached.Store(nil)
	} else {
		e.reached.Store(&Reached{Prefixes: prefix.NewSet(prefixes), Ceilings: ceilings})
	}
	if mirror := e.replica.Load().Mirror; mirror != nil {
		mirror.SetReachedQuotas(prefixes)
	}
}

// recount replaces the counter if the prefixes of the quotas have changed. The previous one applies meanwhile.
func (e *Enforcer) recount() {
	e.mutex.Lock()
	quotas, shardCount := e.quotas, e.snapshot.Directory.Manifest.ShardCount
	isCurrent := slices.EqualFunc(e.accounts, quotas,
		func(a account, b directory.Quota) bool { return a.hasPrefixOf(b) })
	e.mutex.Unlock()
	if isCurrent {
		return
	}
	prefixes := make([]string, len(quotas))
	for index, quota := range quotas {
		prefixes[index] = quota.Prefix
	}
	var counter *table.PrefixCounter
	if len(prefixes) > 0 {
		records := e.replica.Load().Store.Table()
		counter = records.StartPrefixCounter(prefix.NewSet(prefixes), shardCount, e.runtime.Yield)
	}

	e.mutex.Lock()
	defer e.mutex.Unlock()
	accounts := make([]account, len(quotas))
	for index, quota := range quotas {
		accounts[index].Quota = quota
		if kept := slices.IndexFunc(e.accounts, func(old account) bool { return old.hasPrefixOf(quota) }); kept >= 0 {
			accounts[index] = e.accounts[kept]
		}
	}
	if e.counter != nil {
		e.counter.Stop()
	}
	if counter != nil {
		counter.SelectShards(e.isOwned)
	}
	e.accounts, e.counter, e.digest = accounts, counter, register.HashNameString(strings.Join(prefixes, "\x00"))
	e.applySnapshot(e.snapshot) // The limits may have changed meanwhile.
	e.publishReached()
	e.check()
}
