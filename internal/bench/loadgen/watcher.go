package loadgen

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/checker"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

const resubscribeDelay = 100 * time.Millisecond

// watchedRecord locates the record of an event. stateIndex is negative if the watcher has none.
type watchedRecord struct {
	stateIndex  int
	recordIndex uint32
}

// watcher follows the records of one selection, and checks and measures their events.
type watcher struct {
	run       *Run
	store     target.Watchable
	selection target.Selection
	// The watched records are recordIndexes, which is ascending, or if that is nil those of indexRange.
	recordIndexes []uint32
	indexRange    numberRange
	recorder      *lagRecorder
	// synced receives the result of the first subscription.
	synced chan error

	mutex     sync.Mutex
	checker   *checker.Watcher
	hasSynced bool
	records   []watchedRecord
	lags      []time.Duration
}

func (w *watcher) countRecords() int { return len(w.recordIndexes) + w.indexRange.getLength() }

func (w *watcher) getRecordIndex(stateIndex int) uint32 {
	if w.recordIndexes != nil {
		return w.recordIndexes[stateIndex]
	}
	return uint32(w.indexRange.start + stateIndex)
}

// findRecord returns the only record that can have name.
func (w *watcher) findRecord(name string) watchedRecord {
	index := w.run.records.findCandidateIndex(name)
	if w.recordIndexes != nil {
		if stateIndex, isFound := slices.BinarySearch(w.recordIndexes, uint32(index)); isFound {
			return watchedRecord{stateIndex, uint32(index)}
		}
	} else if index >= w.indexRange.start && index < w.indexRange.end {
		return watchedRecord{index - w.indexRange.start, uint32(index)}
	}
	return watchedRecord{stateIndex: -1}
}

// followSelection subscribes again, at the next gateway, after each error that follows the first snapshot.
func (w *watcher) followSelection(ctx context.Context, sessionIndex int) {
	for ; ; sessionIndex++ {
		err := w.store.Watch(ctx, sessionIndex, w.selection, w.handleEvents)
		if !w.hasSynced {
			w.synced <- err
		}
		if !w.hasSynced || ctx.Err() != nil {
			return
		}
		w.run.recordError(fmt.Errorf("watch: %w", err))
		w.recorder.recordFailure(readClock() - w.run.watchers.getOrigin())
		time.Sleep(resubscribeDelay)
	}
}

func (w *watcher) handleEvents(events []quoreg.Event) {
	// The end of the first snapshot lets the run set its origin, which must not apply to that snapshot.
	now, origin := readClock(), w.run.watchers.getOrigin()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lags = w.lags[:0]
	for chunk := range slices.Chunk(events, prefetchCount) {
		w.records = w.records[:0]
		for index := range chunk {
			record := w.findRecord(chunk[index].Name)
			if record.stateIndex >= 0 && len(chunk) > 1 {
				w.checker.PrefetchState(record.stateIndex, record.recordIndex)
			}
			w.records = append(w.records, record)
		}
		for index, record := range w.records {
			w.handleEvent(&chunk[index], record, now)
		}
	}
	w.recorder.recordEvents(now-origin, len(events), w.lags)
}

func (w *watcher) handleEvent(event *quoreg.Event, record watchedRecord, now time.Duration) {
	switch {
	case event.Kind == quoreg.EventSnapshot:
		w.checker.BeginSnapshot()
	case event.Kind == quoreg.EventSynced:
		w.checker.EndSnapshot()
		if !w.hasSynced { // The traffic has not started.
			w.reportOmissions(0, "at the end of its snapshot")
			w.hasSynced = true
			w.synced <- nil
		}
	case record.stateIndex < 0 || w.run.records.getName(record.recordIndex) != event.Name:
		// A prefix can match the names of other generators and of earlier runs.
		if w.recordIndexes != nil || !strings.HasPrefix(event.Name, w.selection.Prefix) {
			w.checker.ReportStrayEvent(event.Name)
		}
	case event.Kind == quoreg.EventDelete:
		w.checker.CheckDeletion(record.stateIndex, record.recordIndex)
	default:
		lag, isNew := w.checker.CheckValue(record.stateIndex, record.recordIndex, event.Value, int64(now))
		if isNew {
			w.lags = append(w.lags, lag)
		}
	}
}

// findOmission returns the first state index from start whose record is not complete, or countRecords.
func (w *watcher) findOmission(start int) int {
	now := int64(readClock())
	for start < w.countRecords() && w.checker.IsComplete(start, w.getRecordIndex(start), now) {
		start++
	}
	return start
}

func (w *watcher) reportOmissions(start int, occasion string) {
	for index := w.findOmission(start); index < w.countRecords(); index = w.findOmission(index + 1) {
		w.checker.ReportOmission(index, w.getRecordIndex(index), occasion)
	}
}

// waitUntilComplete reports each record whose last write has not been delivered by deadline.
func (w *watcher) waitUntilComplete(deadline time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := w.findOmission(0)
	for ; index < w.countRecords() && readClock() < deadline; index = w.findOmission(index) {
		w.mutex.Unlock()
		time.Sleep(completionPollInterval)
		w.mutex.Lock()
	}
	w.reportOmissions(index, fmt.Sprintf("%v after the last write", completionTimeout))
}
