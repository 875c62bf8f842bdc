package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

const reconnectDelay = 100 * time.Millisecond

// client is a process with one coordinator. It records each of its operations.
type client struct {
	*network.Host
	cluster *cluster
	id      int
	// coordinator is nil until the client has connected.
	coordinator *coordinator.Coordinator
	timeout     time.Duration
	// lowestClockOffset is the lowest offset to which a fault has set the clock.
	lowestClockOffset time.Duration
	// pendingCallCount counts the calls and scans that have not ended.
	pendingCallCount int
}

// startClient starts a client whose calls end after timeout. It connects in the background.
func (c *cluster) startClient(timeout time.Duration) *client {
	started := &client{Host: c.newHost(platform.RoleClient), cluster: c, timeout: timeout}
	started.id = c.processCount
	config := coordinator.Config{
		Runtime: started, Network: started, Seeds: c.seeds, Timeout: timeout, Zone: c.config.clientZone,
		MinLoopCount:            drawElement(c.Scheduler, 1, 1, 3),
		BatchInterval:           c.config.batchInterval,
		Pacing:                  drawPacing(c.Scheduler),
		MinRelayedGroupCount:    min(len(c.relays), 1), // The few groups of a run use its relays, if it has any.
		MinNarrowOperationCount: c.config.minNarrowOperationCount,
	}
	started.Go(func() {
		for {
			var err error
			started.coordinator, err = coordinator.Connect(context.Background(), config)
			if err == nil {
				return
			}
			platform.Sleep(started, reconnectDelay)
		}
	})
	return started
}

func (c *client) isReady() bool { return c.coordinator != nil && !c.IsPaused() && !c.IsTerminated() }

func (c *client) isIdle() bool { return c.pendingCallCount == 0 }

// submit starts operations as one call.
func (c *client) submit(operations ...*operation) *coordinator.Call {
	log := &c.cluster.recorder
	call := &coordinator.Call{Deadline: c.Now() + c.timeout, Operations: make([]coordinator.Operation, len(operations))}
	for index, started := range operations {
		log.recordStart(started, c.id, log.advanceClock())
		c.cluster.tracef("%s: start %v", c.Address, started)
		call.Operations[index] = coordinator.Operation{
			Kind: started.kind, Name: started.name, Value: started.encodeValue(), Timestamp: started.timestamp,
			Expiry: started.expiry,
		}
		started.trueStartTime = c.cluster.getTimestamp(0)
	}
	startTime, startClock := c.Now(), c.cluster.getTimestamp(c.ClockOffset)
	call.Done = func() {
		if c.IsTerminated() {
			return
		}
		c.pendingCallCount--
		nodeOffsets := c.cluster.sampleNodeClocks()
		lowestOffset := min(nodeOffsets.lowest, c.lowestClockOffset) - (c.Now() - startTime)
		for index, ended := range operations {
			ended.minClock = min(startClock, c.cluster.getTimestamp(lowestOffset))
			ended.maxClock = max(startClock, c.cluster.getTimestamp(nodeOffsets.highest))
			c.recordResult(ended, &call.Operations[index])
			if c.cluster.Err() == nil {
				c.cluster.Fail(c.cluster.checkDeadline(ended, call.Operations[index].Deadline()))
			}
			clear(call.Operations[index].Value) // The caller may reuse its buffers.
		}
	}
	c.pendingCallCount++
	c.coordinator.Submit(call)
	return call
}

func (c *client) recordResult(ended *operation, result *coordinator.Operation) {
	ended.trueEndTime = c.cluster.getTimestamp(0)
	c.cluster.Fail(c.cluster.recorder.recordEnd(ended, result))
	c.cluster.tracef("%s: end %v", c.Address, ended)
}

// startScan reads every page, and then calls done with the first error.
func (c *client) startScan(request coordinator.ScanRequest, done func(error)) {
	c.pendingCallCount++
	c.Go(func() {
		var err error
		for isFirst := true; err == nil && (isFirst || request.Cursor != 0); isFirst = false {
			request.Cursor, err = c.scanPage(request)
		}
		c.pendingCallCount--
		done(err)
	})
}

// scanPage records a page as one read of each name in its range of hashes, listed or not.
func (c *client) scanPage(request coordinator.ScanRequest) (nextCursor uint64, err error) {
	log := &c.cluster.recorder
	startTime := log.advanceClock()
	page, err := c.coordinator.ScanPage(context.Background(), request)
	if err != nil {
		if !errors.Is(err, register.ErrUnavailable) {
			c.cluster.Fail(fmt.Errorf("%w: scan returned an undocumented error: %w", errWrongAnswer, err))
		}
		return 0, err
	}
	for _, name := range log.names {
		hash := c.coordinator.Hasher().HashNameString(name)
		if hash < request.Cursor || hash > page.NextCursor-1 || !strings.HasPrefix(name, request.Prefix) {
			continue
		}
		read, result := &operation{kind: coordinator.KindGet, name: name, isScan: true}, coordinator.Operation{}
		if request.OmitValues {
			read.kind = coordinator.KindExists
		}
		index := slices.IndexFunc(page.Entries, func(entry transfer.Entry) bool {
			return string(entry.Record.Name()) == name
		})
		var deadline uint64
		if index >= 0 {
			record := page.Entries[index].Record
			result.Found, result.Value, deadline = true, record.Value(), record.Deadline()
			page.Entries = slices.Delete(page.Entries, index, index+1)
		}
		log.recordStart(read, c.id, startTime)
		c.recordResult(read, &result)
		if c.cluster.Err() == nil {
			c.cluster.Fail(c.cluster.checkDeadline(read, deadline))
		}
	}
	for _, entry := range page.Entries {
		c.cluster.Fail(fmt.Errorf("%w: scan listed %q twice or outside the range of its page",
			errWrongAnswer, entry.Record.Name()))
	}
	return page.NextCursor, nil
}
