package scenario

import (
	"flag"
	"fmt"
	"io"
	"strings"

	"github.com/korimo/quoreg/bench/internal/results"
)

const (
	settingSeparator = ":"
	maxShardCount    = 200
)

// A shape is a system of the main job.
type shape struct{ program, settings string }

// The tuned settings are the best of the search in journal/main-job-peers.md.
const (
	acceptanceSettings = "shards=40:gateways=8:readers=3000:writers=2000:write-batch=50:write-delay=1ms"
	quoregSettings     = "shards=3:clients=1:readers=128:writers=256:batch=1024:delay=1ms"
	valkeySettings     = "shards=12:writers=12:batch=1024:write-batch=4096:delay=1ms:mset:huge-pages"
	etcdSettings       = "shards=8:writers=16:batch=1024:delay=8ms:env=GOGC=400:env=GOMAXPROCS=2"
	regionSettings     = ":regions=400"
)

// shapes holds the systems with shards.
var shapes = map[string]shape{
	"quoreg-200":           {Quoreg, acceptanceSettings},
	"quoreg-200-regions":   {Quoreg, acceptanceSettings + regionSettings},
	"quoreg-tuned":         {Quoreg, quoregSettings},
	"quoreg-tuned-regions": {Quoreg, quoregSettings + regionSettings},
	"valkey-tuned":         {Valkey, valkeySettings + ":readers=32"},
	"valkey-tuned-regions": {Valkey, valkeySettings + regionSettings + ":readers=96"},
	"etcd-tuned":           {Etcd, etcdSettings + ":readers=8"},
	"etcd-tuned-regions":   {Etcd, etcdSettings + regionSettings + ":readers=32"},
}

// buildShardedSystem applies the settings of base, and then overrides.
func buildShardedSystem(base shape, overrides string) (System, error) {
	system := System{Program: base.program, tunings: make([]results.Tuning, 1)}
	options, tuning := &system.options, &system.tunings[0]
	settings := flag.NewFlagSet("", flag.ContinueOnError)
	settings.SetOutput(io.Discard)
	settings.IntVar(&options.ShardCount, "shards", 0, "")
	settings.IntVar(&system.regionCount, "regions", 0, "")
	settings.IntVar(&tuning.ReaderCount, "readers", 0, "")
	settings.IntVar(&tuning.WriterCount, "writers", 0, "")
	settings.IntVar(&tuning.BatchSize, "batch", 0, "")
	settings.DurationVar(&tuning.BatchDelay, "delay", 0, "")
	settings.IntVar(&tuning.WriteBatchSize, "write-batch", 0, "")
	settings.DurationVar(&tuning.WriteBatchDelay, "write-delay", 0, "")
	if base.program == Quoreg {
		settings.IntVar(&options.GatewayCount, "gateways", 0, "")
		settings.IntVar(&options.ClientCount, "clients", 0, "")
		settings.BoolVar(&options.IsAsync, "async", false, "")
		settings.BoolVar(&tuning.DividesWrites, "divide-writes", false, "")
	} else {
		tuning.DividesWrites = true
		settings.Func("flag", "", func(text string) error {
			name, value, _ := strings.Cut(text, "=")
			options.ServerFlags = append(options.ServerFlags, "--"+name, value)
			return nil
		})
		settings.Func("env", "", func(text string) error {
			options.Environment = append(options.Environment, text)
			return nil
		})
	}
	if base.program == Valkey {
		settings.BoolVar(&tuning.UsesMSet, "mset", false, "")
		settings.BoolVar(&tuning.OmitsWait, "omit-wait", false, "")
		settings.BoolVar(&options.UsesHugePages, "huge-pages", false, "")
	}
	for setting := range strings.SplitSeq(base.settings+settingSeparator+overrides, settingSeparator) {
		if setting == "" {
			continue
		}
		if err := settings.Parse([]string{"--" + setting}); err != nil {
			var names []string
			settings.VisitAll(func(defined *flag.Flag) { names = append(names, defined.Name) })
			return system, fmt.Errorf("setting %q: %w; the settings are %s", setting, err, strings.Join(names, ", "))
		}
	}
	switch {
	case options.ShardCount < 1 || options.ShardCount > maxShardCount:
		return system, fmt.Errorf("shards=%d: expected 1 to %d", options.ShardCount, maxShardCount)
	case options.GatewayCount < 0 || options.ClientCount < 0:
		return system, fmt.Errorf("gateways=%d, clients=%d: expected at least 0", options.GatewayCount,
			options.ClientCount)
	case tuning.ReaderCount < 1 || tuning.WriterCount < 1:
		return system, fmt.Errorf("readers=%d, writers=%d: expected at least 1", tuning.ReaderCount, tuning.WriterCount)
	}
	return system, nil
}
