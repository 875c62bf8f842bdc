package process

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/pacing"
)

const (
	// startDuration covers the replay and the recovery of a node with 50,000 records.
	startDuration = 1500 * time.Millisecond
	// maxHostStartDuration covers those of all nodes. A later start is that of a single node, while the others serve.
	maxHostStartDuration = 10 * time.Second
)

// packer keeps a set of processes on few CPUs.
type packer struct {
	policy    pacing.PackingPolicy
	selection cpuSelection
	// allowed holds the CPUs of this process, and selected those of them that the processes may use.
	allowed, selected []int
	processes         map[int]*packedProcess
	cpuTimes          map[int64]procfs.CPUStat
	windowStartTime   time.Time
	// idleShares holds the share of the last window in which each CPU was idle.
	idleShares map[int]float64
}

// packedProcess is what a packer knows of one process.
type packedProcess struct {
	startTime time.Time
	cpuTime   time.Duration
	// cpus are those that it was last given or has inherited.
	cpus []int
}

// PackProcesses keeps up to processCount children on as few of this process's CPUs as pacing.PackingPolicy allows,
// until ctx ends. startedPIDs reports each one that has started.
func PackProcesses(ctx context.Context, processCount int, startedPIDs <-chan int) {
	p := packer{windowStartTime: time.Now(), idleShares: map[int]float64{}, processes: map[int]*packedProcess{}}
	p.allowed, p.cpuTimes = listCPUs(), readCPUTimes()
	p.selected = p.allowed
	var load pacing.PackedLoad
	for ticks := time.Tick(pacing.UtilizationWindow); ; {
		select {
		case <-ctx.Done():
			if !load.IsShared() {
				p.selectCPUs(len(p.allowed)) // A node copies its log when it stops.
			}
			return
		case pid := <-startedPIDs:
			started := &packedProcess{startTime: time.Now(), cpus: p.allowed}
			p.processes[pid] = started
			p.selectCPUs(len(p.selected))
			started.cpus = p.allowed // The next window covers the threads that it is creating.
			continue
		case <-ticks:
		}
		if allowed := listCPUs(); !slices.Equal(allowed, p.allowed) {
			p.allowed = allowed
			p.selectCPUs(len(allowed))
		}
		load = p.measureLoad()
		load.NodeCount, load.HasRecentStart = processCount, p.isHostStarting(time.Now())
		p.selectCPUs(p.policy.ChooseCPUCount(load))
	}
}

func (p *packer) isHostStarting(now time.Time) (isStarting bool) {
	for _, process := range p.processes {
		if now.Sub(process.startTime) >= maxHostStartDuration {
			return false
		}
		isStarting = isStarting || now.Sub(process.startTime) < startDuration
	}
	return isStarting
}

// measureLoad ends a window, and forgets the processes that have ended.
func (p *packer) measureLoad() pacing.PackedLoad {
	startTime := p.windowStartTime
	p.windowStartTime = time.Now()
	var cpuTime time.Duration
	for pid, process := range p.processes {
		if current := readProcessCPUTime(pid); current == 0 {
			delete(p.processes, pid)
		} else {
			process.cpuTime, cpuTime = current, cpuTime+current-process.cpuTime
		}
	}
	elapsed := p.windowStartTime.Sub(startTime).Seconds()
	load := pacing.PackedLoad{
		CoreCount: cpuTime.Seconds() / elapsed, CPUCount: len(p.selected), MaxCPUCount: len(p.allowed),
	}
	previousTimes := p.cpuTimes
	p.cpuTimes = readCPUTimes()
	for _, cpu := range p.allowed {
		before, after := previousTimes[int64(cpu)], p.cpuTimes[int64(cpu)]
		idleShare := max(after.Idle+after.Iowait-before.Idle-before.Iowait, 0) / elapsed
		if p.idleShares[cpu] = idleShare; slices.Contains(p.selected, cpu) {
			load.IdleCoreCount += idleShare
		} else {
			load.OtherIdleCoreCount += idleShare
		}
	}
	return load
}

// selectCPUs gives the processes count of the allowed CPUs. A selection that follows all of them is a new one.
func (p *packer) selectCPUs(count int) {
	// A packed node preempts neither the previous one nor a gateway or relay that happens to run on its CPU.
	schedulingPolicy := uint32(unix.SCHED_BATCH)
	if count == len(p.allowed) {
		p.selection.resize(nil, 0)
		p.selected, schedulingPolicy = p.allowed, unix.SCHED_NORMAL
	} else if count != len(p.selected) {
		// Equally idle CPUs are in random order, so that the hosts in different containers of a machine choose others.
		candidates := slices.Clone(p.allowed)
		rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(p.idleShares[b], p.idleShares[a]) })
		p.selected = slices.Clone(p.selection.resize(candidates, count))
	}
	for pid, process := range p.processes {
		if !slices.Equal(process.cpus, p.selected) {
			process.cpus = p.selected
			scheduleThreads(pid, p.selected, schedulingPolicy)
		}
	}
}

// readCPUTimes returns nothing without /proc. All CPUs then seem equally busy.
func readCPUTimes() map[int64]procfs.CPUStat {
	fileSystem, _ := procfs.NewDefaultFS()
	statistics, _ := fileSystem.Stat()
	return statistics.CPU
}

// readProcessCPUTime returns 0 for a process that has ended.
func readProcessCPUTime(pid int) time.Duration {
	const schedulerClock = 2 // The clock ID is that of clock_getcpuclockid(3).
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpuTime)
	return time.Duration(cpuTime.Nano())
}

// scheduleThreads ignores failures, as for a thread that has ended, because they cost only CPU time. It leaves any
// policy other than SCHED_NORMAL and SCHED_BATCH as the operator has set it.
func scheduleThreads(pid int, cpus []int, schedulingPolicy uint32) {
	var allowed unix.CPUSet
	for _, cpu := range cpus {
		allowed.Set(cpu)
	}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		_ = unix.SchedSetaffinity(thread.PID, &allowed)
		current, err := unix.SchedGetAttr(thread.PID, 0)
		if err == nil && (current.Policy == unix.SCHED_NORMAL || current.Policy == unix.SCHED_BATCH) {
			_ = unix.SchedSetAttr(thread.PID, &unix.SchedAttr{Policy: schedulingPolicy, Nice: current.Nice}, 0)
		}
	}
}
