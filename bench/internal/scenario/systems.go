package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/bench/internal/deployment"
	"github.com/korimo/quoreg/bench/internal/results"
)

// Names of the server programs.
const (
	Quoreg = "quoreg"
	Valkey = "valkey-server"
	Etcd   = "etcd"
)

var starters = map[string]deployment.Starter{
	Quoreg: deployment.StartQuoreg, Valkey: deployment.StartValkey, Etcd: deployment.StartEtcd,
}

// System is a store and a way to use it.
type System struct {
	Program       string
	options       deployment.Options
	hasTimestamps bool
	regionCount   int
	// tunings are the candidates of the throughput search. The first is the default of the other scenarios.
	tunings []results.Tuning
}

// HasShards reports whether the system is one of the main job.
func (s System) HasShards() bool { return s.options.ShardCount > 0 }

func (s System) usesGoClients() bool { return s.Program == Quoreg && s.options.GatewayCount == 0 }

var oneGateway = deployment.Options{GatewayCount: 1}

// The gateway and Valkey get the same candidates.
var (
	pipelinedTunings = []results.Tuning{
		{ReaderCount: 4, WriterCount: 8, BatchSize: 4096, BatchDelay: 2 * time.Millisecond},
		{ReaderCount: 4, WriterCount: 64, BatchSize: 1024, BatchDelay: 2 * time.Millisecond, OmitsWait: true},
		{ReaderCount: 8, WriterCount: 8, BatchSize: 1024, BatchDelay: 2 * time.Millisecond, PipelineGets: true},
		{ReaderCount: 2, WriterCount: 1, BatchSize: 4096, BatchDelay: time.Millisecond},
		{ReaderCount: 8, WriterCount: 8, BatchSize: 1024, BatchDelay: 4 * time.Millisecond},
	}
	unpipelinedTunings = []results.Tuning{
		{ReaderCount: 128, WriterCount: 256}, {ReaderCount: 16, WriterCount: 128},
		{ReaderCount: 256, WriterCount: 512, OmitsWait: true},
	}
)

// scalingTunings keep enough requests in flight for several cores.
var scalingTunings = []results.Tuning{
	{ReaderCount: 32, WriterCount: 32, BatchSize: 1024}, {ReaderCount: 48, WriterCount: 48, BatchSize: 256},
}

// singleGroupSystems holds the systems of five replicas, without the variants of FindSystem.
var singleGroupSystems = map[string]System{
	"quoreg-batch": {Program: Quoreg, tunings: []results.Tuning{
		{ReaderCount: 8, WriterCount: 8, BatchSize: 4096, BatchDelay: 2 * time.Millisecond},
		{ReaderCount: 16, WriterCount: 16, BatchSize: 1024, BatchDelay: time.Millisecond},
		{ReaderCount: 2, WriterCount: 4, BatchSize: 8192, BatchDelay: 3 * time.Millisecond},
	}},
	"quoreg-single": {Program: Quoreg, tunings: []results.Tuning{
		{ReaderCount: 2048, WriterCount: 2048, WakeDelay: 2 * time.Millisecond},
		{ReaderCount: 1024, WriterCount: 1024}, {ReaderCount: 4096, WriterCount: 4096},
		{ReaderCount: 256, WriterCount: 512},
	}},
	"quoreg-async": {Program: Quoreg, options: deployment.Options{IsAsync: true}, tunings: []results.Tuning{
		{ReaderCount: 32, WriterCount: 32, BatchSize: 1024, BatchDelay: time.Millisecond},
		{ReaderCount: 8, WriterCount: 8, BatchSize: 4096, BatchDelay: 2 * time.Millisecond},
	}},
	"quoreg-mixed": {
		Program: Quoreg, tunings: []results.Tuning{{ReaderCount: 1024, WriterCount: 4096, HasGroups: true}},
	},
	"gateway-pipelined": {Program: Quoreg, options: oneGateway, tunings: pipelinedTunings},
	"gateway-single":    {Program: Quoreg, options: oneGateway, tunings: unpipelinedTunings},
	"valkey-pipelined":  {Program: Valkey, tunings: pipelinedTunings},
	"valkey-single":     {Program: Valkey, tunings: unpipelinedTunings},
	"etcd-batch": {Program: Etcd, tunings: []results.Tuning{
		{ReaderCount: 2, WriterCount: 2, BatchSize: 1024, BatchDelay: 4 * time.Millisecond},
		{ReaderCount: 1, WriterCount: 1, BatchSize: 512, BatchDelay: 2 * time.Millisecond},
		{ReaderCount: 8, WriterCount: 8, BatchSize: 128, BatchDelay: time.Millisecond},
	}},
	"etcd-single": {Program: Etcd, tunings: unpipelinedTunings[:1]},
}

// ListSystemNames returns the names to which FindSystem allows suffixes.
func ListSystemNames() []string {
	return slices.Concat(slices.Sorted(maps.Keys(singleGroupSystems)), slices.Sorted(maps.Keys(shapes)))
}

// NormalizeSystemName removes surrounding white space, and converts all but the settings to lower case.
func NormalizeSystemName(name string) string {
	name = strings.TrimSpace(name)
	baseName, _, _ := strings.Cut(name, settingSeparator)
	return strings.ToLower(baseName) + name[len(baseName):]
}

// FindSystem returns the system of an element of ListSystemNames. The suffix "-timestamps" selects quoreg's
// timestamped writes, and a following "-tls" enables TLS on every connection. A system with shards then takes settings,
// as in "valkey-tuned-tls:shards=4:mset=false".
func FindSystem(name string) (system System, err error) {
	baseName, settings, _ := strings.Cut(name, settingSeparator)
	baseName, hasTLS := strings.CutSuffix(baseName, "-tls")
	baseName, hasTimestamps := strings.CutSuffix(baseName, "-timestamps")
	system, isSingleGroup := singleGroupSystems[baseName]
	switch shape, hasShards := shapes[baseName]; {
	case hasShards:
		system, err = buildShardedSystem(shape, settings)
	case !isSingleGroup:
		err = fmt.Errorf("expected any of %s", strings.Join(ListSystemNames(), ", "))
	case settings != "":
		err = fmt.Errorf("%s has no settings", baseName)
	}
	if err == nil && hasTimestamps && (system.Program != Quoreg || system.options.IsAsync) {
		err = fmt.Errorf("%s has no timestamped writes", baseName)
	}
	system.options.TLS, system.hasTimestamps = hasTLS, hasTimestamps
	return system, err
}
