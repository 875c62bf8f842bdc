package quoreg

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

// One PutMany has at most putWindowBytes of values in flight for a group, and movingWindowBytes for the shards that
// move from one group to another, so that it cannot fill a queue by itself.
const (
	putWindowBytes    = 4 << 20
	movingWindowBytes = 256 << 10
)

var errEntryNotSent = fmt.Errorf("%w: PutMany timed out or was canceled before the entry was sent", ErrUnavailable)

// putPlan divides the entries of a PutMany into consecutive requests, each of which has one operation per name.
type putPlan struct {
	// pending holds the indexes of the entries that no request has covered yet, in ascending order.
	pending []int
	// covered lists the entries of the current request.
	covered []coveredEntry
	// names is an open-addressing table of the names of the current request. A Go map took four times as long.
	names []plannedName
	seed  maphash.Seed
}

type plannedName struct {
	hash           uint32
	operationIndex uint16
	isUsed         bool
	// isPostponed reports that the remaining entries of the name belong to a later request.
	isPostponed bool
}

type coveredEntry struct{ entryIndex, operationIndex int }

var putPlanPool = sync.Pool{New: func() any { return &putPlan{seed: maphash.MakeSeed()} }}

// PutMany writes entries concurrently, each as PutEntry does, and returns their errors in order. It is not a
// transaction. Entries with the same name take effect in order. Those that have a Timestamp need one round each, and
// all rounds share one timeout.
func (c *Client) PutMany(ctx context.Context, entries []Entry) []error {
	if err := c.checkNameCount(len(entries)); err != nil {
		return slices.Repeat([]error{err}, len(entries))
	}
	failures, deadline := make([]error, len(entries)), platform.System{}.Now()+c.timeout
	plan, _ := putPlanPool.Get().(*putPlan)
	defer putPlanPool.Put(plan)
	for index := range entries {
		failures[index] = entries[index].validate()
		if failures[index] == nil {
			plan.pending = append(plan.pending, index)
		}
	}
	call := putCall{client: c, entries: entries, failures: failures, deadline: deadline}
	request := plan.buildRequest(entries, putWindowBytes)
	if len(plan.pending) == 0 && !plan.hasShorterEntry(entries, request) {
		call.runRequest(ctx, plan, request)
		return failures
	}
	request.release()
	plan.pending = plan.pending[:0]
	call.runPerGroup(ctx)
	return failures
}

// putCall holds the arguments and the results of one PutMany.
type putCall struct {
	client   *Client
	entries  []Entry
	failures []error
	deadline time.Duration
}

// runPerGroup writes the valid entries with one concurrent plan per group, so that no request waits for another group.
func (c putCall) runPerGroup(ctx context.Context) {
	// The two groups differ for a shard that is moving.
	type groupPair struct{ owner, target directory.GroupID }
	current, plans := c.client.coordinator.Cluster().Directory(), make(map[groupPair]*putPlan)
	for index, entry := range c.entries {
		groups := current.GetPlacement(current.GetShard(current.Manifest.Hasher.HashNameString(entry.Name))).Groups
		key := groupPair{groups[0], groups[len(groups)-1]}
		if plans[key] == nil {
			plans[key], _ = putPlanPool.Get().(*putPlan)
		}
		if c.failures[index] == nil {
			plans[key].pending = append(plans[key].pending, index)
		}
	}
	var tasks sync.WaitGroup
	for key, plan := range plans {
		windowBytes := putWindowBytes
		if key.owner != key.target {
			windowBytes = movingWindowBytes
		}
		tasks.Go(func() {
			c.runPlan(ctx, plan, windowBytes)
			putPlanPool.Put(plan)
		})
	}
	tasks.Wait()
}

func (c putCall) runPlan(ctx context.Context, plan *putPlan, windowBytes int) {
	for len(plan.pending) > 0 {
		c.runRequest(ctx, plan, plan.buildRequest(c.entries, windowBytes))
	}
}

