package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// maxPendingCallCount and maxCallLength bound the concurrency of one client, and so the cost of the check.
	maxPendingCallCount = 2
	maxCallLength       = 4

	operationCountName = "operation: all but Scan"

	scanProbability         = 0.03
	cancellationProbability = 0.02
)

var allKinds = []coordinator.Kind{
	coordinator.KindGet, coordinator.KindExists, coordinator.KindLookup,
	coordinator.KindPut, coordinator.KindDelete, coordinator.KindCreate,
}

// kindMixes list each kind as often as its weight.
var kindMixes = [][]coordinator.Kind{
	{coordinator.KindGet, coordinator.KindPut},
	{coordinator.KindGet, coordinator.KindGet, coordinator.KindGet, coordinator.KindPut, coordinator.KindLookup},
	{coordinator.KindGet, coordinator.KindGet, coordinator.KindPut, coordinator.KindDelete, coordinator.KindCreate},
	append([]coordinator.Kind{coordinator.KindGet, coordinator.KindPut}, allKinds...),
	{coordinator.KindGet, coordinator.KindPutAt},
	append([]coordinator.Kind{coordinator.KindGet, coordinator.KindPutAt, coordinator.KindPutAt}, allKinds...),
	{coordinator.KindGet, coordinator.KindGet, coordinator.KindPutAt, coordinator.KindDeleteAt, coordinator.KindCreate},
	append([]coordinator.Kind{coordinator.KindGet, coordinator.KindPutAt, coordinator.KindDeleteAt}, allKinds...),
}

// workload is the distribution of the operations of one run.
type workload struct {
	prefix string
	names  []string
	kinds  []coordinator.Kind
	// largeValueProbability is the share of the Puts that use the bulk queue.
	largeValueProbability float64
	// expiryProbability is the share of the Puts and PutAts that have a deadline.
	expiryProbability float64
}

func (r *run) drawNames(prefix string) {
	r.workload.prefix, r.workload.names = prefix, nil
	for range drawElement(r.Scheduler, 4, 8, 24) {
		name := fmt.Sprint(prefix, r.Random.Uint32())
		if r.config.usesHashTags {
			name += drawElement(r.Scheduler, "{lagos}", "{lagos}", "{accra}", "{kano}", "{}", "")
		}
		r.workload.names = append(r.workload.names, name)
	}
}

func (r *run) startRandomClient() *client {
	return r.startClient(r.DrawDuration(20*(r.config.networkLatency+r.config.diskLatency), coordinator.DefaultTimeout))
}

func (c *client) canStartCall() bool { return c.isReady() && c.pendingCallCount < maxPendingCallCount }

// awaitClient waits until a client can start a call. A timeout fails the simulation, unless no client can ever connect.
func (r *run) awaitClient() bool {
	isReady := r.RunUntil(livenessTimeout, func() bool {
		return slices.ContainsFunc(r.clients, (*client).canStartCall)
	})
	if !isReady && !r.isDirectoryLost() {
		r.failWithTimeout("a client to connect or a pending call to end")
	}
	return isReady && r.Err() == nil
}

// isDirectoryLost reports whether every node is uninitialized and no client has connected, so that no call is pending.
func (r *run) isDirectoryLost() bool {
	return !slices.ContainsFunc(r.clients, func(c *client) bool { return c.coordinator != nil }) &&
		!slices.ContainsFunc(r.machines, func(m *machine) bool {
			return !m.isDecommissioned && m.getState() != wire.StateUninitialized
		})
}

// startRandomCall starts a call or a scan. awaitClient must have returned true.
func (r *run) startRandomCall() {
	caller := drawElement(r.Scheduler, r.clients...)
	for !caller.canStartCall() {
		caller = drawElement(r.Scheduler, r.clients...)
	}
	if r.DrawBool(scanProbability) {
		r.counts["operation: Scan"]++
		request := coordinator.ScanRequest{OmitValues: r.DrawBool(0.3), MinEntryCount: drawElement(r.Scheduler, 1, 100)}
		caller.startScan(request, func(error) {})
		return
	}
	operations := make([]*operation, 1+r.Random.IntN(maxCallLength))
	for index := range operations {
		operations[index] = r.drawOperation()
	}
	call := caller.submit(operations...)
	if r.DrawBool(cancellationProbability) {
		r.counts["fault: canceled call"]++
		r.Schedule(r.DrawJitter(3*r.config.networkLatency), func() {
			caller.Dispatch(func() { caller.coordinator.Cancel(call) })
		})
	}
}

func (r *run) drawOperation() *operation {
	drawn := &operation{
		kind: drawElement(r.Scheduler, r.workload.kinds...), name: drawElement(r.Scheduler, r.workload.names...),
	}
	r.counts[operationCountName]++
	r.counts["operation: "+kindNames[drawn.kind]]++
	if drawn.kind == coordinator.KindDeleteAt {
		return r.drawAttempt(drawn)
	}
	if !drawn.hasInputValue() {
		return drawn
	}
	drawn.paddingBytes, drawn.expiry = drawElement(r.Scheduler, 0, 0, 100, 1500), r.drawExpiry()
	if r.DrawBool(r.workload.largeValueProbability) {
		r.counts["operation: Put of a large value"]++
		drawn.paddingBytes += wire.MaxInlineValueBytes
	}
	if drawn.kind == coordinator.KindPutAt {
		return r.drawAttempt(drawn)
	}
	return drawn
}

// drawAttempt gives a new PutAt or DeleteAt its timestamp, or replaces it with another attempt of an earlier one.
func (r *run) drawAttempt(drawn *operation) *operation {
	earlier := slices.DeleteFunc(slices.Clone(r.recorder.operations), func(other *operation) bool {
		return !other.kind.IsTimestamped() || other.name != drawn.name
	})
	switch {
	case len(earlier) > 0 && r.DrawBool(0.3):
		repeated := drawElement(r.Scheduler, earlier[len(earlier)-1], drawElement(r.Scheduler, earlier...))
		r.counts["operation: repeated "+kindNames[repeated.kind]]++
		return repeated.repeat()
	case len(earlier) > 0 && r.DrawBool(0.1):
		r.counts["operation: "+kindNames[drawn.kind]+" with the timestamp of another"]++
		drawn.timestamp = earlier[len(earlier)-1].timestamp
	case r.DrawBool(0.1):
		drawn.timestamp = r.getTimestamp(drawElement(r.Scheduler, r.clients...).ClockOffset)
	default: // The report is current, was delayed on its way, or comes from a fast clock.
		offset := r.DrawDuration(time.Microsecond, time.Second)
		drawn.timestamp = r.getTimestamp(drawElement(r.Scheduler, 0, 0, -offset, -offset, offset))
	}
	return drawn
}
