// Package deployment starts quoreg, Valkey or etcd on loopback, with five replicas of each record. The servers inherit
// the CPU affinity of this process and do not outlive it.
package deployment

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/network/security"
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
	// TLS selects mutual TLS 1.3 on every connection.
	TLS bool
	// ShardCount, if positive, selects a deployment for the main job, with that many groups of five replicas.
	ShardCount int
	// Dataset holds the records that the shards divide.
	Dataset loadgen.Dataset
	// ServerFlags and Environment are additional settings of the servers of Valkey and etcd.
	ServerFlags, Environment []string
	// UsesHugePages makes Valkey request transparent huge pages, as quoreg does.
	UsesHugePages bool

	// The remaining fields apply to quoreg only. Without gateways there are ClientCount Go clients, and at least one.
	GatewayCount, ClientCount int
	// IsAsync selects GetAsync and PutAsync.
	IsAsync bool
	// GroupCount, if positive, is the number of groups of separate nodes, and lets each server use every core.
	GroupCount int
}

// TargetOptions selects how clients reach a Deployment.
type TargetOptions struct {
	// PipelineGets, SendsWait and UsesMSet are those of target.RESP.
	PipelineGets, SendsWait, UsesMSet bool
	// AvoidsPausedLeaders connects to etcd members that keep running when leaders are paused.
	AvoidsPausedLeaders bool
}

// Deployment is a running store.
type Deployment struct {
	// GetTarget returns a target that stays valid until Close.
	GetTarget func(options TargetOptions) target.Target
	// ListPIDs returns all servers. Of five replicas, a leader or primary is the first.
	ListPIDs func() []int
	// Cluster is nil unless the store is quoreg without Options.ShardCount.
	Cluster *localcluster.Cluster

	// The remaining fields need Options.ShardCount.

	// ListPartitions returns a target for each shard of Valkey or etcd, or for each gateway or client of quoreg.
	ListPartitions func(options TargetOptions) []target.Target
	// ListPausedPIDs returns two of the five replicas of every record. If includesLeaders, those are the replicas on
	// two of five hosts that share the leaders equally. Otherwise none is a leader.
	ListPausedPIDs func(includesLeaders bool) ([]int, error)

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

// ReadCPUSeconds returns the user and system time of the processes together.
func ReadCPUSeconds(pids ...int) (seconds float64, err error) {
	for _, pid := range pids {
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

// createCertificates returns the files of a server and the configuration of its clients, which is nil without TLS.
func (d *Deployment) createCertificates(options Options) (security.Files, *tls.Config, error) {
	if !options.TLS {
		return security.Files{}, nil, nil
	}
	directory, err := process.NewTemporaryDirectory("quoreg-bench-certificates-")
	if err != nil {
		return security.Files{}, nil, err
	}
	d.cleanups = append(d.cleanups, directory.Remove)
	requests := certificates.NewStandardRequests(nil, time.Now().AddDate(0, 1, 0))
	if err := certificates.Generate(directory.Path, requests...); err != nil {
		return security.Files{}, nil, err
	}
	credentials, err := security.Load(certificates.GetFiles(directory.Path, "client"))
	return certificates.GetFiles(directory.Path, "node"), credentials.GatewayClientConfig(), err
}

// startReplicas runs options.Program five times, each in its own directory, and waits until checkReady succeeds.
func (d *Deployment) startReplicas(
	ctx context.Context, options Options, buildArguments func(index int) []string,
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
		command := exec.Command(options.Program, append(buildArguments(index), options.ServerFlags...)...)
		command.Env = append(os.Environ(), options.Environment...)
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
			return fmt.Errorf("start %s: %w; end of the log:\n%s", options.Program, errors.Join(err, readErr),
				log[max(0, len(log)-2000):])
		}
	}
}
