package acceptance

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

// supervisor is a running "quoreg nodes". It restarts a child at once, so a fault keeps children stopped by pausing it.
type supervisor struct {
	*localcluster.Server
	nodes serverRange
}

func (m *machine) startSupervisor(
	ctx context.Context, name string, host *nodeHost, nodes serverRange, flags ...string,
) (*supervisor, error) {
	directory := filepath.Join(m.directory, name)
	arguments := []string{
		"nodes", fmt.Sprintf("--count=%d", nodes.count), "--data-dir=" + directory,
		"--advertise=" + nodes.getAddress(0),
		fmt.Sprintf("--zone=zone-%d", host.zone), "--host=" + host.name, "--restart-delay=1ms",
		fmt.Sprintf("--relay-port=%d", nodes.firstPort+nodes.count),
		"--relay-http=" + nodes.getHTTPAddress(nodes.count),
	}
	server, err := m.startServer(name, "node", nodes, 0, slices.Concat(arguments, m.config.NodeFlags, flags))
	if err != nil {
		return nil, err
	}
	server.DataDirectory = directory
	started := &supervisor{server, nodes}
	m.supervisors = append(m.supervisors, started)
	return started, server.WaitUntilLive(ctx)
}

func formatNodeName(index int) string { return fmt.Sprintf("node-%d", index) }

// listPIDs returns the process IDs of those of the named children that exist. A stale PID file cannot select a
// foreign process, because the parent must be the supervisor.
func (s *supervisor) listPIDs(names ...string) (pids []int) {
	for _, name := range names {
		text, _ := os.ReadFile(filepath.Join(s.DataDirectory, name+".pid")) // A missing file fails to parse.
		if pid, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil && readStat(pid).PPID == s.PID() {
			pids = append(pids, pid)
		}
	}
	return pids
}

func (s *supervisor) listNodePIDs() (pids []int) {
	for index := range s.nodes.count {
		pids = append(pids, s.listPIDs(formatNodeName(index))...)
	}
	return pids
}

func (s *supervisor) listRelayPIDs() []int { return s.listPIDs("relay") }

func (s *supervisor) listChildPIDs() []int { return append(s.listNodePIDs(), s.listRelayPIDs()...) }

func (s *supervisor) eraseNode(index int) error {
	return os.RemoveAll(filepath.Join(s.DataDirectory, formatNodeName(index)))
}

func (s *supervisor) waitForNode(ctx context.Context, index int) error {
	return retryUntilSuccess(ctx, func() error {
		_, err := fetchHTTP(ctx, s.nodes.getHTTPAddress(index), "/readyz", statusTimeout)
		return err
	})
}

// waitUntilServing returns when each member on hosts has served.
func waitUntilServing(ctx context.Context, hosts []*nodeHost) error {
	for _, host := range hosts {
		for index := range host.members.count {
			if err := host.supervisor.waitForNode(ctx, index); err != nil {
				return err
			}
		}
	}
	return nil
}

// readStat returns the zero value if the process does not exist.
func readStat(pid int) (stat procfs.ProcStat) {
	if entry, err := procfs.NewProc(pid); err == nil {
		stat, _ = entry.Stat()
	}
	return stat
}

func sendSignal(pids []int, signal syscall.Signal) (err error) {
	for _, pid := range pids {
		err = errors.Join(err, os.NewSyscallError("kill", syscall.Kill(pid, signal)))
	}
	return err
}

// waitForExit returns when every thread of pids has exited. Their parent need not have reaped them.
func waitForExit(ctx context.Context, pids []int) error {
	return retryUntilSuccess(ctx, func() error {
		for _, pid := range pids {
			if stat := readStat(pid); stat.PID != 0 && (stat.State != "Z" || stat.NumThreads > 1) {
				return fmt.Errorf("process %d has not exited", pid)
			}
		}
		return nil
	})
}
