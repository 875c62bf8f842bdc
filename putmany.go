package quoreg

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// putWindowBytes bounds the values that one PutMany has in flight, so that it cannot fill the queue by itself.
	putWindowBytes = 4 << 20
	// postponedIndex marks a name whose remaining entries belong to a later request.
	postponedIndex = -1
)

var errEntryNotSent = fmt.Errorf("%w: PutMany timed out or was canceled before the entry was sent", ErrUnavailable)

// putPlan divides the entries of a PutMany into consecutive requests, each of which has one operation per name.
type putPlan struct {
	// pending holds the indexes of the entries that no request has covered yet, in ascending order.
	pending []int
	// covered lists the entries of the current request.
	covered          []coveredEntry
	operationIndexes map[string]int
}

type coveredEntry struct{ entryIndex, operationIndex int }

var putPlanPool = sync.Pool{New: func() any { return &putPlan{operationIndexes: make(map[string]int)} }}

// PutMany writes entries concurrently and returns their errors in order. It is not a transaction. Entries with the
// same name take effect in order. Those that have a Timestamp need one round each, and all rounds share one timeout.
func (c *Client) PutMany(ctx context.Context, entries []Entry) []error {
	if err := c.checkNameCount(len(entries)); err != nil {
		return slices.Repeat([]error{err}, len(entries))
	}
	failures, deadline := make([]error, len(entries)), platform.System{}.Now()+c.timeout
	plan, _ := putPlanPool.Get().(*putPlan)
	defer putPlanPool.Put(plan)
	for index := range entries {
		failures[index] = register.ValidateValueLength(len(entries[index].Value))
		if failures[index] == nil {
			plan.pending = append(plan.pending, index)
		}
	}
	for len(plan.pending) > 0 {
		request := plan.buildRequest(entries)
		request.Deadline = deadline
		c.run(ctx, request)
		for _, covered := range plan.covered {
			failures[covered.entryIndex] = request.Operations[covered.operationIndex].Err
		}
		if len(plan.pending) > 0 && (ctx.Err() != nil || platform.System{}.Now() >= request.Deadline) {
			plan.failPendingEntries(failures, attachContextError(ctx, errEntryNotSent))
		}
		request.release()
	}
	return failures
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
func (p *putPlan) buildRequest(entries []Entry) *request {
	request, postponed, valueBytes := acquireRequest(), p.pending[:0], 0
	defer clear(p.operationIndexes)
	p.covered = p.covered[:0]
	for position, entryIndex := range p.pending {
		if valueBytes >= putWindowBytes {
			postponed = append(postponed, p.pending[position:]...)
			break
		}
		entry := &entries[entryIndex]
		index, isRepeated := p.operationIndexes[entry.Name]
		switch {
		case !isRepeated:
			index = len(request.Operations)
			p.operationIndexes[entry.Name] = index
			if operation := request.add(coordinator.KindPut, entry.Name, entry.Value); !entry.Timestamp.IsZero() {
				operation.Kind, operation.Timestamp = coordinator.KindPutAt, convertTimestamp(entry.Timestamp)
			}
		case index != postponedIndex && entry.Timestamp.IsZero() &&
			request.Operations[index].Kind == coordinator.KindPut:
			request.Operations[index].Value = entry.Value
		default:
			p.operationIndexes[entry.Name], postponed = postponedIndex, append(postponed, entryIndex)
			continue
		}
		p.covered = append(p.covered, coveredEntry{entryIndex, index})
		valueBytes += len(entry.Value)
	}
	p.pending = postponed
	return request
}
