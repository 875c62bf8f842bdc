package acceptance

import (
	"context"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

// Deployment is the cluster of a test on one machine, for a caller with a load of its own.
type Deployment struct {
	// Target reaches all gateways or Go clients, and each element of Coordinators one of them.
	Target       target.Target
	Coordinators []target.Target

	machine *machine
}

// Deploy starts the servers of config. It ignores the load and the faults.
func Deploy(ctx context.Context, config Config) (*Deployment, error) {
	started := &Deployment{machine: &machine{config: config}}
	err := started.machine.deployNodes(ctx)
	if err == nil {
		started.Target, started.Coordinators, err = started.machine.startCoordinators(ctx)
	}
	if err != nil {
		started.Close()
		return nil, err
	}
	return started, nil
}

// ListServerPIDs returns the nodes, relays and gateways.
func (d *Deployment) ListServerPIDs() []int {
	pids := d.machine.listPIDsByRole()
	return slices.Concat(pids[report.RoleNodes], pids[report.RoleRelays], pids[report.RoleGateways])
}

// ListPausedPIDs returns the processes that the fault "pause" stops.
func (d *Deployment) ListPausedPIDs() ([]int, error) { return d.machine.listFaultyPIDs(pausedZones...) }

// Close removes the processes and their data.
func (d *Deployment) Close() { d.machine.cleanUp() }

// DisableNagle sets TCP_NODELAY on the current network sockets of the descendant pid.
func DisableNagle(pid int) error {
	return visitNetworkSockets(pid, map[string]bool{}, func(socket int) error {
		return os.NewSyscallError("setsockopt", unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	})
}
