package storage

import (
	"math"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/table"
)

// An evacuation copies the records that are still live in a store's oldest entries of the host log to its segments. The
// next manifest then releases those entries, so that the relay can reuse their files. A record that is overwritten
// within HostLogOptions.Retention is never copied, and so reaches the disk only once.
//
// Like compaction, an evacuation scans the table and reads no file. It changes no record, so cycles continue during its
// commits.

// logSpan is a range of consecutive entries, usually those of about a second. The table labels each record with the
// table.Generation of the span or segment that holds it, so a scan of the table finds the live records of a span.
type logSpan struct {
	generation   table.Generation
	lastSequence uint64
	recordBytes  int64
	// droppedBytes is usage.droppedBytes before the first entry.
	droppedBytes int64
	// startTime and endTime are 0 until the first tick after the first entry.
	startTime, endTime time.Duration
	isClosed           bool
}

// addStagedBytes adds the entry with stagedSequence to the last span, and returns its generation.
func (l *logState) addStagedBytes(recordBytes, droppedBytes int64) table.Generation {
	if len(l.spans) == 0 || l.spans[len(l.spans)-1].isClosed {
		l.lastSpanOrdinal++
		generation := table.LogGeneration(l.lastSpanOrdinal)
		l.spans = append(l.spans, logSpan{generation: generation, droppedBytes: droppedBytes})
	}
	last := &l.spans[len(l.spans)-1]
	last.lastSequence, last.recordBytes = l.stagedSequence, last.recordBytes+recordBytes
	return last.generation
}

func sumSpanBytes(spans []logSpan) (totalBytes int64) {
	for index := range spans {
		totalBytes += spans[index].recordBytes
	}
	return totalBytes
}

// refreshLoggedBytes recomputes usage.loggedBytes. A replay would also load the records that have been dropped since
// they were logged. The caller holds mutex.
func (s *Store) refreshLoggedBytes() {
	log, u := &s.log, &s.usage
	u.loggedBytes, u.isAttached = 0, log.phase == logAttached
	if len(log.spans) > 0 {
		replayBytes := u.table.RecordBytes + s.queue.growthBytes + u.droppedBytes - log.spans[0].droppedBytes
		u.loggedBytes = max(min(sumSpanBytes(log.spans)-log.evacuatedBytes, replayBytes), 0)
	}
}

// evacuation is the committer's pass over the first spanCount spans, or zero.
type evacuation struct {
	spanCount int
	pass      table.CompactionPass
	// stepPartitionCount bounds the scan of one commit, unless isUrgent is set.
	stepPartitionCount int
	// stepTime is the start of the next step in the DiskSchedule, unless isUrgent is set.
	stepTime time.Duration
	// hasStep is set from evacuateRecords until finishEvacuationStep.
	hasStep bool
	// isUrgent is set while requests wait for the evacuation.
	isUrgent bool
}

// scheduleEvacuation closes the last span when it is due, and starts an evacuation if one is due. The caller holds the
// mutex of the store.
func (c *committer) scheduleEvacuation(now time.Duration) {
	store, log, retention := c.store, &c.store.log, c.store.options.HostLog.Retention
	if len(log.spans) == 0 {
		return
	}
	last, spanCount := &log.spans[len(log.spans)-1], 0
	if last.startTime == 0 {
		// The random length of a span keeps the nodes of a host from evacuating at the same instant.
		last.startTime, last.endTime = now, now+platform.AddJitter(store.runtime, retention/spansPerRetention)
	}
	if now >= last.endTime && !last.isClosed {
		last.isClosed, spanCount = true, c.countDeadSpans()
	}
	// The oldest span waits for some of the next ones, so that one scan of the table serves them all.
	oldest, target := log.spans[0], log.staging.ReleaseTarget()
	isOverdue := now >= oldest.startTime+retention+(oldest.endTime-oldest.startTime)*spansPerEvacuation
	previousSequence := log.next.releasedSequence
	for index, span := range log.spans {
		isRequested := previousSequence < target
		if isRequested || store.usage.isVolumeFull || (isOverdue && now >= span.startTime+retention) {
			spanCount = max(spanCount, index+1)
		}
		previousSequence = span.lastSequence
	}
	c.startEvacuation(spanCount)
}

// countDeadSpans returns the number of leading spans that are worth releasing early, because next to nothing in them is
// live. That keeps the log, and its replay, short.
func (c *committer) countDeadSpans() (spanCount int) {
	store, spans := c.store, c.store.log.spans
	for count := 1; count < len(spans); count++ {
		spanBytes, liveBytes := sumSpanBytes(spans[:count]), store.table.EstimatePassBytes(spans[count-1].generation)
		isCheap := liveBytes == 0 ||
			(100*liveBytes <= nearlyDeadPercent*spanBytes && store.usage.computeScanBytes() <= spanBytes)
		if isCheap && spanBytes >= min(minReleaseBytes, store.usage.segmentBytes) {
			spanCount = count
		}
	}
	return spanCount
}

// startEvacuation starts a pass over up to spanCount spans, unless one is running. It omits the span of a batch that
// has yet to be merged. The caller holds the mutex of the store.
func (c *committer) startEvacuation(spanCount int) {
	store, log, queue := c.store, &c.store.log, &c.store.queue
	if spanCount == 0 || c.evacuation.spanCount > 0 {
		return
	}
	last := &log.spans[spanCount-1]
	last.isClosed = true
	if queue.cycleBatch != nil && last.generation == log.stagedGeneration {
		if spanCount--; spanCount == 0 {
			return
		}
	}
	stats := store.usage.table
	partitionCount := int64(store.table.CountPassPartitions())
	c.evacuation = evacuation{
		spanCount: spanCount, pass: table.CompactionPass{Through: log.spans[spanCount-1].generation},
		stepPartitionCount: int(partitionCount*scanStepRecordCount/(stats.RecordCount+stats.TombstoneCount+1)) + 1,
		stepTime: store.options.DiskSchedule.reserveWrite(
			store.runtime, firstWriteDuration, scheduledWriteCount),
	}
}

