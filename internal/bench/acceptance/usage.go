package acceptance

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// scrapeLead is how long before the end of a phase its nodes are scraped, so that the next fault has not begun.
const scrapeLead = 500 * time.Millisecond

// sectorBytes is the unit of /proc/diskstats for every disk.
const sectorBytes = 512

// counterSet holds the last value of some cumulative counters.
type counterSet[Key comparable] map[Key]float64

// update returns the increase of the counter of key. A new counter starts at 0.
func (c counterSet[Key]) update(key Key, value float64) float64 {
	increase := max(0, value-c[key])
	c[key] += increase
	return increase
}

func (m *machine) listGatewayPIDs() (pids []int) {
	for _, gateway := range m.gateways {
		if gateway.IsRunning() {
			pids = append(pids, gateway.PID())
		}
	}
	return pids
}

// listPIDsByRole returns the processes of this machine.
func (m *machine) listPIDsByRole() map[report.Role][]int {
	pids := map[report.Role][]int{report.RoleGateways: m.listGatewayPIDs(), report.RoleGenerators: {os.Getpid()}}
	for _, current := range m.supervisors {
		pids[report.RoleNodes] = append(pids[report.RoleNodes], current.listNodePIDs()...)
		pids[report.RoleRelays] = append(pids[report.RoleRelays], current.listRelayPIDs()...)
	}
	return pids
}

// measureCPU records the CPU time of each kind of process, the machine's steal time and its disk's usage in seconds.
func (m *machine) measureCPU(ctx context.Context, seconds []report.Window) error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	userTimes, kernelTimes, machineCounters := counterSet[int]{}, counterSet[int]{}, counterSet[string]{}
	for elapsed := range len(seconds) + 1 {
		if err := sleepUntil(ctx, m.startTime.Add(time.Duration(elapsed)*time.Second)); err != nil {
			return err
		}
		var usage report.Usage
		for role, pids := range m.listPIDsByRole() {
			for _, pid := range pids {
				stat := readStat(pid)
				usage.AddRole(role, report.SchedulerUsage{
					UserSeconds:   userTimes.update(pid, procfs.ProcStat{UTime: stat.UTime}.CPUTime()),
					KernelSeconds: kernelTimes.update(pid, procfs.ProcStat{STime: stat.STime}.CPUTime()),
				})
			}
		}
		getCPUSeconds := func(role report.Role) float64 {
			return usage.Roles[role].UserSeconds + usage.Roles[role].KernelSeconds
		}
		usage.NodeCPUSeconds, usage.RelayCPUSeconds = getCPUSeconds(report.RoleNodes), getCPUSeconds(report.RoleRelays)
		usage.GatewayCPUSeconds = getCPUSeconds(report.RoleGateways)
		usage.GeneratorCPUSeconds = getCPUSeconds(report.RoleGenerators)
		stat, err := system.Stat()
		if err != nil {
			return err
		}
		usage.StealSeconds = machineCounters.update("steal", stat.CPUTotal.Steal)
		usage.Disk = m.measureDisk(machineCounters)
		if elapsed > 0 { // The first sample covers the time before the measurement.
			m.addUsage(&seconds[elapsed-1], usage)
		}
	}
	return nil
}

// addUsage may be called by concurrent tasks.
func (m *machine) addUsage(second *report.Window, usage report.Usage) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	second.Usage.Add(usage)
}

// measureDisk returns the usage in the second since the previous call. It is zero for a machine without nodes, and for
// data that is not on a block device.
func (m *machine) measureDisk(counters counterSet[string]) report.DiskUsage {
	device, diskErr := findDisk(m.directory)
	system, systemErr := blockdevice.NewDefaultFS()
	if len(m.supervisors) == 0 || diskErr != nil || systemErr != nil {
		return report.DiskUsage{}
	}
	disks, _ := system.ProcDiskstats()
	for _, disk := range disks {
		if fmt.Sprintf("%d:%d", disk.MajorNumber, disk.MinorNumber) == device {
			return report.DiskUsage{
				WriteCount:   counters.update("writes", float64(disk.WriteIOs)),
				WrittenBytes: counters.update("sectors", float64(disk.WriteSectors)) * sectorBytes,
				BusySeconds:  counters.update("busy", float64(disk.IOsTotalTicks)/1000), DiskSeconds: 1,
			}
		}
	}
	return report.DiskUsage{}
}

// sampleNodes divides the syncs, stages and scheduler statistics of each phase evenly among its seconds, and records
// the size of the processes at its end. A scrape delays a server, so each one is scraped only once per phase.
func (m *machine) sampleNodes(ctx context.Context, seconds []report.Window) error {
	boundaries := []time.Duration{0}
	for _, period := range m.schedule.listPhases() {
		boundaries = append(boundaries, period.Start, period.End)
	}
	slices.Sort(boundaries)
	scraper, threads, start := metricScraper{}, threadCounters{counterSet[int]{}, counterSet[int]{}}, time.Duration(0)
	for _, end := range slices.Compact(boundaries) {
		if err := sleepUntil(ctx, m.startTime.Add(end-scrapeLead)); err != nil {
			return err
		}
		phaseSeconds := seconds[start/time.Second : end/time.Second]
		sums, pids, scale := m.scrapeServers(ctx, scraper), m.listPIDsByRole(), 1/float64(max(len(phaseSeconds), 1))
		usage := report.Usage{
			SyncCount: sums.syncCount * scale,
			MaxNode:   measureMaxSize(pids[report.RoleNodes]), MaxRelay: measureMaxSize(pids[report.RoleRelays]),
		}
		for role := range pids {
			usage.AddRole(role, threads.measureIncrease(pids[role], scale))
		}
		stages := sums.buildStages()
		for index := range phaseSeconds {
			usage.Stages = nil
			usage.Stages.AddPart(stages, index, len(phaseSeconds))
			m.addUsage(&phaseSeconds[index], usage)
		}
		start = end
	}
	return nil
}

// threadCounters holds the scheduler statistics of each thread ID. Linux has none for a whole process.
type threadCounters struct{ runQueueSeconds, wakeupCounts counterSet[int] }

// measureIncrease returns the increase for all threads of pids since the previous call, multiplied by scale.
func (c threadCounters) measureIncrease(pids []int, scale float64) (usage report.SchedulerUsage) {
	for _, pid := range pids {
		threads, _ := procfs.AllThreads(pid) // A fault can kill the process at any time.
		for _, thread := range threads {
			stat, _ := thread.Schedstat()
			usage.RunQueueSeconds += c.runQueueSeconds.update(thread.PID, float64(stat.WaitingNanoseconds)/1e9) * scale
			usage.WakeupCount += c.wakeupCounts.update(thread.PID, float64(stat.RunTimeslices)) * scale
		}
	}
	return usage
}

// measureMaxSize returns the most sockets and the most resident memory of those of pids that exist.
func measureMaxSize(pids []int) (largest report.ProcessSize) {
	for _, pid := range pids {
		entry, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		files, _ := entry.FileDescriptorTargets() // A fault can kill the process at any time.
		sockets := slices.DeleteFunc(files, func(file string) bool { return !strings.HasPrefix(file, "socket:") })
		largest.KeepMaximum(report.ProcessSize{
			SocketCount: len(sockets), ResidentBytes: readStat(pid).ResidentMemory(),
		})
	}
	return largest
}
