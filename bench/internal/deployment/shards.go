package deployment

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

const pausedReplicaCount = 2

// hasPausedLeader reports whether the leader of a shard is on a paused host. The leaders take the five hosts in turn.
func hasPausedLeader(shardIndex int) bool { return shardIndex%replicaCount < pausedReplicaCount }

// startShards starts options.ShardCount independent stores, among which the clients divide the names equally. That
// favors them over a cluster with slots, which restricts the names of one command.
func (d *Deployment) startShards(ctx context.Context, starter Starter, options Options) error {
	shards, shardOptions := make([]Deployment, options.ShardCount), options
	shardOptions.ShardCount = 0
	var tasks errgroup.Group
	for index := range shards {
		d.cleanups = append(d.cleanups, shards[index].Close)
		tasks.Go(func() error { return starter(ctx, &shards[index], shardOptions) })
	}
	d.ListPIDs = func() (pids []int) {
		for _, shard := range shards {
			pids = append(pids, shard.ListPIDs()...)
		}
		return pids
	}
	d.ListPausedPIDs = func(includesLeaders bool) (pids []int, _ error) {
		for index, shard := range shards {
			replicas := shard.ListPIDs()
			if !includesLeaders || !hasPausedLeader(index) {
				replicas = replicas[replicaCount-pausedReplicaCount:]
			}
			pids = append(pids, replicas[:pausedReplicaCount]...)
		}
		return pids, nil
	}
	d.ListPartitions = func(targetOptions TargetOptions) (partitions []target.Target) {
		for index, shard := range shards {
			shardTargetOptions := targetOptions
			shardTargetOptions.AvoidsPausedLeaders = targetOptions.AvoidsPausedLeaders && hasPausedLeader(index)
			partitions = append(partitions, shard.GetTarget(shardTargetOptions))
		}
		return partitions
	}
	d.GetTarget = func(targetOptions TargetOptions) target.Target {
		findShard := func(name string) int { return options.Dataset.FindPartition(name, len(shards)) }
		return shardedTarget{d.ListPartitions(targetOptions), findShard}
	}
	return tasks.Wait()
}

// shardedTarget sends the part of a request for each shard concurrently.
type shardedTarget struct {
	shards    []target.Target
	findShard func(name string) int
}

func (t shardedTarget) OpenSession(ctx context.Context, index int) (target.Session, error) {
	session := &shardedSession{findShard: t.findShard}
	for _, shard := range t.shards {
		opened, err := shard.OpenSession(ctx, index)
		if err != nil {
			session.Close()
			return nil, err
		}
		session.parts = append(session.parts, requestPart{session: opened})
	}
	return session, nil
}

func (shardedTarget) GetClientStats() report.ClientStats { return report.ClientStats{} }

// requestPart holds the operations of a request that belong to one shard, and their indexes in the request.
type requestPart struct {
	session target.Session
	indexes []int
	names   []string
	entries []quoreg.Entry
}

type shardedSession struct {
	findShard func(name string) int
	parts     []requestPart
	results   []quoreg.Result
	failures  []error
}

// sendParts calls send concurrently for the parts that have operations, and then empties them.
func (s *shardedSession) sendParts(send func(part *requestPart)) {
	var tasks sync.WaitGroup
	var largest *requestPart // It needs no goroutine.
	for index := range s.parts {
		part := &s.parts[index]
		if largest == nil || len(part.indexes) > len(largest.indexes) {
			part, largest = largest, part
		}
		if part != nil && len(part.indexes) > 0 {
			tasks.Go(func() { send(part) })
		}
	}
	send(largest)
	tasks.Wait()
	for index := range s.parts {
		part := &s.parts[index]
		part.indexes, part.names, part.entries = part.indexes[:0], part.names[:0], part.entries[:0]
	}
}

func (s *shardedSession) Read(names []string) []quoreg.Result {
	for index, name := range names {
		part := &s.parts[s.findShard(name)]
		part.indexes, part.names = append(part.indexes, index), append(part.names, name)
	}
	s.results = slices.Grow(s.results[:0], len(names))[:len(names)]
	s.sendParts(func(part *requestPart) {
		for offset, result := range part.session.Read(part.names) {
			s.results[part.indexes[offset]] = result
		}
	})
	return s.results
}

func (s *shardedSession) Write(entries []quoreg.Entry) []error {
	for index, entry := range entries {
		part := &s.parts[s.findShard(entry.Name)]
		part.indexes, part.entries = append(part.indexes, index), append(part.entries, entry)
	}
	s.failures = slices.Grow(s.failures[:0], len(entries))[:len(entries)]
	s.sendParts(func(part *requestPart) {
		for offset, failure := range part.session.Write(part.entries) {
			s.failures[part.indexes[offset]] = failure
		}
	})
	return s.failures
}

func (s *shardedSession) Close() {
	for _, part := range s.parts {
		part.session.Close()
	}
}
