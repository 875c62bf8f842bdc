package report

import (
	"fmt"
	"strings"
)

// StageCommit is the part of the stage "store" from the arrival of a store at a node to its acknowledgement. It counts
// requests at nodes, and is reported with the writes. The other stages count names at gateways.
const StageCommit = "commit"

var stageNames = []string{"input", "batching", "query", "store", StageCommit, "reply"}

// Stages holds the durations that the servers have measured, by the name of the stage.
type Stages map[string]*Traffic

// GetSeries returns the reads or writes of stage, which it adds if absent.
func (s *Stages) GetSeries(stage string, isWrite bool) *Series {
	if *s == nil {
		*s = Stages{}
	}
	if (*s)[stage] == nil {
		(*s)[stage] = &Traffic{}
	}
	return (*s)[stage].GetSeries(isWrite)
}

// AddPart adds part partIndex of partCount nearly equal parts of other, whose sum is other.
func (s *Stages) AddPart(other Stages, partIndex, partCount int) {
	for stage := range other {
		for _, isWrite := range []bool{false, true} {
			part := Series{Histogram: map[int64]uint64{}}
			for bound, count := range other.GetSeries(stage, isWrite).Histogram {
				if share := (count + uint64(partIndex)) / uint64(partCount); share > 0 {
					part.Histogram[bound] = share
					part.Count += share
				}
			}
			s.GetSeries(stage, isWrite).Add(&part)
		}
	}
}

const stageTableLegend = "The stages are p50/p99 in ms, as the servers measure them. " +
	"COMMIT is the part of STORE at a node."

// buildStageTable returns a header, and a row for the reads and for the writes of each phase.
func (r *Report) buildStageTable() [][]string {
	rows := [][]string{strings.Fields("PHASE KIND " + strings.ToUpper(strings.Join(stageNames, " ")))}
	for _, phase := range r.Phases {
		for _, kind := range []string{"read", "write"} {
			row := []string{escapeName(phase.Name), kind}
			for _, stage := range stageNames {
				cell := "-"
				if traffic := phase.Usage.Stages[stage]; traffic != nil {
					if series := traffic.GetSeries(kind == "write"); series.Count > 0 {
						cell = series.formatMedianAndP99()
					}
				}
				row = append(row, cell)
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// Role is a kind of process, and a key of Usage.Roles.
type Role string

// The roles of an acceptance test. Go clients count as generators.
const (
	RoleNodes      Role = "nodes"
	RoleRelays     Role = "relays"
	RoleGateways   Role = "gateways"
	RoleGenerators Role = "generators"
)

// SchedulerUsage is the kernel's account of the threads of one Role.
type SchedulerUsage struct {
	UserSeconds   float64 `json:"user_seconds"`
	KernelSeconds float64 `json:"kernel_seconds"`
	// RunQueueSeconds is the time for which runnable threads waited for a core.
	RunQueueSeconds float64 `json:"run_queue_seconds"`
	// WakeupCount counts the times that a thread got a core, after a wait or a preemption.
	WakeupCount float64 `json:"wakeup_count"`
}

// AddRole adds usage to the element of Roles for role.
func (u *Usage) AddRole(role Role, usage SchedulerUsage) {
	if u.Roles == nil {
		u.Roles = map[Role]SchedulerUsage{}
	}
	sum := u.Roles[role]
	u.Roles[role] = SchedulerUsage{
		UserSeconds: sum.UserSeconds + usage.UserSeconds, KernelSeconds: sum.KernelSeconds + usage.KernelSeconds,
		RunQueueSeconds: sum.RunQueueSeconds + usage.RunQueueSeconds, WakeupCount: sum.WakeupCount + usage.WakeupCount,
	}
}

const roleTableLegend = "USER and KERNEL are cores, and RUNNABLE is the mean number of threads that wait for one."

// buildRoleTable returns a header and a row for each role in each phase.
func (r *Report) buildRoleTable() [][]string {
	rows := [][]string{{"PHASE", "ROLE", "USER", "KERNEL", "RUNNABLE", "WAKEUPS/S"}}
	for _, phase := range r.Phases {
		for _, role := range []Role{RoleNodes, RoleRelays, RoleGateways, RoleGenerators} {
			usage, scale := phase.Usage.Roles[role], divide(1, phase.DurationSeconds)
			rows = append(rows, []string{
				escapeName(phase.Name), string(role), fmt.Sprintf("%.2f", usage.UserSeconds*scale),
				fmt.Sprintf("%.2f", usage.KernelSeconds*scale), fmt.Sprintf("%.2f", usage.RunQueueSeconds*scale),
				fmt.Sprintf("%.0f", usage.WakeupCount*scale),
			})
		}
	}
	return rows
}

// DiskUsage is the kernel's account of the disks that hold the nodes' data. It includes other processes.
type DiskUsage struct {
	WriteCount   float64 `json:"write_count"`
	WrittenBytes float64 `json:"written_bytes"`
	// BusySeconds is the part of DiskSeconds in which a request was in flight. Both are sums over the disks.
	BusySeconds float64 `json:"busy_seconds"`
	DiskSeconds float64 `json:"disk_seconds"`
}

func (u *DiskUsage) add(other DiskUsage) {
	u.WriteCount += other.WriteCount
	u.WrittenBytes += other.WrittenBytes
	u.BusySeconds += other.BusySeconds
	u.DiskSeconds += other.DiskSeconds
}

// formatRates returns the writes per second, the megabytes per second and the mean utilization.
func (u *DiskUsage) formatRates(durationSeconds float64) []string {
	if u.DiskSeconds == 0 {
		return []string{"-", "-", "-"}
	}
	return []string{
		fmt.Sprintf("%.0f", u.WriteCount/durationSeconds), fmt.Sprintf("%.0f", u.WrittenBytes/1e6/durationSeconds),
		fmt.Sprintf("%.0f%%", 100*u.BusySeconds/u.DiskSeconds),
	}
}
