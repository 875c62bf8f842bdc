package acceptance

import (
	"context"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// scrapeLead is how long before the end of a phase its nodes are scraped, so that the next fault has not begun.
const scrapeLead = 500 * time.Millisecond

var syncCountPattern = regexp.MustCompile(`(?m)^quoreg_node_commits_total (\S+)$`)

// counterSet holds the last value of one cumulative counter for each process ID.
type counterSet map[int]float64

// update returns the increase of the counter of pid. That of a new process starts at 0.
func (c counterSet) update(pid int, value float64) float64 {
	increase := max(0, value-c[pid])
	c[pid] += increase
	return increase
}

// addCPUTime returns the CPU seconds that pids have used since the previous call.
func (c counterSet) addCPUTime(pids ...int) (seconds float64) {
	for _, pid := range pids {
		seconds += c.update(pid, readStat(pid).CPUTime())
	}
	return seconds
}

func (m *machine) listGatewayPIDs() (pids []int) {
	for _, gateway := range m.gateways {
		if gateway.IsRunning() {
			pids = append(pids, gateway.PID())
		}
	}
	return pids
}

// measureCPU records the CPU time of each kind of process, and the machine's steal time, in seconds.
func (m *machine) measureCPU(ctx context.Context, seconds []report.Window) error {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	const stealKey = 0 // No process has this ID.
	counters := counterSet{}
	for elapsed := range len(seconds) + 1 {
		if err := sleepUntil(ctx, m.startTime.Add(time.Duration(elapsed)*time.Second)); err != nil {
			return err
		}
		usage := &report.Usage{} // The first sample covers the time before the measurement, and is discarded.
		if elapsed > 0 {
			usage = &seconds[elapsed-1].Usage
		}
		for _, current := range m.supervisors {
			usage.NodeCPUSeconds += counters.addCPUTime(current.listNodePIDs()...)
			usage.RelayCPUSeconds += counters.addCPUTime(current.listRelayPIDs()...)
		}
		usage.GatewayCPUSeconds = counters.addCPUTime(m.listGatewayPIDs()...)
		usage.GeneratorCPUSeconds = counters.addCPUTime(os.Getpid())
		stat, err := system.Stat()
		if err != nil {
			return err
		}
		usage.StealSeconds = counters.update(stealKey, stat.CPUTotal.Steal)
	}
	return nil
}

// sampleNodes records the mean rate of syncs of each phase in its seconds, and the size of the processes at its end. A
// scrape delays a node, so each node is scraped only once per phase.
func (m *machine) sampleNodes(ctx context.Context, seconds []report.Window) error {
	boundaries := []time.Duration{0}
	for _, period := range m.schedule.listPhases() {
		boundaries = append(boundaries, period.Start, period.End)
	}
	slices.Sort(boundaries)
	counters, start := counterSet{}, time.Duration(0)
	for _, end := range slices.Compact(boundaries) {
		if err := sleepUntil(ctx, m.startTime.Add(end-scrapeLead)); err != nil {
			return err
		}
		syncCount := 0.0
		var maxNode, maxRelay report.ProcessSize
		for _, current := range m.supervisors {
			syncCount += current.scrapeSyncs(ctx, counters)
			maxNode.KeepMaximum(measureMaxSize(current.listNodePIDs()))
			maxRelay.KeepMaximum(measureMaxSize(current.listRelayPIDs()))
		}
		for index := start / time.Second; index < end/time.Second; index++ {
			seconds[index].Usage.SyncCount = syncCount / (end - start).Seconds()
			seconds[index].Usage.MaxNode, seconds[index].Usage.MaxRelay = maxNode, maxRelay
		}
		start = end
	}
	return nil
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
		largest.KeepMaximum(report.ProcessSize{SocketCount: len(sockets), ResidentBytes: readStat(pid).ResidentMemory()})
	}
	return largest
}

// scrapeSyncs returns the syncs since the previous call, of the nodes that are not paused and answer.
func (s *supervisor) scrapeSyncs(ctx context.Context, counters counterSet) (syncCount float64) {
	for index := range s.nodes.count {
		pids := s.listPIDs(formatNodeName(index))
		if len(pids) == 0 || readStat(pids[0]).State == "T" {
			continue
		}
		metrics, _ := fetchHTTP(ctx, s.nodes.getHTTPAddress(index), "/metrics", statusTimeout)
		if match := syncCountPattern.FindSubmatch(metrics); match != nil {
			total, _ := strconv.ParseFloat(string(match[1]), 64)
			syncCount += counters.update(pids[0], total)
		}
	}
	return syncCount
}
