package process

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// idleWindow is twice the resolution of the kernel's idle time, which is a sum over all cores.
	idleWindow = 20 * time.Millisecond
	// minIdleShare is the share of idle cores below which the threads of serving processes begin to wait for a core.
	minIdleShare = 1.0 / 3
	// The restart of a node with 50,000 records takes about 200 ms of CPU time, so starts that are maxStartInterval
	// apart occupy two cores. All starts together are delayed by at most about maxTotalStartDelay.
	maxStartInterval   = 100 * time.Millisecond
	maxTotalStartDelay = 4 * time.Second
)

// StartPacer spaces the starts of processes while the machine is busy. Processes that start together each get a fair
// share of the cores, which starves the relays, gateways and nodes that serve (journal/transfer.md).
type StartPacer struct {
	maxInterval time.Duration
	// readIdleTime returns the mean time for which a core has been idle.
	readIdleTime func() (time.Duration, error)

	mutex sync.Mutex
	// idleTime is the result of readIdleTime at sampleTime.
	idleTime   time.Duration
	sampleTime time.Time
}

// NewStartPacer returns a StartPacer for processCount processes.
func NewStartPacer(processCount int) *StartPacer {
	return &StartPacer{
		maxInterval:  min(maxStartInterval, maxTotalStartDelay/time.Duration(processCount)),
		readIdleTime: readIdleTime,
	}
}

// WaitForTurn returns when the caller may start a process, or when ctx ends. It does not delay a single start, or any
// start on a system without /proc.
func (p *StartPacer) WaitForTurn(ctx context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	deadline := p.sampleTime.Add(p.maxInterval)
	for ctx.Err() == nil {
		time.Sleep(min(idleWindow-time.Since(p.sampleTime), time.Until(deadline)))
		idleTime, err := p.readIdleTime()
		if err != nil {
			return
		}
		now := time.Now()
		isIdle := float64(idleTime-p.idleTime) >= minIdleShare*float64(now.Sub(p.sampleTime))
		p.idleTime, p.sampleTime = idleTime, now
		if isIdle || !now.Before(deadline) {
			return
		}
	}
}

func readIdleTime() (time.Duration, error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := files.Stat()
	meanSeconds := (stat.CPUTotal.Idle + stat.CPUTotal.Iowait) / float64(max(len(stat.CPU), 1))
	return time.Duration(meanSeconds * float64(time.Second)), err
}
