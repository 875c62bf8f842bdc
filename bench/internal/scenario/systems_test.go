package scenario

import (
	"slices"
	"strings"
	"testing"
)

func TestSettingsOverrideTheShapeOfASystem(t *testing.T) {
	system, err := FindSystem(NormalizeSystemName(" Valkey-Tuned-Regions-TLS:shards=3:mset=false:env=A=b:flag=hz=50 "))
	if err != nil {
		t.Fatal(err)
	}
	if options := system.options; options.ShardCount != 3 || !options.TLS || system.regionCount != 400 ||
		system.tunings[0].UsesMSet || !slices.Equal(options.Environment, []string{"A=b"}) ||
		!slices.Equal(options.ServerFlags, []string{"--hz", "50"}) {
		t.Errorf("system = %+v", system)
	}
}

func TestInvalidSystemIsRefusedWithItsReason(t *testing.T) {
	for name, expected := range map[string]string{
		"redis":                   "expected any of",
		"quoreg-tuned:mset":       "the settings are async,",
		"valkey-tuned:shards=0":   "shards=0: expected 1 to",
		"valkey-tuned:shards=a":   `setting "shards=a"`,
		"etcd-tuned:readers=0":    "readers=0",
		"quoreg-batch:shards=2":   "has no settings",
		"valkey-tuned-timestamps": "has no timestamped writes",
	} {
		if _, err := FindSystem(name); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("FindSystem(%q) = %v, expected an error with %q", name, err, expected)
		}
	}
}

func TestEveryDefaultSystemFitsItsScenario(t *testing.T) {
	for scenarioName, scenario := range Scenarios {
		for _, name := range scenario.DefaultSystems {
			if system, err := FindSystem(name); err != nil || system.HasShards() != scenario.NeedsShards {
				t.Errorf("%s: FindSystem(%q) = %+v, %v", scenarioName, name, system, err)
			}
		}
	}
}
