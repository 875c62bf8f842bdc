package cli_test

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF210InterruptedCommandNamesTheSignalAsItsCause(t *testing.T) {
	silentSeed, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(t, err)
	defer silentSeed.Close()
	var stderr strings.Builder
	command := newShell(t).newCommand("rebalance", "--timeout=1m", "--seeds", silentSeed.Addr().String())
	command.Stderr = &stderr
	testkit.RequireNoError(t, command.Start())
	connection, err := silentSeed.Accept()
	testkit.RequireNoError(t, err)
	defer connection.Close()
	testkit.RequireNoError(t, command.Process.Signal(os.Interrupt))
	if expected := "quoreg: interrupted by a signal: "; command.Wait() == nil || !strings.HasPrefix(stderr.String(), expected) {
		t.Errorf("stderr = %q, expected a failure with the prefix %q", &stderr, expected)
	}
}
