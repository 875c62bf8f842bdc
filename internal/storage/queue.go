package storage

import (
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

// priority determines when a request is written.
type priority int

const (
	priorityNormal priority = iota
	priorityCycle
	priorityDeferred
	priorityBulk
)

// commitBatch holds the requests that one write and one sync make durable.
type commitBatch struct {
	// buffer is aligned, and holds batchHeaderBytes followed by the records.
	buffer    []byte
	callbacks []func(error)
	// requestEnds holds, for each callback, the offset in records at which its request ends.
	requestEnds []int
	// chargedBytes and growthBytes are the shares of the batch in the totals of batchQueue.
	chargedBytes, growthBytes int64
	// backgroundBytes is the size of the requests of CommitInBackground.
	backgroundBytes int
	// dueTime is 0 unless every request of the batch has priorityDeferred.
	dueTime time.Duration
	isBulk  bool
	// needsCommitter keeps a batch from the host log, whatever its records are.
	needsCommitter bool
	// isWithdrawn is set if the host log may hold the batch as well, which a replay would then load.
	isWithdrawn bool
	// isTaken is set if the batch counts in batchQueue.takenBatchCount.
	isTaken bool
}

func (b *commitBatch) records() []byte { return b.buffer[batchHeaderBytes:] }

func (b *commitBatch) appendRecords(records []byte) {
	if length := len(b.buffer) + len(records); length > cap(b.buffer) {
		b.buffer = append(vfs.NewAlignedBuffer(max(vfs.RoundUpToBlock(length), 2*cap(b.buffer)))[:0], b.buffer...)
	}
	b.buffer = append(b.buffer, records...)
}

// batchQueue holds the batches that await the committer. Store.mutex guards it.
type batchQueue struct {
	batches, bulkBatches, freeBatches []*commitBatch
	// chargedBytes counts toward maxQueueBytes.
	chargedBytes int64
	// growthBytes is an upper bound on the record bytes that the unfinished requests add to the table.
	growthBytes int64
	// pauseEndTime is the earliest start of a batch that is smaller than efficientBatchBytes.
	pauseEndTime       time.Duration
	isCommitterWaiting bool

	// takenBatchCount counts the batches that the committer has taken from the queue, until they have been applied.
	takenBatchCount int
	// cycleBatch, unless it is nil, is the batch that RunCycle has taken.
	cycleBatch *commitBatch
	cyclePhase cyclePhase
	// awaitsCycle is set while the queue holds only requests of CommitInCycle that RunCycle may yet stage.
	awaitsCycle bool
}

// HasBacklog reports whether a new request of Commit would wait behind a full batch that is not yet being written.
func (s *Store) HasBacklog() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue.batches) > 1
}

// hasCommitterWork reports whether the committer can take a batch, now or at its due time.
func (q *batchQueue) hasCommitterWork() bool {
	if q.cycleBatch != nil {
		return q.cyclePhase == cycleWithdrawn
	}
	return len(q.bulkBatches) > 0 || (len(q.batches) > 0 && !q.awaitsCycle)
}

// takeBatch passes a batch that has left the queue to the committer.
func (q *batchQueue) takeBatch(taken *commitBatch) *commitBatch {
	taken.isTaken = true
	q.takenBatchCount++
	return taken
}

// getDueTime returns the time at which the committer takes batches[0].
func (q *batchQueue) getDueTime() time.Duration {
	switch {
	case len(q.batches) == 0 || q.awaitsCycle || q.cycleBatch != nil:
		return platform.NoTimeout
	case len(q.batches) > 1 || len(q.batches[0].buffer) >= efficientBatchBytes:
		return 0
	}
	return max(q.batches[0].dueTime, q.pauseEndTime)
}

func (q *batchQueue) allocateBatch() *commitBatch {
	if last := len(q.freeBatches) - 1; last >= 0 {
		reused := q.freeBatches[last]
		q.freeBatches = q.freeBatches[:last]
		return reused
	}
	return &commitBatch{buffer: vfs.NewAlignedBuffer(vfs.BlockBytes)[:batchHeaderBytes]}
}

