package bulk

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// LoadOptions are the parameters of Load.
type LoadOptions struct {
	// Overwrite writes with Put. Without it, a record is stored only if its name was never written or deleted (R5).
	Overwrite bool
	// AllowReclaimed also stores in shards that have been swept, where Load otherwise fails with ErrReclaimed.
	AllowReclaimed bool
	// OnConflict, if set, receives each name that holds another value or a tombstone, and is therefore left alone.
	// That includes the name of a tombstone of the source that holds a value, and a name below its timestamp.
	// It excludes the name of a value whose deadline has passed.
	OnConflict func(name string)

	// deletesNames qualifies Overwrite.
	deletesNames bool
}

// LoadResult counts the records that Load has finished, apart from tombstones.
type LoadResult struct {
	// StoredCount includes the names that already held the same value, and the values that have expired.
	StoredCount   int64
	ConflictCount int64
}

// Load writes the records of source to destination. Records with the same name take effect in the order of source.
// It takes small steps while the cluster has clients, and slows down further while their stores are delayed. Unless
// destination has Config.IsBackground, its own stores count as those of a client.
func Load(
	ctx context.Context, destination *coordinator.Coordinator, source Source, options LoadOptions,
	onProgress func(float64),
) (LoadResult, error) {
	l := newLoader(destination, options)
	if options.Overwrite {
		source = source.OmitTombstones()
	}
	err := source(ctx, func(record Record) error { return l.addRecord(ctx, record) }, onProgress)
	if err == nil {
		err = l.submitBatch(0)
	}
	if err != nil {
		return l.result, fmt.Errorf("stopped after %d records: %w", l.result.StoredCount+l.result.ConflictCount, err)
	}
	return l.result, nil
}

// Delete deletes the names of source at the pace of Load, and returns their number.
func Delete(
	ctx context.Context, cluster *coordinator.Coordinator, source Source, onProgress func(float64),
) (nameCount int64, err error) {
	result, err := Load(ctx, cluster, source, LoadOptions{Overwrite: true, deletesNames: true}, onProgress)
	return result.StoredCount, err
}

// loadBatch is one call with the memory of its values.
type loadBatch struct {
	call   coordinator.Call
	values []byte
	bytes  int
	done   chan struct{}
}

func newLoadBatch() *loadBatch {
	batch := &loadBatch{done: make(chan struct{}, 1)}
	batch.call.Done = func() { batch.done <- struct{}{} }
	return batch
}

type loader struct {
	LoadOptions
	destination *coordinator.Coordinator
	filling     *loadBatch
	// submitted lists the batches in flight, oldest first.
	submitted []*loadBatch
	// pendingHashes holds the name hashes of filling and submitted, whose operations are concurrent.
	pendingHashes map[uint64]bool
	result        LoadResult
	window        pacing.BackgroundWindow
	// hasClients is the last result of detectClients, which is valid until nextDetectionTime.
	hasClients        bool
	nextDetectionTime time.Time
	// groupBytes is the size of filling by owner. It is empty unless hasClients is set.
	groupBytes map[directory.GroupID]int
	// clock is nil until the first record with a timestamp or a deadline.
	clock *clusterClock
}

func newLoader(destination *coordinator.Coordinator, options LoadOptions) *loader {
	return &loader{
		LoadOptions: options, destination: destination, pendingHashes: make(map[uint64]bool), filling: newLoadBatch(),
		groupBytes: make(map[directory.GroupID]int),
	}
}

func (l *loader) addRecord(ctx context.Context, record Record) error {
	name, value := record.Name, record.Value
	hash := l.destination.Hasher().HashName(name)
	if l.pendingHashes[hash] {
		if err := l.submitBatch(0); err != nil {
			return err
		}
	}
	if err := l.prepareClock(ctx, record, hash); err != nil {
		return err
	}
	batch := l.filling
	batch.values = append(batch.values, value...)
	batch.bytes += len(name) + len(value)
	operation := l.newRestore(string(name), slices.Clip(batch.values[len(batch.values)-len(value):]),
		abd.ExpireAt(record.Deadline))
	switch {
	case l.deletesNames:
		operation.Kind = coordinator.KindDelete
	case l.Overwrite:
		operation.Kind = coordinator.KindPut
	case record.IsTombstone || record.Timestamp != 0:
		operation.Kind, operation.Timestamp, operation.IsRestored = coordinator.KindPutAt, record.Timestamp, true
		if record.IsTombstone {
			operation.Kind = coordinator.KindDeleteAt
		}
		var err error
		if operation, err = l.prepareTimestampedWrite(ctx, operation); err != nil {
			return err
		}
	}
	batch.call.Operations = append(batch.call.Operations, operation)
	l.pendingHashes[hash] = true
	isGroupFull := l.hasClients && l.addGroupBytes(hash, len(name)+len(value)) >= maxSharedGroupBytes
	if !isGroupFull && batch.bytes < l.window.ScaleLimit(maxBatchBytes) &&
		len(batch.call.Operations) < l.window.ScaleLimit(maxBatchRecordCount) {
		return nil
	}
	return l.finishStep(ctx, hash)
}

