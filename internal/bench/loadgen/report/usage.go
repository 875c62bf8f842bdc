package report

import "fmt"

// Usage holds the resources that the machines of an acceptance test used during a window.
type Usage struct {
	NodeCPUSeconds      float64 `json:"node_cpu_seconds"`
	RelayCPUSeconds     float64 `json:"relay_cpu_seconds"`
	GatewayCPUSeconds   float64 `json:"gateway_cpu_seconds"`
	GeneratorCPUSeconds float64 `json:"generator_cpu_seconds"`
	// StealSeconds is the CPU time that the hypervisor withheld from runnable virtual processors.
	StealSeconds float64 `json:"steal_seconds"`
	SyncCount    float64 `json:"sync_count"`
	// MaxNode and MaxRelay hold the highest values of any one such process, sampled near the end of each phase.
	MaxNode  ProcessSize             `json:"max_node,omitzero"`
	MaxRelay ProcessSize             `json:"max_relay,omitzero"`
	Roles    map[Role]SchedulerUsage `json:"roles,omitempty"`
	Disk     DiskUsage               `json:"disk,omitzero"`
	Stages   Stages                  `json:"stages,omitempty"`
}

// ProcessSize describes the resources that a process holds at one time.
type ProcessSize struct {
	// SocketCount includes listeners and Unix sockets.
	SocketCount   int `json:"socket_count"`
	ResidentBytes int `json:"resident_bytes"`
}

// KeepMaximum raises each field of s to that of other.
func (s *ProcessSize) KeepMaximum(other ProcessSize) {
	s.SocketCount, s.ResidentBytes = max(s.SocketCount, other.SocketCount), max(s.ResidentBytes, other.ResidentBytes)
}

// Add merges other into u.
func (u *Usage) Add(other Usage) {
	u.NodeCPUSeconds += other.NodeCPUSeconds
	u.RelayCPUSeconds += other.RelayCPUSeconds
	u.GatewayCPUSeconds += other.GatewayCPUSeconds
	u.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	u.StealSeconds += other.StealSeconds
	u.SyncCount += other.SyncCount
	u.MaxNode.KeepMaximum(other.MaxNode)
	u.MaxRelay.KeepMaximum(other.MaxRelay)
	for role, usage := range other.Roles {
		u.AddRole(role, usage)
	}
	u.Disk.add(other.Disk)
	u.Stages.AddPart(other.Stages, 0, 1)
}

const usageTableLegend = "CPU is the microseconds per operation of nodes, relays and gateways, and then with the " +
	"generators and their Go clients. SOCKETS and MiB are the highest of one node and of one relay. " +
	"WRITES/S, MB/S and BUSY describe the disks of the nodes."

// buildUsageTable returns a header and a row for each of the phases of DeriveFaultPhases.
func (r *Report) buildUsageTable() [][]string {
	rows := [][]string{{"PHASE", "CPU us", "SOCKETS", "MiB", "ROUND TRIP", "WRITES/S", "MB/S", "BUSY"}}
	for _, phase := range r.Phases {
		usage, roundTrip := phase.Usage, "-"
		if phase.RoundTrips.Count > 0 {
			roundTrip = phase.RoundTrips.formatMedianAndP99()
		}
		serverSeconds := usage.NodeCPUSeconds + usage.RelayCPUSeconds + usage.GatewayCPUSeconds
		scale := divide(1e6, float64(phase.CountCompletions()))
		rows = append(rows, append([]string{
			escapeName(phase.Name),
			fmt.Sprintf("%.1f/%.1f", serverSeconds*scale, (serverSeconds+usage.GeneratorCPUSeconds)*scale),
			fmt.Sprintf("%d/%d", usage.MaxNode.SocketCount, usage.MaxRelay.SocketCount),
			fmt.Sprintf("%d/%d", usage.MaxNode.ResidentBytes>>20, usage.MaxRelay.ResidentBytes>>20), roundTrip,
		}, usage.Disk.formatRates(phase.DurationSeconds)...))
	}
	return rows
}
