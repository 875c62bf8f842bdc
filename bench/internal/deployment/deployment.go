// Package deployment starts five replicas of quoreg, Valkey or etcd on loopback. They inherit the CPU affinity of
// this process and do not outlive it.
package deployment

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/platform/process"
)

const (
	replicaCount     = localcluster.NodesPerGroup
	operationTimeout = 2 * time.Second
	startTimeout     = 2 * time.Minute
)

// Options configures a Deployment.
type Options struct {
	// Program is the path of the server.
	Program string
	// The remaining fields apply to quoreg only. IsAsync selects GetAsync and PutAsync.
	TLS, HasGateway, IsAsync bool
	// GroupCount, if positive, is the number of groups, and lets each server use every core.
	GroupCount int
}

// TargetOptions selects how clients reach a Deployment.
type TargetOptions struct {
	// PipelineGets and SendsWait are those of target.RESP.
	PipelineGets, SendsWait bool
	// MemberIndex is the etcd member that clients use.
	MemberIndex int
}

// Deployment is a running store.
type Deployment struct {
	// GetTarget returns a target that stays valid until Close.
	GetTarget func(options TargetOptions) target.Target
	// ListPIDs returns the five replicas, a leader or primary first, and then any gateway.
	ListPIDs func() []int
	// Cluster is nil unless the store is quoreg.
	Cluster *localcluster.Cluster

	cleanups []func()
}

// A Starter starts the servers of one kind of store.
type Starter func(ctx context.Context, deployment *Deployment, options Options) error

// Start returns when the store serves.
func Start(ctx context.Context, starter Starter, options Options) (*Deployment, error) {
	deployment := &Deployment{}
	if err := starter(ctx, deployment, options); err != nil {
		deployment.Close()
		return nil, err
	}
	return deployment, nil
}

// Close kills the servers and removes their files. It is idempotent.
func (d *Deployment) Close() {
	for _, cleanup := range slices.Backward(d.cleanups) {
		cleanup()
	}
	d.cleanups = nil
}

// ReadCPUSeconds returns the user and system time of all running servers.
func (d *Deployment) ReadCPUSeconds() (seconds float64, err error) {
	for _, pid := range d.ListPIDs() {
		stat, err := readProcessFile(pid, procfs.Proc.Stat)
		if err != nil {
			return 0, err
		}
		seconds += stat.CPUTime()
	}
	return seconds, nil
}

// ReadPeakRSSBytes returns the highest resident set size that any one of the processes has had.
func ReadPeakRSSBytes(pids ...int) (peakBytes uint64, err error) {
	for _, pid := range pids {
		status, err := readProcessFile(pid, procfs.Proc.NewStatus)
		if err != nil {
			return 0, err
		}
		peakBytes = max(peakBytes, status.VmHWM)
	}
	return peakBytes, nil
}

func readProcessFile[Content any](pid int, parse func(procfs.Proc) (Content, error)) (content Content, err error) {
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return content, err
	}
	return parse(entry)
}

func (d *Deployment) reserveAddresses() (addresses []string, err error) {
	for range replicaCount {
		reservation, err := localcluster.ReserveAddress()
		if err != nil {
			return nil, err
		}
		addresses, d.cleanups = append(addresses, reservation.Address), append(d.cleanups, reservation.Release)
	}
	return addresses, nil
}

// startReplicas runs program five times, each in its own working directory, and waits until checkReady succeeds.
func (d *Deployment) startReplicas(
	ctx context.Context, program string, buildArguments func(index int) []string,
	checkReady func(context.Context) error,
) error {
	directory, err := process.NewTemporaryDirectory("quoreg-bench-")
	if err != nil {
		return err
	}
	d.cleanups = append(d.cleanups, directory.Remove)
	group, err := process.NewGroup()
	if err != nil {
		return err
	}
	d.cleanups = append(d.cleanups, group.Close)
	logFile, err := os.Create(filepath.Join(directory.Path, "log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	var children []*process.Child
	var pids []int
	for index := range replicaCount {
		command := exec.Command(program, buildArguments(index)...)
		command.Dir, command.Stdout, command.Stderr = filepath.Join(directory.Path, fmt.Sprint(index)), logFile, logFile
		if err := os.Mkdir(command.Dir, 0o700); err != nil {
			return err
		}
		child, err := group.Start(command)
		if err != nil {
			return err
		}
		children, pids = append(children, child), append(pids, child.PID())
	}
	d.ListPIDs = func() []int { return pids }
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		attemptCtx, cancel := context.WithTimeout(ctx, operationTimeout)
		err := checkReady(attemptCtx)
		cancel()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) || slices.ContainsFunc(children, (*process.Child).HasExited) {
			log, readErr := os.ReadFile(logFile.Name())
			return fmt.Errorf("start %s: %w; end of the log:\n%s", program, errors.Join(err, readErr),
				log[max(0, len(log)-2000):])
		}
	}
}
