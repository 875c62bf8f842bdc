package storage

import (
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	// maxQueueBytes bounds the requests that are queued or being committed.
	maxQueueBytes = 32 << 20
	// requestOverheadBytes is charged to each request, so that empty requests are bounded too.
	requestOverheadBytes = 64
	// maxBatchBytes bounds the requests that share a batch, and separately the records that compaction adds to it.
	maxBatchBytes = 2 << 20
	// maxEncodedBatchBytes exceeds the largest request plus the largest compaction step.
	maxEncodedBatchBytes = 2 * MaxCommitBytes
	// maxFreeBatchCount lets one batch fill while another is written, without allocation.
	maxFreeBatchCount = 2
	// maxBacklogCapacityBytes bounds the buffers of the queued and free batches up to which a backlog keeps more.
	maxBacklogCapacityBytes = maxQueueBytes * 5 / 4
)

// batch holds the requests that one write and one sync make durable.
type batch struct {
	// buffer is aligned, and holds batchHeaderBytes followed by the records.
	buffer    []byte
	callbacks []func(error)
	// chargedBytes and growthBytes are the shares of the batch in the totals of batchQueue.
	chargedBytes, growthBytes int64
}

func (b *batch) records() []byte { return b.buffer[batchHeaderBytes:] }

func (b *batch) appendRecords(records []byte) {
	if length := len(b.buffer) + len(records); length > cap(b.buffer) {
		b.buffer = append(vfs.NewAlignedBuffer(max(vfs.RoundUpToBlock(length), 2*cap(b.buffer)))[:0], b.buffer...)
	}
	b.buffer = append(b.buffer, records...)
}

// batchQueue holds the batches that await the committer. Store.mutex guards it.
type batchQueue struct {
	batches     []*batch
	freeBatches []*batch
	// chargedBytes counts toward maxQueueBytes.
	chargedBytes int64
	// growthBytes is an upper bound on the record bytes that the unfinished requests add to the table.
	growthBytes int64
	// isCommitterIdle is set while the committer waits without a timeout.
	isCommitterIdle bool
}

func (q *batchQueue) allocateBatch() *batch {
	if last := len(q.freeBatches) - 1; last >= 0 {
		reused := q.freeBatches[last]
		q.freeBatches = q.freeBatches[:last]
		return reused
	}
	return &batch{buffer: vfs.NewAlignedBuffer(vfs.BlockBytes)[:batchHeaderBytes]}
}

// releaseBatch keeps the buffers of a backlog until it ends. As garbage, they would double the memory of a full queue.
func (q *batchQueue) releaseBatch(finished *batch) {
	q.chargedBytes -= finished.chargedBytes
	if cap(finished.buffer) <= 2*maxBatchBytes && sumCapacities(q.batches)+sumCapacities(q.freeBatches) < maxBacklogCapacityBytes {
		clear(finished.callbacks)
		*finished = batch{buffer: finished.buffer[:batchHeaderBytes], callbacks: finished.callbacks[:0]}
		q.freeBatches = append(q.freeBatches, finished)
	}
	if len(q.batches) == 0 && len(q.freeBatches) > maxFreeBatchCount {
		q.freeBatches = slices.Delete(q.freeBatches, maxFreeBatchCount, len(q.freeBatches))
	}
}

func sumCapacities(batches []*batch) (totalBytes int) {
	for _, counted := range batches {
		totalBytes += cap(counted.buffer)
	}
	return totalBytes
}

// selectBatch returns the last batch if byteCount more bytes keep it within limitBytes, and otherwise a new last batch.
func (q *batchQueue) selectBatch(byteCount, limitBytes int) *batch {
	if len(q.batches) == 0 || len(q.batches[len(q.batches)-1].buffer)+byteCount > limitBytes {
		q.batches = append(q.batches, q.allocateBatch())
	}
	return q.batches[len(q.batches)-1]
}

func (q *batchQueue) popBatch() *batch {
	first := q.batches[0]
	q.batches = slices.Delete(q.batches, 0, 1)
	return first
}

// Commit queues a copy of records, which register.ValidateRecords accepts, and never blocks. The records become durable
// atomically. They are then merged into the table, and done is called on the commit task, in the order of the calls of
// Commit and with no lock held. done may call Commit and Table.DropRange.
//
// Commit returns ErrOverloaded if the queue is full, ErrNoSpace if user records add data beyond a hard limit, ErrClosed
// or the sticky failure. After an error it does not call done.
func (s *Store) Commit(records []byte, done func(error)) error {
	if len(records) > MaxCommitBytes {
		return fmt.Errorf("%w: commit has %d bytes, the limit is %d", register.ErrInvalidArgument, len(records), MaxCommitBytes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkWritable(); err != nil {
		return err
	}
	queue, chargedBytes := &s.queue, int64(len(records)+requestOverheadBytes)
	if queue.chargedBytes+chargedBytes > maxQueueBytes {
		return fmt.Errorf("%w: commit queue holds %d bytes, the limit is %d",
			register.ErrOverloaded, queue.chargedBytes, maxQueueBytes)
	}
	growthBytes, err := s.admitGrowth(records)
	if err != nil {
		return err
	}
	selected := queue.selectBatch(len(records), s.usage.batchLimitBytes())
	selected.appendRecords(records)
	selected.callbacks = append(selected.callbacks, done)
	selected.chargedBytes += chargedBytes
	selected.growthBytes += growthBytes
	queue.chargedBytes += chargedBytes
	queue.growthBytes += growthBytes
	if queue.isCommitterIdle || len(queue.batches) > 1 {
		queue.isCommitterIdle = false
		s.committer.signal.Notify()
	}
	return nil
}