// runRequest runs and releases the current request of plan.
func (c putCall) runRequest(ctx context.Context, plan *putPlan, request *request) {
	defer request.release()
	request.Deadline = c.deadline
	c.client.run(ctx, request)
	for _, covered := range plan.covered {
		c.failures[covered.entryIndex] = request.Operations[covered.operationIndex].Err
	}
	if repeated := plan.selectRepeatedEntries(c.entries, request); len(repeated) > 0 {
		c.runPlan(ctx, &putPlan{pending: repeated, seed: plan.seed}, putWindowBytes)
	}
	if len(plan.pending) > 0 && (ctx.Err() != nil || platform.System{}.Now() >= request.Deadline) {
		plan.failPendingEntries(c.failures, attachContextError(ctx, errEntryNotSent))
	}
}

// hasShorterEntry reports whether a refusal of the current request could leave entries for selectRepeatedEntries.
func (p *putPlan) hasShorterEntry(entries []Entry, current *request) bool {
	return len(p.covered) > len(current.Operations) && slices.ContainsFunc(p.covered, func(covered coveredEntry) bool {
		operation := &current.Operations[covered.operationIndex]
		return entries[covered.entryIndex].getContentBytes() < operation.Expiry.GetContentBytes(operation.Value)
	})
}

// selectRepeatedEntries returns the entries that a full group may accept although it has refused the longer one that
// they were combined with. For each name they end at its last shortest entry, so that one repetition suffices: the
// others are at least as long if it is refused, and the later ones keep their refusal if it is stored.
func (p *putPlan) selectRepeatedEntries(entries []Entry, ended *request) (repeated []int) {
	getLength := func(entryIndex int) int { return entries[entryIndex].getContentBytes() }
	shortestByOperation := make(map[int]int)
	for _, covered := range p.covered {
		operation := &ended.Operations[covered.operationIndex]
		if !errors.Is(operation.Err, ErrNoSpace) ||
			getLength(covered.entryIndex) >= operation.Expiry.GetContentBytes(operation.Value) {
			continue
		}
		shortest, exists := shortestByOperation[covered.operationIndex]
		if !exists || getLength(covered.entryIndex) <= getLength(shortest) {
			shortestByOperation[covered.operationIndex] = covered.entryIndex
		}
	}
	for _, covered := range p.covered {
		if shortest, exists := shortestByOperation[covered.operationIndex]; exists && covered.entryIndex <= shortest {
			repeated = append(repeated, covered.entryIndex)
		}
	}
	return repeated
}

// failPendingEntries makes err the element of failures for each entry that no request has covered.
func (p *putPlan) failPendingEntries(failures []error, err error) {
	for _, entryIndex := range p.pending {
		failures[entryIndex] = err
	}
	p.pending = p.pending[:0]
}

// buildRequest covers the first pending entries of each name. A Put takes effect immediately before the next Put of
// its name, so only the later one is sent. The result of a PutAt depends on the state, so it is never combined (R7).
func (p *putPlan) buildRequest(entries []Entry, windowBytes int) *request {
	request, postponed, valueBytes := acquireRequest(len(p.pending)), p.pending[:0], 0
	p.names = append(p.names[:0], make([]plannedName, 2<<bits.Len(uint(len(p.pending))))...)
	p.covered = p.covered[:0]
	for position, entryIndex := range p.pending {
		if valueBytes >= windowBytes {
			postponed = append(postponed, p.pending[position:]...)
			break
		}
		entry := &entries[entryIndex]
		planned := p.findName(entry.Name, request)
		switch {
		case !planned.isUsed:
			planned.isUsed, planned.operationIndex = true, uint16(len(request.Operations))
			request.addEntry(entry)
		case !planned.isPostponed && entry.Timestamp.IsZero() &&
			request.Operations[planned.operationIndex].Kind == coordinator.KindPut:
			combined := &request.Operations[planned.operationIndex]
			combined.Value, combined.Expiry = entry.Value, entry.getExpiry()
		default:
			planned.isPostponed, postponed = true, append(postponed, entryIndex)
			continue
		}
		p.covered = append(p.covered, coveredEntry{entryIndex, int(planned.operationIndex)})
		valueBytes += len(entry.Value)
	}
	p.pending = postponed
	return request
}

// findName returns the element of p.names for name, which is unused if planned has no operation on name.
func (p *putPlan) findName(name string, planned *request) *plannedName {
	hash := uint32(maphash.String(p.seed, name))
	for position := hash; ; position++ {
		probed := &p.names[position&uint32(len(p.names)-1)]
		if !probed.isUsed || (probed.hash == hash && planned.Operations[probed.operationIndex].Name == name) {
			probed.hash = hash
			return probed
		}
	}
}
