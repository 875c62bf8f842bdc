package faults

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

var releasedBinary = flag.String("released-binary", "", "path of the previous release, for TestPromises/mixed-versions")

// fleetOptions selects how a fleet differs from one of current processes with correct clocks.
type fleetOptions struct {
	hasHashTags bool
	// hostBinaries and gatewayBinaries replace the current binary, by index.
	hostBinaries, gatewayBinaries map[int]string
	// alternatesVersions upgrades or rolls back a host whenever it is killed.
	alternatesVersions bool
	// hasWrongGatewayClocks means that the clock of the test does not bound the version of a Put or Delete.
	hasWrongGatewayClocks bool
}

// promiseScenarios have at most two wrong clocks among a group and a coordinator, so no current timestamp may expire.
var promiseScenarios = map[string]func(*testing.T) fleetOptions{
	"default":   func(*testing.T) fleetOptions { return fleetOptions{} },
	"hash-tags": func(*testing.T) fleetOptions { return fleetOptions{hasHashTags: true} },
	"mixed-versions": func(t *testing.T) fleetOptions {
		if *releasedBinary == "" {
			t.Skip("enable with -released-binary")
		}
		return fleetOptions{
			hostBinaries:    map[int]string{0: *releasedBinary, 2: *releasedBinary, 4: *releasedBinary},
			gatewayBinaries: map[int]string{1: *releasedBinary}, alternatesVersions: true,
		}
	},
	"two-hosts-ahead": func(t *testing.T) fleetOptions {
		ahead := buildWithClockOffset(t, time.Hour)
		return fleetOptions{hostBinaries: map[int]string{0: ahead, 3: ahead}}
	},
	"hosts-ahead-and-behind": func(t *testing.T) fleetOptions {
		return fleetOptions{hasHashTags: true, hostBinaries: map[int]string{
			1: buildWithClockOffset(t, time.Hour), 2: buildWithClockOffset(t, -time.Hour),
		}}
	},
	"gateways-ahead-and-behind": func(t *testing.T) fleetOptions {
		return fleetOptions{hasWrongGatewayClocks: true, gatewayBinaries: map[int]string{
			0: buildWithClockOffset(t, time.Hour), 1: buildWithClockOffset(t, -time.Hour),
		}}
	},
}

// buildWithClockOffset returns a binary that adds offset to the wall clocks of the protocol, including the kernel's
// arrival times. Certificates and logs keep the clock of the machine.
func buildWithClockOffset(t *testing.T, offset time.Duration) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for path, edit := range map[string]struct{ expression, suffix string }{
		"../../internal/platform/system.go":           {"uint64(time.Now()", fmt.Sprintf(".Add(%d)", offset)},
		"../../internal/gateway/arrival.go":           {"uint64(time.Now()", fmt.Sprintf(".Add(%d)", offset)},
		"../../internal/network/rawsocket/arrival.go": {"return s.socket.arrivalTime", fmt.Sprintf("%+d", offset.Microseconds())},
	} {
		source, err := os.ReadFile(path)
		testkit.RequireNoError(t, err)
		before, after, isFound := strings.Cut(string(source), edit.expression)
		if !isFound {
			t.Fatalf("%s does not contain %q", path, edit.expression)
		}
		replacements[path] = filepath.Join(t.TempDir(), filepath.Base(path))
		source = []byte(before + edit.expression + edit.suffix + after)
		testkit.RequireNoError(t, os.WriteFile(replacements[path], source, 0o600))
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replacements})
	testkit.RequireNoError(t, err)
	overlayPath, binary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "quoreg")
	testkit.RequireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	build := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", binary, "../../cmd/quoreg")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", build, err, output)
	}
	return binary
}
