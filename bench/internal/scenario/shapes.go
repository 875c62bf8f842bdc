package scenario

import (
	"errors"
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

const (
	// acceptanceSettings are the deployment and the connections of the acceptance test.
	acceptanceSettings = "shards=40:gateways=8:readers=3000:writers=2000:write-batch=50:write-delay=1ms"
	batchSettings      = ":batch=1024:delay=1ms"
	regionSettings     = ":regions=400"
)

// shapes holds the systems with shards. The tuned ones are the best of the search in journal/main-job-peers.md.
var shapes = map[string]shape{
	"quoreg-200":           {Quoreg, acceptanceSettings},
	"quoreg-200-regions":   {Quoreg, acceptanceSettings + regionSettings},
	"quoreg-tuned":         {Quoreg, "shards=8:gateways=8:readers=128:writers=256" + batchSettings},
	"quoreg-tuned-regions": {Quoreg, "shards=8:gateways=8:readers=128:writers=256" + batchSettings + regionSettings},
	"valkey-tuned":         {Valkey, "shards=8:readers=128:writers=256:mset" + batchSettings},
	"valkey-tuned-regions": {Valkey, "shards=8:readers=128:writers=256:mset" + batchSettings + regionSettings},
	"etcd-tuned":           {Etcd, "shards=4:readers=32:writers=32" + batchSettings},
	"etcd-tuned-regions":   {Etcd, "shards=4:readers=32:writers=32" + batchSettings + regionSettings},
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
	case options.GatewayCount < 0 || options.ClientCount < 0 || options.GatewayCount > 0 && options.ClientCount > 0:
		return system, errors.New("expected either gateways or, with gateways=0, clients")
	}
	return system, nil
}
