package loadgen

import (
	"context"
	"math"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/platform/process"
)

// progressDelay lets most operations of a second end before Load.OnSecond receives it.
const progressDelay = 200 * time.Millisecond

// collectResults builds r.result while the run lasts.
func (r *Run) collectResults(ctx context.Context) {
	defer close(r.isFinished)
	defer context.AfterFunc(ctx, r.endSchedule)()
	isDrained := make(chan struct{})
	go func() {
		r.tasks.Wait()
		close(isDrained)
	}()
	waitUntil := func(moment time.Duration) (isRunning bool) {
		select {
		case <-time.After(r.origin + moment - readClock()):
			return true
		case <-isDrained:
			return false
		}
	}
	waitUntil(0)
	initialCPUTime, initialStats := process.ReadCPUTime(), r.store.GetClientStats()
	secondIndex := 0
	for ; waitUntil(time.Duration(secondIndex+1)*time.Second + progressDelay); secondIndex++ {
		r.collectCells()
		r.finishSecond(secondIndex)
	}
	r.result.CPUSeconds = (process.ReadCPUTime() - initialCPUTime).Seconds()
	r.result.Client = r.store.GetClientStats().Subtract(initialStats)
	r.closeSessions()
	r.finishWatchers()
	r.recordFinalGaps()
	r.collectCells()
	for ; secondIndex < r.countSeconds(); secondIndex++ {
		r.finishSecond(secondIndex)
	}
	r.finishReport()
}

func getWindow(windows *[]report.Window, index int) *report.Window {
	for len(*windows) <= index {
		*windows = append(*windows, report.Window{})
	}
	return &(*windows)[index]
}

// listWindows returns the windows of r.result that include a slot.
func (r *Run) listWindows(key slot) (windows []*report.Window) {
	if key.secondIndex >= 0 {
		windows = append(windows, &r.result.Total, getWindow(&r.result.Seconds, int(key.secondIndex)))
	}
	if key.phaseIndex >= 0 {
		windows = append(windows, getWindow(&r.result.Phases, int(key.phaseIndex)))
	}
	return windows
}

func (r *Run) collectCells() {
	for _, current := range r.streams {
		current.mutex.Lock()
		cells := current.recorder.takeCells()
		current.mutex.Unlock()
		for key, measurements := range cells {
			for _, window := range r.listWindows(key) {
				addCell(window, measurements, current.isWrite)
			}
		}
	}
	r.collectEvents()
}

// recordFinalGaps records an outage that lasts until the end of the run.
func (r *Run) recordFinalGaps() {
	for _, current := range r.streams {
		for class := range classCount {
			if class == classAll || current.recorder.completions[class].Load() > 0 {
				current.recorder.recordGap(class, r.timeline.getEndTime())
			}
		}
	}
}

func (r *Run) countSeconds() int { return int(math.Ceil(r.timeline.getEndTime().Seconds())) }

func (r *Run) finishSecond(index int) {
	if index >= r.countSeconds() {
		return
	}
	second := getWindow(&r.result.Seconds, index)
	second.StartSeconds = float64(index)
	second.DurationSeconds = min(1, r.timeline.getEndTime().Seconds()-float64(index))
	if r.load.OnSecond != nil {
		r.load.OnSecond(second)
	}
}

func (r *Run) finishReport() {
	endTime, phases := r.timeline.getEndTime(), *r.timeline.phases.Load()
	r.result.Total.Name, r.result.Total.DurationSeconds = "total", endTime.Seconds()
	for index := len(phases) - 1; index >= 0; index-- {
		window, startTime := getWindow(&r.result.Phases, index), min(phases[index].Start, endTime)
		window.Name = phases[index].Name
		window.StartSeconds = startTime.Seconds()
		window.DurationSeconds = (endTime - startTime).Seconds()
		endTime = startTime
	}
	if message := r.firstError.Load(); message != nil {
		r.result.FirstError = *message
	}
}
