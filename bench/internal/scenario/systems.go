package scenario

import (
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
	Program                                    string
	hasGateway, hasTLS, hasTimestamps, isAsync bool
	// tunings are the candidates of the throughput search. The first is the default of the other scenarios.
	tunings []results.Tuning
}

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

// Systems holds every system but the variants of FindSystem.
var Systems = map[string]System{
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
	"quoreg-async": {Program: Quoreg, isAsync: true, tunings: []results.Tuning{
		{ReaderCount: 32, WriterCount: 32, BatchSize: 1024, BatchDelay: time.Millisecond},
		{ReaderCount: 8, WriterCount: 8, BatchSize: 4096, BatchDelay: 2 * time.Millisecond},
	}},
	"quoreg-mixed": {
		Program: Quoreg, tunings: []results.Tuning{{ReaderCount: 1024, WriterCount: 4096, HasGroups: true}},
	},
	"gateway-pipelined": {Program: Quoreg, hasGateway: true, tunings: pipelinedTunings},
	"gateway-single":    {Program: Quoreg, hasGateway: true, tunings: unpipelinedTunings},
	"valkey-pipelined":  {Program: Valkey, tunings: pipelinedTunings},
	"valkey-single":     {Program: Valkey, tunings: unpipelinedTunings},
	"etcd-batch": {Program: Etcd, tunings: []results.Tuning{
		{ReaderCount: 2, WriterCount: 2, BatchSize: 1024, BatchDelay: 4 * time.Millisecond},
		{ReaderCount: 1, WriterCount: 1, BatchSize: 512, BatchDelay: 2 * time.Millisecond},
		{ReaderCount: 8, WriterCount: 8, BatchSize: 128, BatchDelay: time.Millisecond},
	}},
	"etcd-single": {Program: Etcd, tunings: unpipelinedTunings[:1]},
}

// FindSystem returns an element of Systems. For quoreg, the suffix "-timestamps" selects timestamped writes, and a
// final "-tls" enables TLS on every connection.
func FindSystem(name string) (system System, exists bool) {
	baseName, hasTLS := strings.CutSuffix(name, "-tls")
	baseName, hasTimestamps := strings.CutSuffix(baseName, "-timestamps")
	system, exists = Systems[baseName]
	system.hasTLS, system.hasTimestamps = hasTLS, hasTimestamps
	return system, exists && (baseName == name || system.Program == Quoreg) && (!hasTimestamps || !system.isAsync)
}
