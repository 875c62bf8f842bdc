package cli_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

func TestImportNamesWhiteSpaceAroundARefusedPassword(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t, localcluster.Options{
		GatewayCount: 1, GatewayFlags: []string{"--password=secret"},
	})
	newShell(t).withVariable("QUOREG_SOURCE_PASSWORD=secret ").expectExit(1, "ends with white space",
		"import", "redis://"+cluster.Gateways[0].Address, "--dry-run")
}