// evacuateRecords adds the next step of the evacuation to current, which goes to the active segment. It returns the
// size of the copies.
func (c *committer) evacuateRecords(current *commitBatch) (copiedBytes int) {
	e := &c.evacuation
	e.hasStep = e.spanCount > 0 && (e.isUrgent || c.store.runtime.Now() >= e.stepTime)
	if !e.hasStep {
		return 0
	}
	initialBytes, partitionCount, maxBytes := len(current.buffer), e.stepPartitionCount, bulkSliceBytes
	if e.isUrgent {
		partitionCount = math.MaxInt
		maxBytes = int(min(max(c.usage.loggedBytes/urgentStepCount, bulkSliceBytes), maxBatchBytes/2))
	}
	roomBytes := max(int(c.active.computeRoomBytes())-initialBytes, 0)
	c.store.table.AdvancePass(&e.pass, c.active.tableGeneration, partitionCount, maxBytes, roomBytes,
		func(record register.Record) { current.appendRecords(record) })
	return len(current.buffer) - initialBytes
}

// finishEvacuationStep follows written, which has copiedBytes from evacuateRecords. After the last step, it lets the
// next manifest release the spans.
func (c *committer) finishEvacuationStep(written writtenBatch, copiedBytes int) {
	store, log, e := c.store, &c.store.log, &c.evacuation
	if !e.hasStep {
		return
	}
	e.hasStep = false
	if !e.pass.IsComplete() {
		concurrency := uint64(scheduledWriteCount)
		if e.isUrgent {
			concurrency = urgentWriteCount
		}
		e.stepTime = store.options.DiskSchedule.reserveWrite(store.runtime, written.syncDuration, concurrency)
	}
	c.nextBulkTime = store.runtime.Now() + max(evacuationPause, c.policy.ComputeBulkPause(written.getSync()))
	c.compactor.lastCleanupOrdinal = c.active.ordinal + preparedSegmentCount
	store.mutex.Lock()
	defer store.mutex.Unlock()
	log.evacuatedBytes += int64(copiedBytes)
	if e.pass.IsComplete() {
		if log.phase != logDetaching { // Otherwise one manifest serves for the release and the detachment.
			log.isMostlyLive = 2*log.evacuatedBytes > sumSpanBytes(log.spans[:e.spanCount])
			log.next.releasedSequence = log.spans[e.spanCount-1].lastSequence
			store.maintainer.signal.Notify()
		}
		log.spans, log.evacuatedBytes, *e = slices.Delete(log.spans, 0, e.spanCount), 0, evacuation{}
	}
	store.usage.writtenBytes = c.computeWrittenBytes()
	store.refreshLoggedBytes()
	if c.usage = store.usage; c.usage.needsSpareFile() {
		store.maintainer.signal.Notify()
	}
}

// commitUrgentEvacuation commits one step of the work that hasLogWork reports.
func (c *committer) commitUrgentEvacuation() error {
	defer c.stallTime.Store(0)
	c.evacuation.isUrgent = true
	if err := c.payCompactionDebt(); err != nil {
		return err
	}
	return c.commitRecords(nil)
}

// evacuateAll leaves no record in the log, so that a store which lacks space has only its segments to account for.
// The committer has taken a batch of requests, so RunCycle has none.
func (c *committer) evacuateAll() error {
	defer c.restartStallTimer()
	if err := c.evacuateSpans(0); err != nil {
		return err
	}
	return c.evacuateSpans(math.MaxInt)
}

// evacuateSpans finishes the running evacuation, or else one of up to spanCount spans.
func (c *committer) evacuateSpans(spanCount int) error {
	c.store.mutex.Lock()
	c.startEvacuation(min(spanCount, len(c.store.log.spans)))
	c.store.mutex.Unlock()
	for c.evacuation.spanCount > 0 {
		if err := c.commitUrgentEvacuation(); err != nil {
			return err
		}
	}
	return nil
}

// computeEvacuationBytes returns the space in the segments for the copies of loggedBytes and of stagedBytes more. It
// includes a quarter for their padding, and the end of each file that is too short for the next record.
func (u *usage) computeEvacuationBytes(stagedBytes int64) int64 {
	wastePercent := 100 * maxLoggedRecordBytes / max(u.smallestFileBytes-segmentHeaderBytes, maxLoggedRecordBytes)
	return (u.loggedBytes + stagedBytes) * (125 + wastePercent) / 100
}

// canEvacuate reports whether the allocated files can take all records in the log and stagedBytes more, besides the
// reserve of compaction. Without that condition:
//  1. The node acknowledges more stores from the log than its files can hold.
//  2. Another program fills the volume.
//  3. The node cannot evacuate, which blocks overwrites, a clean stop and the next start.
func (u *usage) canEvacuate(stagedBytes int64) bool {
	return !u.isVolumeFull && u.smallestFileBytes >= computeFileBytes(maxLoggedRecordBytes) &&
		u.diskBytes-u.writtenBytes >= u.computeCompactionReserveBytes()+u.computeEvacuationBytes(stagedBytes)
}