// prepareClock sets clock if record is the first that needs it.
func (l *loader) prepareClock(ctx context.Context, record Record, hash uint64) (err error) {
	if l.clock != nil || l.Overwrite || (record.Timestamp == 0 && record.Deadline == 0 && !record.IsTombstone) {
		return nil
	}
	// Unlike the reading of the clocks, this waits for a quorum for the whole timeout of the load.
	if err := l.yieldToClients(ctx, hash); err != nil {
		return err
	}
	l.clock, err = fetchClusterClock(ctx, l.destination.Cluster(), hash)
	return err
}

// addGroupBytes counts a record of filling, and returns the total of its owner.
func (l *loader) addGroupBytes(hash uint64, recordBytes int) int {
	current := l.destination.Cluster().Directory()
	owner := current.GetPlacement(current.GetShard(hash)).Owner.Group
	l.groupBytes[owner] += max(recordBytes, minRecordBytes)
	return l.groupBytes[owner]
}

// finishStep submits filling, whose last name has hash, and waits until the next batch may begin.
func (l *loader) finishStep(ctx context.Context, hash uint64) error {
	remainingCount, isDetectionDue := l.window.ScaleLimit(maxPendingBatches-1), time.Now().After(l.nextDetectionTime)
	if l.hasClients || isDetectionDue {
		remainingCount = 0
	}
	if err := l.submitBatch(remainingCount); err != nil {
		return err
	}
	if isDetectionDue {
		l.hasClients = detectClients(ctx, l.destination.Cluster(), hash)
		l.nextDetectionTime = time.Now().Add(idleDetectionInterval)
		if l.hasClients {
			l.nextDetectionTime = time.Now().Add(busyDetectionInterval)
		}
	}
	return l.yieldToClients(ctx, hash)
}

// yieldToClients adapts the window to the delay of clients' stores at the owner of hash, and pauses accordingly.
func (l *loader) yieldToClients(ctx context.Context, hash uint64) error {
	request := wire.TransferRequest{Hashes: register.HashRange{First: hash, Last: hash}, OmitValues: true}
	chunk, err := l.destination.ReadChunk(ctx, request)
	if err != nil {
		return fmt.Errorf("read the delay of clients' stores: %w", err)
	}
	l.window.RecordDelay(chunk.StoreDelay)
	time.Sleep(pacing.ComputeBackgroundPause(chunk.StoreDelay))
	return nil
}

// submitBatch submits filling, and waits until at most remainingCount batches are in flight.
func (l *loader) submitBatch(remainingCount int) error {
	go l.destination.Submit(&l.filling.call) // It hashes the values and may send the queries, while reading continues.
	l.submitted = append(l.submitted, l.filling)
	l.filling = newLoadBatch()
	clear(l.groupBytes)
	for len(l.submitted) > remainingCount {
		oldest := l.submitted[0]
		l.submitted = l.submitted[1:]
		<-oldest.done
		l.resolveRefusals(oldest.call.Operations)
		if err := l.countResults(oldest.call.Operations); err != nil {
			return err
		}
		l.filling.call.Operations, l.filling.values = oldest.call.Operations[:0], oldest.values[:0]
	}
	return nil
}

func (l *loader) newRestore(name string, value []byte, expiry abd.Expiry) coordinator.Operation {
	return coordinator.Operation{
		Kind: coordinator.KindRestore, Name: name, Value: value, Expiry: expiry, AllowsReclaimed: l.AllowReclaimed,
	}
}

// hasExpired reports whether write has a deadline that has passed. Its value is absent whether or not it is stored.
func (l *loader) hasExpired(write *coordinator.Operation) bool {
	return write.IsExpiringWrite() && int64(write.Expiry) <= l.clock.getTime().UnixMicro()
}

func (l *loader) countResults(operations []coordinator.Operation) error {
	for index := range operations {
		operation := &operations[index]
		delete(l.pendingHashes, operation.Hash())
		if operation.Err != nil && !isTimestampRefused(operation) {
			return fmt.Errorf("write %q: %w", operation.Name, operation.Err)
		}
		isConflict := operation.Found && !l.Overwrite && !l.hasExpired(operation)
		if isConflict && l.OnConflict != nil {
			l.OnConflict(operation.Name)
		}
		switch {
		case !operation.Kind.HasInputValue() && !l.deletesNames: // The record is a tombstone.
		case isConflict:
			l.result.ConflictCount++
		default:
			l.result.StoredCount++
		}
	}
	return nil
}
