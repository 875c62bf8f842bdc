package storage

import (
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
)

// The requests of a store take one of two paths: the committer writes them to the segments, or RunCycle stages them for
// the host log. While one path has a batch that is not yet applied, the other takes none. Each batch is thus compared
// with a table that holds all earlier ones, and includes the records that combine the two (R28). Otherwise:
//  1. One batch raises the mark of a value to 9, and the other has a newer value with the mark 7.
//  2. The table combines them into the newer value with the mark 9, which no file holds.
//  3. The sweep rises to 8, and the node restarts. The newer value is void, and the older one returns.

// cyclePhase is the state of batchQueue.cycleBatch.
type cyclePhase int

const (
	// cycleStaged awaits the answer of the relay.
	cycleStaged cyclePhase = iota
	// cycleApplying is durable or changes nothing, and RunCycle is applying it.
	cycleApplying
	// cycleWithdrawn has been refused or is late. The committer takes it before any other batch.
	cycleWithdrawn
)

// CommitInCycle is Commit for a caller that calls RunCycle next. It wakes no other task while the store is attached to
// the host log.
func (s *Store) CommitInCycle(records []byte, done func(error)) error {
	return s.enqueueRequest(records, priorityCycle, done)
}

// RunCycle applies the batch that the relay has made durable, and then stages the queued requests for the host log, or
// leaves them to the committer. It never blocks. isStaged reports that a request awaits hostlog.Writer.Commit.
func (s *Store) RunCycle() (isStaged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.log.staging == nil {
		return false
	}
	queue := &s.queue
	s.log.cycleCount++
	s.applyCycleBatch(s.takeLogAnswer())
	if queue.cycleBatch == nil && len(queue.batches) > 0 {
		s.applyCycleBatch(s.stageQueuedBatch())
	}
	if queue.isCommitterWaiting && (queue.hasCommitterWork() || s.isClosed) {
		s.wakeCommitter()
	}
	return s.log.staging != nil && s.log.staging.IsStaged()
}

// takeLogAnswer returns the staged batch once it is durable. The caller holds mutex.
func (s *Store) takeLogAnswer() (durable writtenBatch) {
	log, queue := &s.log, &s.queue
	isDurable, isAnswered := log.staging.TakeAnswer()
	switch {
	case !isAnswered:
	case log.phase == logRequested:
		s.wakeCommitter()
	case queue.cycleBatch == nil || queue.cyclePhase != cycleStaged:
	case !isDurable:
		queue.withdrawCycleBatch()
	default:
		queue.cyclePhase = cycleApplying
		// Only stores count as progress. If the record of a peer's progress did, the members of an idle group would
		// keep recording each other's records.
		if len(queue.cycleBatch.records()) > queue.cycleBatch.backgroundBytes {
			log.mark.sequence = log.stagedSequence
			s.progress.logSequence.Store(log.stagedSequence)
		}
		return writtenBatch{
			commitBatch: queue.cycleBatch, requested: queue.cycleBatch.records(), generation: log.stagedGeneration,
		}
	}
	return writtenBatch{}
}

// applyCycleBatch releases mutex meanwhile. It does nothing if written is zero.
func (s *Store) applyCycleBatch(written writtenBatch) {
	if written.commitBatch == nil {
		return
	}
	s.mutex.Unlock()
	s.mergeAndReply(written)
	s.mutex.Lock()
	s.queue.cycleBatch = nil
}

// stageQueuedBatch stages the first batch if the log can take it. It returns a batch that needs no write. The caller
// holds mutex.
func (s *Store) stageQueuedBatch() (unchanged writtenBatch) {
	log, queue := &s.log, &s.queue
	if !s.canStage(queue.batches[0]) {
		queue.awaitsCycle = false
		return writtenBatch{}
	}
	// The batch waits for a later cycle. If the busy committer took it, that would still be busy at the next cycle
	// whenever a sync outlasts one, and the store would never return to the log.
	if queue.takenBatchCount > 0 {
		return writtenBatch{}
	}
	current := popBatch(&queue.batches)
	queue.cycleBatch, queue.awaitsCycle = current, false
	if !changesTable(s.table, current.records()) {
		queue.cyclePhase = cycleApplying
		return writtenBatch{commitBatch: current}
	}
	if s.table.MayCombine(current.records()) {
		current.appendRecords(collectCombinedRecords(s.table, current.records()))
	}
	if !s.hasRoomToStage(len(current.records())) {
		queue.withdrawCycleBatch()
		return writtenBatch{}
	}
	queue.cyclePhase, log.withdrawalTime = cycleStaged, 0
	log.stagedSequence = log.staging.StageBatch(current.records(), s.CommitSequence())
	log.stagedGeneration = log.addStagedBytes(int64(len(current.records())), s.usage.droppedBytes)
	s.refreshLoggedBytes()
	if s.usage.needsSpareFile() {
		s.maintainer.signal.Notify()
	}
	return writtenBatch{}
}

// canStage reports whether the host log can take first, which is the first batch of the queue. The caller holds mutex.
func (s *Store) canStage(first *commitBatch) bool {
	queue := &s.queue
	if s.log.phase != logAttached || s.log.staging.IsStaged() || s.checkWritable() != nil || first.needsCommitter ||
		len(queue.batches) > 1 || len(queue.bulkBatches) > 0 || !s.hasRoomToStage(len(first.records())) {
		return false
	}
	if s.log.isMostlyLive && len(first.records()) > maxLiveBatchBytes {
		return false
	}
	systemBytes := 0
	for record := range register.Records(first.records()) {
		if len(record) > maxLoggedRecordBytes {
			return false
		} else if record.IsSystem() {
			systemBytes += len(record)
		}
	}
	return systemBytes == first.backgroundBytes
}

func (s *Store) hasRoomToStage(recordBytes int) bool {
	return recordBytes <= s.log.staging.MaxBatchBytes() && s.usage.canEvacuate(int64(recordBytes))
}

// limitRelayWait follows a request from outside the cycle. Coordinators send stores directly when the relay is late, so
// such a request does not wait for the next ticks. The caller holds mutex.
func (s *Store) limitRelayWait() {
	if s.queue.cycleBatch != nil && s.queue.cyclePhase == cycleStaged && s.log.withdrawalTime == 0 {
		s.log.withdrawalTime = s.runtime.Now() + maxRelayWait
		s.wakeCommitter()
	}
}

// changesTable reports whether a merge of records would change source.
func changesTable(source *table.Table, records []byte) (isChanged bool) {
	source.VisitChanges(records, func(_, _ register.Record) bool {
		isChanged = true
		return false
	})
	return isChanged
}

// withdrawCycleBatch passes cycleBatch to the committer, which adds its combined records again. The committer must not
// refuse it, even on a full volume: the relay may still write it, and a replay would then load stores that the node had
// never applied.
func (q *batchQueue) withdrawCycleBatch() {
	withdrawn := q.cycleBatch
	withdrawn.buffer = withdrawn.buffer[:batchHeaderBytes+withdrawn.requestEnds[len(withdrawn.requestEnds)-1]]
	withdrawn.isWithdrawn, q.cyclePhase = true, cycleWithdrawn
}

// stopAwaitingRelay leaves the staged batch and the queued ones to the committer.
func (q *batchQueue) stopAwaitingRelay() {
	q.awaitsCycle = false
	if q.cycleBatch != nil && q.cyclePhase == cycleStaged {
		q.withdrawCycleBatch()
	}
}
