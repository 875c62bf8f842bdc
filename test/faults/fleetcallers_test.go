package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/history"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

const (
	// namesPerBurst makes it likely that a burst needs all groups, and therefore uses the relays.
	namesPerBurst = 32
	burstInterval = 20 * time.Millisecond
	// minTombstoneAge is the lowest --min-age.
	minTombstoneAge = 10 * time.Second
	// tombstoneLifetime exceeds minTombstoneAge by two cycles.
	tombstoneLifetime = 20 * time.Second
)

var errorsByCode = map[string]error{
	"UNAVAILABLE": quoreg.ErrUnavailable, "OVERLOADED": quoreg.ErrOverloaded, "EXPIRED": quoreg.ErrExpired,
	"UNKNOWNOUTCOME": quoreg.ErrUnknownOutcome,
}

func (w *workload) runAsyncBurst(client *quoreg.Client) {
	var calls sync.WaitGroup
	calls.Add(namesPerBurst)
	for _, index := range rand.Perm(len(w.names))[:namesPerBurst] {
		name, call := w.names[index], w.beginCall(w.t.Context())
		if rand.N(4) > 0 {
			client.GetAsync(name, func(value []byte, err error) {
				call.recordGet(name, slices.Clone(value), err)
				calls.Done()
			})
			continue
		}
		valueID := w.lastValueID.Add(1)
		value := encodeValue(name, valueID)
		client.PutAsync(name, value, func(err error) {
			call.record(history.KindPut, name, valueID, err)
			calls.Done()
		})
		clear(value)
	}
	calls.Wait()
	time.Sleep(burstInterval)
}

// runTimestampedDeletion deletes a name, and then sends a PutAt and a second DeleteAt with the same timestamp.
func (w *workload) runTimestampedDeletion(client *quoreg.Client) {
	name, timestamp := w.names[rand.N(1+rand.N(len(w.names)))], time.Now().Add(-rand.N(burstInterval))
	for _, kind := range []history.Kind{history.KindDeleteAt, history.KindPutAt, history.KindDeleteAt} {
		w.runTimestampedWrite(client, kind, name, timestamp)
		w.runGet(w.t.Context(), client, name)
	}
	time.Sleep(burstInterval)
}

// runTimestampedWrite sends a PutAt or DeleteAt, which may expire only once timestamp is older than minTombstoneAge.
func (w *workload) runTimestampedWrite(client *quoreg.Client, kind history.Kind, name string, timestamp time.Time) {
	var valueID uint64
	var err error
	call := w.beginCall(w.t.Context())
	call.timestamp = uint64(timestamp.UnixMicro())
	if kind == history.KindPutAt {
		valueID = call.timestamp
		err = client.PutAt(call.ctx, name, timestamp, encodeValue(name, valueID))
	} else {
		err = client.DeleteAt(call.ctx, name, timestamp)
	}
	isExpired := errors.Is(err, quoreg.ErrExpired) || errors.Is(err, quoreg.ErrUnknownOutcome) // R26
	if isExpired && time.Since(timestamp) > minTombstoneAge && time.Since(call.startTime) < progressTimeout {
		w.history.Record(call.buildOperation(kind, name, valueID, err))
	} else {
		call.record(kind, name, valueID, err)
	}
}

// startChurn writes new names and deletes most of them. After tombstoneLifetime, it repeats the timestamped writes of
// each, and then reads and creates it. listNames may be called once the callers have stopped.
func (w *workload) startChurn(client *quoreg.Client, deletionKind history.Kind) (listNames func() []string) {
	var writeTimes []time.Time
	var revisitedCount int
	ctx, prefix := w.t.Context(), fmt.Sprintf("churn-%d/", len(w.stepCounts))
	getName := func(index int) string { return fmt.Sprint(prefix, index, w.formatHashTag(index)) }
	sendTimestampedWrites := func(index int) {
		w.runTimestampedWrite(client, history.KindPutAt, getName(index), writeTimes[index])
		if index%4 != 0 && deletionKind == history.KindDeleteAt {
			w.runGet(ctx, client, getName(index))
			w.runTimestampedWrite(client, deletionKind, getName(index), writeTimes[index])
		}
	}
	w.startCaller(func() {
		index := len(writeTimes)
		writeTimes = append(writeTimes, time.Now())
		sendTimestampedWrites(index)
		if index%4 != 0 && deletionKind == history.KindDelete {
			w.runDelete(ctx, client, getName(index))
		}
		if time.Since(writeTimes[revisitedCount]) > tombstoneLifetime {
			sendTimestampedWrites(revisitedCount)
			w.runGet(ctx, client, getName(revisitedCount))
			w.runCreate(ctx, client, getName(revisitedCount))
			revisitedCount++
		}
		time.Sleep(burstInterval)
	})
	return func() (names []string) {
		for index := range writeTimes {
			names = append(names, getName(index))
		}
		return names
	}
}

// gatewayCaller sends commands without resending them. Unlike a Go caller, it may see errors at any time.
type gatewayCaller struct {
	*workload
	connection *redis.Client
	onError    func(error)
	// lastKind is the highest kind that the gateway supports.
	lastKind history.Kind
}

