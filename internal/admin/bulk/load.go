package bulk

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/pacing"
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
	OnConflict func(name string)
}

// LoadResult counts the records that Load has finished.
type LoadResult struct {
	// StoredCount includes the names that already held the same value.
	StoredCount   int64
	ConflictCount int64
}

// Load writes the records of source to destination. Records with the same name take effect in the order of source.
// It slows down while clients' stores are delayed. Unless destination has Config.IsBackground, its own count as such.
func Load(
	ctx context.Context, destination *coordinator.Coordinator, source Source, options LoadOptions,
	onProgress func(float64),
) (LoadResult, error) {
	l := &loader{
		LoadOptions: options, destination: destination, pendingHashes: make(map[uint64]bool), filling: newLoadBatch(),
	}
	err := source(ctx, func(name, value []byte) error { return l.addRecord(ctx, name, value) }, onProgress)
	if err == nil {
		err = l.submitBatch(0)
	}
	if err != nil {
		return l.result, fmt.Errorf("stopped after %d records: %w", l.result.StoredCount+l.result.ConflictCount, err)
	}
	return l.result, nil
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
}

func (l *loader) addRecord(ctx context.Context, name, value []byte) error {
	hash := l.destination.Hasher().HashName(name)
	if l.pendingHashes[hash] {
		if err := l.submitBatch(0); err != nil {
			return err
		}
	}
	batch := l.filling
	batch.values = append(batch.values, value...)
	batch.bytes += len(name) + len(value)
	operation := coordinator.Operation{
		Kind: coordinator.KindRestore, Name: string(name), AllowsReclaimed: l.AllowReclaimed,
		Value: slices.Clip(batch.values[len(batch.values)-len(value):]),
	}
	if l.Overwrite {
		operation.Kind = coordinator.KindPut
	}
	batch.call.Operations = append(batch.call.Operations, operation)
	l.pendingHashes[hash] = true
	if batch.bytes < l.window.ScaleLimit(maxBatchBytes) &&
		len(batch.call.Operations) < l.window.ScaleLimit(maxBatchRecordCount) {
		return nil
	}
	if err := l.submitBatch(l.window.ScaleLimit(maxPendingBatches - 1)); err != nil {
		return err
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
	for len(l.submitted) > remainingCount {
		oldest := l.submitted[0]
		l.submitted = l.submitted[1:]
		<-oldest.done
		if err := l.countResults(oldest.call.Operations); err != nil {
			return err
		}
		l.filling.call.Operations, l.filling.values = oldest.call.Operations[:0], oldest.values[:0]
	}
	return nil
}

func (l *loader) countResults(operations []coordinator.Operation) error {
	for index := range operations {
		operation := &operations[index]
		delete(l.pendingHashes, operation.Hash())
		switch {
		case operation.Err != nil:
			return fmt.Errorf("write %q: %w", operation.Name, operation.Err)
		case l.Overwrite || !operation.Found:
			l.result.StoredCount++
		default:
			l.result.ConflictCount++
			if l.OnConflict != nil {
				l.OnConflict(operation.Name)
			}
		}
	}
	return nil
}
