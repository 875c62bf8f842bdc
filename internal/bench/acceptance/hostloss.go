package acceptance

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"
)

// replaceAfter is the --replace-after of the spare. It exceeds the time after which clients avoid a dead host, so that
// the copy begins in a settled cluster, as it does with the default.
const replaceAfter = 5 * time.Second

// getLostHost returns the host that faultHostLoss kills. Its machine also runs its spare, which is another host to the
// cluster and gets the resources that it frees.
func (m *machine) getLostHost() *nodeHost { return m.hosts[faultyZone] }

func (m *machine) startSpare(ctx context.Context, host *nodeHost) (err error) {
	name := host.name + "-spare"
	m.spare, err = m.startSupervisor(ctx, name, host, host.spares,
		"--host="+name, "--spare", "--replace-after="+replaceAfter.String())
	return err
}

// suspendReplacement keeps the spare from acting on the faults that precede faultHostLoss.
func (m *machine) suspendReplacement(ctx context.Context) error {
	period, isPlanned := m.schedule.findPhase(faultHostLoss)
	if !isPlanned || !m.getLostHost().isLocal || m.schedule.kinds[0].name == faultHostLoss {
		return nil
	}
	_, err := m.runCommand(ctx, "spares", "suspend", fmt.Sprint("--for=", time.Until(m.startTime.Add(period.Start))))
	return err
}

// loseHost kills every process of one host for good, and waits until all nodes of the spare serve in their place.
func (m *machine) loseHost(ctx context.Context, _ time.Time) (time.Duration, error) {
	host, startTime := m.getLostHost(), time.Now()
	if !host.isLocal {
		return 0, nil
	}
	pids := host.supervisor.listChildPIDs()
	err := errors.Join(host.supervisor.Pause(), sendSignal(pids, syscall.SIGKILL), host.supervisor.Kill())
	for index := 0; index < host.spares.count && err == nil; index++ {
		err = m.spare.waitUntilMember(ctx, index)
	}
	return time.Since(startTime), err
}

// waitUntilMember returns when the node of a spare serves. Its /readyz already succeeds while it is unused.
func (s *supervisor) waitUntilMember(ctx context.Context, index int) error {
	return retryUntilSuccess(ctx, func() error {
		address := s.nodes.getHTTPAddress(index)
		metrics, err := fetchHTTP(ctx, address, "/metrics", statusTimeout)
		if err == nil && !bytes.Contains(metrics, []byte("\n"+`quoreg_node_state{state="serving"} 1`)) {
			return fmt.Errorf("the node of the spare with --http=%s does not serve", address)
		}
		return err
	})
}
