package loadgen

import (
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// latencyResolution bounds the scheduled times of the operations of a batch that share one histogram update. All of
// them get the latency of the oldest.
const latencyResolution = 100 * time.Microsecond

// cell holds the measurements of one slot.
type cell [classCount]report.Series

// recorder holds the measurements of a stream until they are collected. The stream's mutex protects it.
type recorder struct {
	timeline    *timeline
	records     *recordSet
	completions *completionTimes
	cells       map[slot]*cell
	lastSlot    slot
	lastCell    *cell
}

// getCell returns the cell for moment, and the end of its slot.
func (r *recorder) getCell(moment time.Duration) (*cell, time.Duration) {
	key, endTime := r.timeline.findSlot(moment)
	if r.lastCell == nil || key != r.lastSlot {
		if r.cells[key] == nil {
			r.cells[key] = &cell{}
		}
		r.lastSlot, r.lastCell = key, r.cells[key]
	}
	return r.lastCell, endTime
}

func (r *recorder) takeCells() (cells map[slot]*cell) {
	cells, r.cells, r.lastCell = r.cells, map[slot]*cell{}, nil
	return cells
}

// getFirstClass returns the first class to record. Without special records, classAll is the only one.
func (r *recorder) getFirstClass() recordClass {
	if r.records.classes == nil {
		return classAll
	}
	return classOrdinary
}

func (r *recorder) recordRequest(request span, operations []operation, endTime time.Duration) {
	var completedCounts [classCount]uint64
	var end int
	for start := 0; start < request.count; start = end {
		scheduledTime := request.getTime(start)
		target, slotEnd := r.getCell(scheduledTime)
		end = request.findOffset(start, min(slotEnd, scheduledTime+latencyResolution))
		var successCounts, errorCounts [classCount]uint64
		for index := start; index < end; index++ {
			if class := operations[index].class; operations[index].hasFailed {
				errorCounts[class]++
				errorCounts[classAll]++
			} else {
				successCounts[class]++
			}
		}
		successCounts[classAll] = uint64(end-start) - errorCounts[classAll]
		for class := r.getFirstClass(); class < classCount; class++ {
			target[class].RecordErrors(errorCounts[class])
			if successCounts[class] > 0 {
				target[class].RecordLatency(endTime-scheduledTime, successCounts[class])
				completedCounts[class] += successCounts[class]
			}
		}
	}
	target, _ := r.getCell(endTime)
	for class := r.getFirstClass(); class < classCount; class++ {
		if completedCounts[class] > 0 {
			target[class].CompletedCount += completedCounts[class]
			r.recordGap(class, endTime)
		}
	}
}

// recordGap ends the current gap between completions at endTime, and records it in every slot that it overlaps. The
// shared time is written at most once per latencyResolution.
func (r *recorder) recordGap(class recordClass, endTime time.Duration) {
	startTime := time.Duration(r.completions[class].Load())
	if endTime-startTime < latencyResolution || !r.completions[class].CompareAndSwap(int64(startTime), int64(endTime)) {
		return
	}
	for moment := startTime; moment < endTime; {
		var target *cell
		target, moment = r.getCell(moment)
		target[class].LongestGap = max(target[class].LongestGap, report.ToMilliseconds(endTime-startTime))
	}
}

// recordDrops counts operations that were never sent. They have no record, and so no class but classAll.
func (r *recorder) recordDrops(dropped span) {
	var end int
	for start := 0; start < dropped.count; start = end {
		target, slotEnd := r.getCell(dropped.getTime(start))
		end = dropped.findOffset(start, slotEnd)
		target[classAll].RecordErrors(uint64(end - start))
		target[classAll].DroppedCount += uint64(end - start)
	}
}

// addCell adds measurements to window. Drops count as errors of every class in the cell, so that overload cannot make
// the latency of a class appear lower.
func addCell(window *report.Window, measurements *cell, isWrite bool) {
	window.GetSeries(isWrite).Add(&measurements[classAll])
	for class, name := range classNames {
		if source := &measurements[class]; source.Count > 0 || source.CompletedCount > 0 || source.LongestGap > 0 {
			series := window.GetClass(name).GetSeries(isWrite)
			series.Add(source)
			series.RecordErrors(measurements[classAll].DroppedCount)
			series.DroppedCount += measurements[classAll].DroppedCount
		}
	}
}
