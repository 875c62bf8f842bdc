package acceptance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// faultyZone has the faults of a single zone or node.
	faultyZone = 2
	// cutOffInterval bounds the time for which a connection that a cut-off process opens can receive.
	cutOffInterval = 50 * time.Millisecond
	// slowDiskWriteRate is the writes per second and node of a slow disk, on which a commit then takes 100 ms or more.
	slowDiskWriteRate = 10
	// checkStopInterval spaces the runs of check-stop, each of which opens a TLS connection to every node.
	checkStopInterval = 200 * time.Millisecond
)

// The killed zones differ from the paused ones, so that the quorum then depends on members that missed writes. They
// include faultyZone, so that no later fault takes a quorum down if their recovery is slow.
var (
	pausedZones = []int{0, 1}
	killedZones = []int{faultyZone, 3}
)

// listFaultyPIDs returns this machine's nodes in zones, and its relays in the first of them. A fault of two zones thus
// covers both a failed machine and failed nodes behind a working relay.
func (m *machine) listFaultyPIDs(zones ...int) (pids []int, err error) {
	for _, host := range m.listLocalHosts(zones...) {
		nodePIDs := host.supervisor.listNodePIDs()
		if len(nodePIDs) != host.members.count {
			return nil, fmt.Errorf("%s runs %d nodes, expected %d", host.name, len(nodePIDs), host.members.count)
		}
		pids = append(pids, nodePIDs...)
		if host.zone == zones[0] {
			pids = append(pids, host.supervisor.listRelayPIDs()...)
		}
	}
	return pids, nil
}

func (m *machine) pauseZones(ctx context.Context, endTime time.Time) (time.Duration, error) {
	pids, err := m.listFaultyPIDs(pausedZones...)
	if err != nil {
		return 0, err
	}
	err = errors.Join(sendSignal(pids, syscall.SIGSTOP), sleepUntil(ctx, endTime))
	return 0, errors.Join(err, sendSignal(pids, syscall.SIGCONT))
}

// killAndRestart kills pids, which are children of the supervisors of hosts, and restarts them after whileStopped.
func killAndRestart(ctx context.Context, hosts []*nodeHost, pids []int, whileStopped func() error) (err error) {
	for _, host := range hosts {
		if err := host.supervisor.Pause(); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, host.supervisor.Resume()) }()
	}
	if err := errors.Join(sendSignal(pids, syscall.SIGKILL), waitForExit(ctx, pids)); err != nil {
		return err
	}
	return whileStopped()
}

// restartZones kills killedZones, calls changeDisk for each of their nodes, and restarts them at endTime.
func (m *machine) restartZones(
	ctx context.Context, endTime time.Time, changeDisk func(owner *supervisor, nodeIndex int) error,
) (time.Duration, error) {
	hosts := m.listLocalHosts(killedZones...)
	pids, err := m.listFaultyPIDs(killedZones...)
	if err != nil || len(pids) == 0 {
		return 0, err
	}
	err = killAndRestart(ctx, hosts, pids, func() (err error) {
		for _, host := range hosts {
			for index := range host.members.count {
				err = errors.Join(err, changeDisk(host.supervisor, index))
			}
		}
		return errors.Join(err, sleepUntil(ctx, endTime))
	})
	if err == nil {
		err = waitUntilServing(ctx, hosts)
	}
	return time.Since(endTime), err
}

func (m *machine) killZones(ctx context.Context, endTime time.Time) (time.Duration, error) {
	return m.restartZones(ctx, endTime, func(*supervisor, int) error { return nil })
}

func (m *machine) killAndEraseZones(ctx context.Context, endTime time.Time) (time.Duration, error) {
	return m.restartZones(ctx, endTime, (*supervisor).eraseNode)
}

// wipeNode restarts the first node of faultyZone with an empty disk. Its group holds the affected records.
func (m *machine) wipeNode(ctx context.Context, _ time.Time) (time.Duration, error) {
	host, startTime := m.hosts[faultyZone], time.Now()
	if !host.isLocal {
		return 0, nil
	}
	pids := host.supervisor.listPIDs(formatNodeName(0))
	if len(pids) == 0 {
		return 0, fmt.Errorf("node %s is not running", host.members.getAddress(0))
	}
	err := killAndRestart(ctx, []*nodeHost{host}, pids, func() error { return host.supervisor.eraseNode(0) })
	if err == nil {
		err = host.supervisor.waitForNode(ctx, 0)
	}
	return time.Since(startTime), err
}

