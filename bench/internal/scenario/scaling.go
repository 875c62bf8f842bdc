package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"

	"k8s.io/utils/cpuset"

	"github.com/korimo/quoreg/bench/internal/deployment"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

const (
	smallCoreCount, largeCoreCount = 2, 8
	// MinScalingCoreCount leaves the other processes of a scaling scenario twice the cores of the measured one.
	MinScalingCoreCount = 3 * largeCoreCount
	// scalingGroupCount keeps the nodes from limiting a client or a gateway.
	scalingGroupCount = 4
)

// measureScaling measures the peak after confine has given one process smallCoreCount cores of its own, and then
// largeCoreCount. All other processes share the job's remaining cores.
func (e *experiment) measureScaling(ctx context.Context, confine func(cores cpuset.CPUSet) error) (err error) {
	jobCores, err := cpuset.Parse(e.job.Cores)
	if err != nil {
		return err
	}
	cores := jobCores.List()
	for _, pid := range append(e.deployment.ListPIDs(), os.Getpid()) {
		err = errors.Join(err, setAffinity(pid, cpuset.New(cores[largeCoreCount:]...)))
	}
	runtime.SetDefaultGOMAXPROCS()
	peakSearch := e.newSearch(ctx, &err)
	peakSearch.tunings = scalingTunings
	measurePeak := func(coreCount int) float64 {
		err = errors.Join(err, confine(cpuset.New(cores[:coreCount]...)))
		goodput := peakSearch.findPeak().Goodput
		e.result.AddMetric(fmt.Sprintf("peak_%d_cores", coreCount), goodput)
		return goodput
	}
	smallPeak := measurePeak(smallCoreCount)
	e.result.AddMetric("gain", measurePeak(largeCoreCount)/max(smallPeak, 1))
	return err
}

func setAffinity(pid int, cores cpuset.CPUSet) error {
	command := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", cores.String(), strconv.Itoa(pid))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}

// measureServerScaling restarts server on each set of cores, because it sizes itself when it starts.
func (e *experiment) measureServerScaling(ctx context.Context, server *localcluster.Server) error {
	arguments := server.Arguments
	return e.measureScaling(ctx, func(cores cpuset.CPUSet) error {
		server.Arguments = slices.Concat([]string{"taskset", "--cpu-list", cores.String()}, arguments)
		return errors.Join(server.Restart(ctx), server.WaitUntilReady(ctx))
	})
}

func (e *experiment) measureGatewayScaling(ctx context.Context) error {
	if e.system.options.GatewayCount == 0 {
		return fmt.Errorf("system %q has no gateway", e.job.System)
	}
	return e.measureServerScaling(ctx, e.deployment.Cluster.Gateways[0])
}

// measureNodeScaling kills two members, so that every operation needs the measured one.
func (e *experiment) measureNodeScaling(ctx context.Context) error {
	nodes := e.deployment.Cluster.Nodes
	if err := errors.Join(nodes[1].Kill(), nodes[2].Kill()); err != nil {
		return err
	}
	return e.measureServerScaling(ctx, nodes[0])
}

// measureClientScaling confines the generator too, because it shares the client's process.
func (e *experiment) measureClientScaling(ctx context.Context) error {
	var clients target.Clients
	getOriginalTarget := e.deployment.GetTarget
	e.deployment.GetTarget = func(deployment.TargetOptions) target.Target { return clients }
	defer func() {
		clients.Close()
		e.deployment.GetTarget = getOriginalTarget
	}()
	return e.measureScaling(ctx, func(cores cpuset.CPUSet) (err error) {
		clients.Close()
		if err := setAffinity(os.Getpid(), cores); err != nil {
			return err
		}
		runtime.SetDefaultGOMAXPROCS()
		clients, err = target.DialClients(ctx, e.deployment.GetClientConfig(), 1)
		return err
	})
}