func (w *workload) startGatewayCallers(gateway *localcluster.Server, onError func(error)) {
	g := gatewayCaller{workload: w, onError: onError, connection: redis.NewClient(&redis.Options{
		Addr: gateway.Address, TLSConfig: w.cluster.GatewayTLS, MaxRetries: -1, ReadTimeout: progressTimeout,
	})}
	g.lastKind = history.KindDeleteAt
	if gateway.Arguments[0] == *releasedBinary {
		g.lastKind = history.KindPutAt
	}
	w.t.Cleanup(func() { g.connection.Close() })
	for range callersPerClient {
		w.startCaller(g.runPipeline)
	}
	w.startCaller(g.runScan)
}

// getScanCount returns the step count of the caller that was started last, which is a scanner.
func (w *workload) getScanCount() *atomic.Int64 { return w.stepCounts[len(w.stepCounts)-1] }

// runPipeline repeats names, so that commands share operations (R7).
func (g gatewayCaller) runPipeline() {
	defer time.Sleep(burstInterval)
	if g.connection.Ping(g.t.Context()).Err() != nil {
		return // Writes to a stopped gateway would only add unknown outcomes, which weaken the check.
	}
	pipeline, call, name := g.connection.Pipeline(), g.beginCall(g.t.Context()), g.names[0]
	var recorders []func()
	for range namesPerBurst {
		if rand.N(3) > 0 {
			name = g.names[rand.N(len(g.names))]
		}
		recorders = append(recorders, g.queueCommand(pipeline, call, name))
	}
	_, _ = pipeline.Exec(g.t.Context()) // Each command holds its own error.
	for _, recordReply := range recorders {
		recordReply()
	}
}

func (g gatewayCaller) queueCommand(pipeline redis.Pipeliner, call recordedCall, name string) (recordReply func()) {
	var command *redis.Cmd
	var valueID uint64
	kind := history.KindGet
	if rand.N(2) == 0 {
		kind = rand.N(g.lastKind + 1)
	}
	switch kind {
	case history.KindGet:
		command = pipeline.Do(call.ctx, "GET", name)
	case history.KindExists:
		command = pipeline.Do(call.ctx, "EXISTS", name)
	case history.KindDelete:
		command = pipeline.Do(call.ctx, "DEL", name)
	case history.KindCreate:
		command = pipeline.Do(call.ctx, "QUOREG.CREATE", name)
	case history.KindPut:
		valueID = g.lastValueID.Add(1)
		command = pipeline.Do(call.ctx, "SET", name, encodeValue(name, valueID))
	case history.KindPutAt:
		valueID, call.timestamp = g.lastValueID.Add(1), uint64(time.Now().Add(-rand.N(burstInterval)).UnixMicro())
		command = pipeline.Do(call.ctx, "QUOREG.SETAT", name, call.timestamp, encodeValue(name, valueID))
	case history.KindDeleteAt:
		call.timestamp = uint64(time.Now().Add(-rand.N(burstInterval)).UnixMicro())
		command = pipeline.Do(call.ctx, "QUOREG.DELAT", name, call.timestamp)
	}
	return func() {
		value, isString := command.Val().(string)
		if kind == history.KindGet {
			valueID = g.decodeValue(name, []byte(value))
		}
		operation := call.buildOperation(kind, name, valueID, g.convertError(command.Err()))
		operation.IsSuperseded = call.timestamp != 0 && command.Val() == int64(0)
		operation.Found = command.Val() == int64(1) || (kind == history.KindGet && isString)
		operation.IsFoundUnreported = kind == history.KindCreate
		g.history.Record(operation)
	}
}

// convertError returns the error of the Go client that has the same meaning as err.
func (g gatewayCaller) convertError(err error) error {
	if err == nil || errors.Is(err, redis.Nil) {
		return nil
	}
	g.onError(err)
	if _, isReply := errors.AsType[redis.Error](err); !isReply {
		return quoreg.ErrUnknownOutcome
	}
	code, _, _ := strings.Cut(err.Error(), " ")
	if errorsByCode[code] == nil {
		g.t.Errorf("reply = %v, expected a documented error code", err)
		return err
	}
	return errorsByCode[code]
}

func (g gatewayCaller) runScan() {
	defer time.Sleep(10 * scanInterval)
	call, counts := g.beginCall(g.t.Context()), map[string]int{}
	names := g.connection.Scan(call.ctx, 0, g.prefix+"*", namesPerBurst).Iterator()
	for name := range names.Vals(call.ctx) {
		counts[name]++
		if counts[name] > 1 || !slices.Contains(g.names, name) {
			g.t.Errorf("SCAN returned %q, which is repeated or unknown", name)
		}
	}
	if g.convertError(names.Err()) != nil {
		return
	}
	for _, name := range g.names {
		operation := call.buildOperation(history.KindExists, name, 0, nil)
		operation.Found = counts[name] > 0
		g.history.Record(operation)
	}
}
