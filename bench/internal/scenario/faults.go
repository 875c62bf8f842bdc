package scenario

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

// fault affects the two replicas from firstIndex.
type fault struct {
	firstIndex     int
	inject, repair func(replicaIndex int) error
}

func (f fault) applyToPair(action func(replicaIndex int) error) error {
	return errors.Join(action(f.firstIndex), action(f.firstIndex+1))
}

func (e *experiment) newPause(firstIndex int) fault {
	pids := e.deployment.ListPIDs()
	return fault{
		firstIndex: firstIndex,
		inject:     func(index int) error { return syscall.Kill(pids[index], syscall.SIGSTOP) },
		repair:     func(index int) error { return syscall.Kill(pids[index], syscall.SIGCONT) },
	}
}

func (e *experiment) measureFollowerPause(ctx context.Context) error {
	return e.measureFault(ctx, e.newPause(3))
}

// measureLeaderPause pauses the leader or primary, if there is one, and one more replica.
func (e *experiment) measureLeaderPause(ctx context.Context) error {
	e.memberIndex = 2
	return e.measureFault(ctx, e.newPause(0))
}

func (e *experiment) measureKill(ctx context.Context) error {
	return e.measureNodeFault(ctx, (*localcluster.Server).Kill, (*localcluster.Server).Start)
}

func (e *experiment) measureWipe(ctx context.Context) error {
	killAndWipe := func(node *localcluster.Server) error { return errors.Join(node.Kill(), node.Wipe()) }
	return e.measureNodeFault(ctx, killAndWipe, (*localcluster.Server).Start)
}

func (e *experiment) measurePartition(ctx context.Context) error {
	return e.measureNodeFault(ctx,
		func(node *localcluster.Server) error { return changeDropRules("add", node.Address) },
		func(node *localcluster.Server) error { return changeDropRules("delete", node.Address) })
}

func (e *experiment) measureNodeFault(ctx context.Context, inject, repair func(*localcluster.Server) error) error {
	nodes := e.deployment.Cluster.Nodes
	return e.measureFault(ctx, fault{
		inject: func(index int) error { return inject(nodes[index]) },
		repair: func(index int) error { return repair(nodes[index]) },
	})
}

// measureFault runs the phases before, fault and after. The last includes recovery and half a Durations.Phase more.
func (e *experiment) measureFault(ctx context.Context, injected fault) error {
	run, err := e.startLoad(ctx, e.result.Tuning, e.job.Rate, 0)
	if err != nil {
		return err
	}
	defer run.Stop()
	run.BeginPhase("before")
	time.Sleep(e.getWarmup() + e.job.Durations.Phase/2)
	run.BeginPhase("fault")
	time.Sleep(50 * time.Millisecond) // The operations that the fault finds in flight belong to its phase.
	if err := injected.applyToPair(injected.inject); err != nil {
		return err
	}
	time.Sleep(e.job.Durations.Phase)
	run.BeginPhase("after")
	repairTime := time.Now()
	if err := injected.applyToPair(injected.repair); err != nil {
		return err
	}
	if cluster := e.deployment.Cluster; cluster != nil {
		if err := localcluster.WaitUntilReady(ctx, cluster.Nodes...); err != nil {
			return err
		}
		e.result.AddMetric("ready_s", time.Since(repairTime).Round(10*time.Millisecond).Seconds())
	}
	time.Sleep(e.job.Durations.Phase / 2)
	outcome := run.Stop()
	e.result.Report = outcome
	e.result.AddMetric("before_p99", float64(outcome.Phases[0].GetWorstP99()))
	for _, phase := range outcome.Phases[1:] {
		e.addP99Metrics(phase.Name, &phase.Traffic)
	}
	e.result.AddMetric("gap_ms", float64(max(outcome.Phases[1].GetLongestGap(), outcome.Phases[2].GetLongestGap())))
	e.result.AddMetric("errors", float64(outcome.Total.CountErrors()))
	return nil
}