// cutOffZone discards every packet that the processes of faultyZone would receive. Without acknowledgements, they stop
// sending too. The filters belong to their sockets, so they affect no other program and end with the processes.
func (m *machine) cutOffZone(ctx context.Context, endTime time.Time) (time.Duration, error) {
	pids, err := m.listFaultyPIDs(faultyZone)
	filtered := map[string]bool{}
	for err == nil && time.Now().Before(endTime) {
		for _, pid := range pids {
			err = errors.Join(err, visitNetworkSockets(pid, filtered, attachDropFilter))
		}
		err = errors.Join(err, sleepUntil(ctx, time.Now().Add(cutOffInterval)))
	}
	for _, pid := range pids {
		err = errors.Join(err, visitNetworkSockets(pid, map[string]bool{}, detachDropFilter))
	}
	return 0, err
}

func (m *machine) slowDownDisk(ctx context.Context, endTime time.Time) (time.Duration, error) {
	pids, err := m.listFaultyPIDs(faultyZone)
	if err != nil || len(pids) == 0 {
		return 0, err
	}
	err = m.throttle.limitWrites(pids, slowDiskWriteRate*m.hosts[faultyZone].members.count)
	return 0, errors.Join(err, sleepUntil(ctx, endTime), m.throttle.removeLimit())
}

// restartZonesInTurn restarts the supervisors as an upgrade would, each zone as soon as check-stop allows.
func (m *machine) restartZonesInTurn(ctx context.Context, _ time.Time) (time.Duration, error) {
	startTime := time.Now()
	restarts, ctx := errgroup.WithContext(ctx)
	for _, host := range m.listLocalHosts() {
		restarts.Go(func() error {
			if err := retryUntilSuccess(ctx, func() error { return m.checkTurn(ctx, host.zone) }); err != nil {
				return err
			}
			if err := host.supervisor.Terminate(); err != nil {
				return err
			}
			host.hasRolled.Store(true)
			if err := host.supervisor.Start(); err != nil {
				return err
			}
			return waitUntilServing(ctx, []*nodeHost{host})
		})
	}
	err := restarts.Wait()
	return time.Since(startTime), err
}

// checkTurn returns nil if every host of the previous zone has stopped its nodes, and check-stop then allows zone.
func (m *machine) checkTurn(ctx context.Context, zone int) error {
	arguments := []string{"check-stop"}
	for _, host := range m.hosts {
		switch host.zone {
		case zone:
			arguments = append(arguments, host.members.listAddresses()...)
		case zone - 1:
			if hasRolled, _, err := fetchStatus(host.statusAddress); !hasRolled {
				return errors.Join(fmt.Errorf("%s has not restarted its nodes", host.name), err)
			}
		}
	}
	_, err := m.runCommand(ctx, arguments...)
	if err != nil {
		return errors.Join(err, sleepUntil(ctx, time.Now().Add(checkStopInterval)))
	}
	return nil
}

// removeHalfOfCores confines every process of the test on this machine, the generator included, to half of its cores.
func (m *machine) removeHalfOfCores(ctx context.Context, endTime time.Time) (time.Duration, error) {
	pids := append(m.listGatewayPIDs(), os.Getpid())
	for _, current := range m.supervisors {
		pids = append(pids, current.listChildPIDs()...)
	}
	return 0, runOnHalfOfCores(pids, func() error { return sleepUntil(ctx, endTime) })
}

func (m *machine) addGroups(ctx context.Context, _ time.Time) (time.Duration, error) {
	if !m.hosts[0].isLocal {
		return 0, nil
	}
	arguments, startTime := []string{"group", "add"}, time.Now()
	for _, host := range m.hosts {
		arguments = append(arguments, host.added.listAddresses()...)
	}
	_, err := m.runCommand(ctx, arguments...)
	return time.Since(startTime), err
}
