package supervisor

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

// eventFileVariable turns the test binary into a child that appends its start and its exit to the named file.
const eventFileVariable = "QUOREG_TEST_EVENT_FILE"

func TestMain(m *testing.M) {
	path := os.Getenv(eventFileVariable)
	if path == "" {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	events, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		panic(err)
	}
	_, _ = fmt.Fprintln(events, "started")
	<-ctx.Done()
	if os.Args[1] == "node" {
		time.Sleep(200 * time.Millisecond) // This is the drain.
	}
	_, _ = fmt.Fprintln(events, os.Args[1])
}

func TestRelayStopsAfterTheNodes(t *testing.T) {
	directory := t.TempDir()
	eventPath := filepath.Join(directory, "events")
	readEvents := func() string {
		content, _ := os.ReadFile(eventPath) // It is missing until a child has started.
		return strings.Join(strings.Fields(string(content)), " ")
	}
	environment := []string{eventFileVariable + "=" + eventPath}
	parent, err := New(Config{Logger: slog.New(slog.DiscardHandler), Children: []Child{
		{Command: "relay", Environment: environment, PIDFile: filepath.Join(directory, "relay.pid")},
		{
			Command: "node", Environment: environment, PIDFile: filepath.Join(directory, "node.pid"),
			DataDirectory: GetNodeDirectory(directory, 0),
		},
	}})
	testkit.RequireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- parent.Run(ctx) }()
	testkit.WaitUntil(t, "both children to start", func() bool { return readEvents() == "started started" })
	cancel()
	testkit.RequireNoError(t, <-result)
	if actual, expected := readEvents(), "started started node relay"; actual != expected {
		t.Errorf("events = %q, expected %q", actual, expected)
	}
}
