package process

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// idleWindow is twice the resolution of the kernel's idle time, which is a sum over all cores.
	idleWindow = 20 * time.Millisecond
	// maxSamplesPerStart bounds the reads of the idle time after the first, which cost CPU time on a busy machine.
	maxSamplesPerStart = 5
	// minIdleShare is the share of idle cores below which the threads of serving processes begin to wait for a core.
	minIdleShare = 1.0 / 3
	// A machine that never has minUnloadedShare of its cores idle during the starts serves other load. Most of the CPU
	// time of a start follows it by over 100 ms, so such a machine would be saturated before minIdleShare shows it.
	minUnloadedShare = 3.0 / 4
	// loadedIntervalPercent leaves part of the delay to the stop of the previous nodes, and to the read of their log.
	loadedIntervalPercent = 80
	// The restart of a node with 50,000 records takes about 200 ms of CPU time, so starts that are maxStartInterval
	// apart occupy two cores. All starts together are delayed by at most about maxTotalStartDelay.
	maxStartInterval   = 100 * time.Millisecond
	maxTotalStartDelay = 4 * time.Second
	// With fewer than referenceCoreCount cores, both limits grow so that starts still occupy a quarter of the cores.
	referenceCoreCount = 8
)

// StartPacer spaces the starts of processes while the machine is busy. Processes that start together each get a fair
// share of the cores, which starves the relays, gateways and nodes that serve (journal/restarts.md).
type StartPacer struct {
	// maxInterval separates two starts on a saturated machine, and loadedInterval on one that serves other load.
	maxInterval, loadedInterval time.Duration
	// readIdleTime returns the mean time for which a core has been idle.
	readIdleTime func() (time.Duration, error)

	mutex sync.Mutex
	// idleTime is the result of readIdleTime at sampleTime.
	idleTime   time.Duration
	sampleTime time.Time
	// maxIdleShare is the highest share of idle cores since the first of the current starts.
	maxIdleShare float64
}

// NewStartPacer returns a StartPacer for processCount processes that share coreCount cores.
func NewStartPacer(processCount, coreCount int) *StartPacer {
	interval := min(maxStartInterval, maxTotalStartDelay/time.Duration(processCount))
	return &StartPacer{
		maxInterval:    interval * referenceCoreCount / time.Duration(min(coreCount, referenceCoreCount)),
		loadedInterval: interval * loadedIntervalPercent / 100, readIdleTime: readIdleTime,
	}
}

// WaitForTurn returns when the caller may start a process, or when ctx ends. It does not delay a single start, or any
// start on a system without /proc.
func (p *StartPacer) WaitForTurn(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previousTime := p.sampleTime
	deadline := previousTime.Add(p.maxInterval)
	if time.Now().After(deadline) {
		if idleTime, err := p.readIdleTime(); err == nil {
			p.idleTime, p.sampleTime, p.maxIdleShare = idleTime, time.Now(), 0
		}
		return
	}
	for window := idleWindow; ctx.Err() == nil; window = max(idleWindow, p.maxInterval/maxSamplesPerStart) {
		time.Sleep(min(window-time.Since(p.sampleTime), time.Until(deadline)))
		idleTime, err := p.readIdleTime()
		if err != nil {
			return
		}
		now := time.Now()
		idleShare := float64(idleTime-p.idleTime) / float64(max(now.Sub(p.sampleTime), idleWindow))
		p.idleTime, p.sampleTime, p.maxIdleShare = idleTime, now, max(p.maxIdleShare, idleShare)
		isDue := p.maxIdleShare >= minUnloadedShare || now.Sub(previousTime) >= p.loadedInterval
		if (isDue && idleShare >= minIdleShare) || !now.Before(deadline) {
			return
		}
	}
}

// readIdleTime covers only the cores on which this process may run.
func readIdleTime() (time.Duration, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	self, err := files.Self()
	if err != nil {
		return 0, err
	}
	status, statusErr := self.NewStatus()
	stat, statErr := files.Stat()
	return computeMeanIdleTime(stat.CPU, status.CpusAllowedList), errors.Join(statusErr, statErr)
}

// computeMeanIdleTime ignores those of allowedCores that are offline, which cores omits. A core that waits for
// I/O counts as busy, because the replay of a host log saturates the disk before the cores.
func computeMeanIdleTime(cores map[int64]procfs.CPUStat, allowedCores []uint64) time.Duration {
	var totalSeconds, coreCount float64
	for _, index := range allowedCores {
		if core, isOnline := cores[int64(index)]; isOnline {
			totalSeconds += core.Idle
			coreCount++
		}
	}
	return time.Duration(totalSeconds / max(coreCount, 1) * float64(time.Second))
}