// releaseBatch keeps the buffers of a backlog until it ends. As garbage, they would double the memory of a full queue.
func (q *batchQueue) releaseBatch(finished *commitBatch) {
	q.chargedBytes -= finished.chargedBytes
	capacityBytes := sumCapacities(q.batches) + sumCapacities(q.bulkBatches) + sumCapacities(q.freeBatches)
	if cap(finished.buffer) <= 2*maxBatchBytes && capacityBytes < maxBacklogCapacityBytes {
		clear(finished.callbacks)
		*finished = commitBatch{
			buffer:    finished.buffer[:batchHeaderBytes],
			callbacks: finished.callbacks[:0], requestEnds: finished.requestEnds[:0],
		}
		q.freeBatches = append(q.freeBatches, finished)
	}
	if len(q.batches)+len(q.bulkBatches) == 0 && len(q.freeBatches) > maxFreeBatchCount {
		q.freeBatches = slices.Delete(q.freeBatches, maxFreeBatchCount, len(q.freeBatches))
	}
}

func sumCapacities(batches []*commitBatch) (totalBytes int) {
	for _, counted := range batches {
		totalBytes += cap(counted.buffer)
	}
	return totalBytes
}

// appendRecords adds records to the last of batches if that stays within limitBytes, and otherwise to a new last batch.
// It returns that batch.
func (q *batchQueue) appendRecords(batches *[]*commitBatch, records []byte, limitBytes int) *commitBatch {
	if len(*batches) == 0 || len((*batches)[len(*batches)-1].buffer)+len(records) > limitBytes {
		*batches = append(*batches, q.allocateBatch())
	}
	last := (*batches)[len(*batches)-1]
	last.appendRecords(records)
	return last
}

// appendBulkRecords divides records among bulk batches of up to limitBytes, and returns the last one.
func (q *batchQueue) appendBulkRecords(records []byte, limitBytes int) *commitBatch {
	for record := range register.Records(records) {
		q.appendRecords(&q.bulkBatches, record, limitBytes)
	}
	return q.appendRecords(&q.bulkBatches, nil, MaxCommitBytes)
}

func popBatch(batches *[]*commitBatch) *commitBatch {
	first := (*batches)[0]
	*batches = slices.Delete(*batches, 0, 1)
	return first
}

// Commit queues a copy of records, which register.ValidateRecords accepts, and never blocks. The records become durable
// atomically. They are then merged into the table, and done is called on the commit task or by RunCycle,
// in the order of the calls of Commit and with no lock held. Callbacks and merges never overlap. done may call Commit
// and Table.DropRange.
//
// Commit returns ErrOverloaded if the queue is full, ErrNoSpace if user records add more data than the volume or the
// physical memory can hold, ErrClosed or the sticky failure. After an error it does not call done.
//
// If the volume is full, only consecutive system records become durable atomically, and done receives ErrNoSpace if
// the existing files cannot hold the data that user records add. The other records of that request are then stored.
func (s *Store) Commit(records []byte, done func(error)) error {
	return s.enqueueRequest(records, priorityNormal, done)
}

// CommitDeferred is Commit for a request that no operation waits for. It joins the next batch of Commit, or waits up
// to deferredCommitDelay for other deferred requests.
func (s *Store) CommitDeferred(records []byte, done func(error)) error {
	return s.enqueueRequest(records, priorityDeferred, done)
}

// CommitBulk is Commit for transfers and large values. The records are written in slices between the other commits, so
// they do not become durable atomically, and done is ordered only among the calls of CommitBulk.
func (s *Store) CommitBulk(records []byte, done func(error)) error {
	return s.enqueueRequest(records, priorityBulk, done)
}

// BackgroundRecordName is the name of the only system record that the host log may hold.
const BackgroundRecordName = "local"

