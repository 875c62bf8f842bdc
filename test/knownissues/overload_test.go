//go:build knownissues

package knownissues_test

import (
	"os/exec"
	"testing"
)

// The scenario needs the internals of the simulator, whose package has a test of the same name.
func TestF95OverloadByManyLowRateClientsCompletesWork(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "test", "-tags", "knownissues", "-run", "^"+t.Name()+"$",
		"github.com/korimo/quoreg/internal/testing/simulation")
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}