// CommitInBackground is Commit for the system record with BackgroundRecordName, if no caller waits for it. While the
// store is attached it joins the next cycle, because such records would otherwise cause most of the syncs of a host.
func (s *Store) CommitInBackground(record register.Record) error {
	if !record.IsSystem() || string(record.Name()) != BackgroundRecordName {
		return fmt.Errorf("%w: background record has name=%q and flags=%#x, expected the system record %q",
			register.ErrInvalidArgument, record.Name(), record.Flags(), BackgroundRecordName)
	}
	s.mutex.Lock()
	_, err := s.admitRequest(record, priorityCycle)
	if err == nil {
		s.appendRequest(record, priorityCycle, 0, func(error) {}).backgroundBytes += len(record)
	}
	needsCycle := s.queue.awaitsCycle && s.queue.cycleBatch == nil
	s.mutex.Unlock()
	if needsCycle {
		s.options.HostLog.RequestCycle()
	}
	return err
}

func (s *Store) enqueueRequest(records []byte, class priority, done func(error)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	growthBytes, err := s.admitRequest(records, class)
	if err != nil {
		return err
	}
	s.appendRequest(records, class, growthBytes, done)
	if class == priorityCycle {
		s.log.hasDemand = true
	} else {
		s.limitRelayWait()
	}
	return nil
}

// appendRequest queues a request that has been admitted, and returns its last batch. The caller holds mutex.
func (s *Store) appendRequest(records []byte, class priority, growthBytes int64, done func(error)) (last *commitBatch) {
	queue, chargedBytes := &s.queue, int64(len(records)+requestOverheadBytes)
	previousDueTime := queue.getDueTime()
	queue.awaitsCycle = class == priorityCycle && s.log.phase == logAttached && len(queue.bulkBatches) == 0 &&
		(queue.awaitsCycle || len(queue.batches) == 0)
	if class == priorityBulk {
		last = queue.appendBulkRecords(records, int(min(s.usage.segmentBytes, bulkSliceBytes)))
	} else {
		last = queue.appendRecords(&queue.batches, records, int(min(s.usage.segmentBytes, maxBatchBytes)))
	}
	if class != priorityDeferred {
		last.dueTime = 0
	} else if len(last.callbacks) == 0 {
		last.dueTime = s.runtime.Now() + deferredCommitDelay
	}
	// The callback of an empty request may take long, and a deferred request may wait.
	last.needsCommitter = last.needsCommitter || class == priorityDeferred ||
		(len(records) == 0 && class != priorityCycle)
	last.callbacks = append(last.callbacks, done)
	last.requestEnds = append(last.requestEnds, len(last.records()))
	last.chargedBytes += chargedBytes
	last.growthBytes += growthBytes
	queue.chargedBytes += chargedBytes
	queue.growthBytes += growthBytes
	if queue.isCommitterWaiting && (class == priorityBulk || queue.getDueTime() < previousDueTime) {
		s.wakeCommitter()
	}
	return last
}

// wakeCommitter requires mutex.
func (s *Store) wakeCommitter() {
	s.queue.isCommitterWaiting = false
	s.committer.signal.Notify()
}

// admitRequest returns the result of admitGrowth, or the reason for refusing a request. The caller holds mutex.
func (s *Store) admitRequest(records []byte, class priority) (growthBytes int64, err error) {
	if len(records) > MaxCommitBytes {
		return 0, fmt.Errorf("%w: commit has %d bytes, the limit is %d",
			register.ErrInvalidArgument, len(records), MaxCommitBytes)
	}
	if err := s.checkWritable(); err != nil {
		return 0, err
	}
	limitBytes := int64(maxQueueBytes)
	if class == priorityBulk {
		limitBytes = maxBulkQueueBytes
	}
	if s.queue.chargedBytes+int64(len(records)+requestOverheadBytes) > limitBytes {
		return 0, fmt.Errorf("%w: commit queue holds %d bytes, the limit is %d",
			register.ErrOverloaded, s.queue.chargedBytes, limitBytes)
	}
	return s.admitGrowth(records)
}
