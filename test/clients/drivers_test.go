//go:build clients

package clients

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	setAtCommand   = "QUOREG.SETAT"
	reportInterval = 50 * time.Millisecond
	reportTimeout  = time.Second
)

// libraries also holds the names that the drivers write.
var libraries = []string{"go-redis", "redis-py", "ioredis", "node-redis", "glide"}

// reportCounts is the result of a driver.
type reportCounts struct {
	Abandoned  int64 // These reports failed, or had no reply within reportTimeout.
	Failed     int64 // The library returned an error for these.
	Superseded int64
}

// reportPositions writes the positions 1, 2, ... to name until ctx ends. After an error or reportTimeout it abandons
// the report, which the library may still resend, and continues at the next address. With QUOREG.SETAT the library has
// its default configuration, and with SET the one that docs/gateway.md gives.
func reportPositions(ctx context.Context, command, name string, addresses []string) reportCounts {
	var clients []*redis.Client
	for _, address := range addresses {
		options := &redis.Options{Addr: address}
		if command != setAtCommand {
			options.MaxRetries, options.ReadTimeout = -1, reportTimeout
		}
		client := redis.NewClient(options)
		defer client.Close()
		clients = append(clients, client)
	}
	var abandonedCount int64
	var failedCount, supersededCount atomic.Int64
	for position := 1; ctx.Err() == nil; position++ {
		report := redis.NewCmd(ctx, command, name, position)
		if command == setAtCommand {
			report = redis.NewCmd(ctx, command, name, time.Now().UnixMicro(), position)
		}
		client, result := clients[abandonedCount%int64(len(clients))], make(chan error, 1)
		go func() {
			result <- client.Process(context.WithoutCancel(ctx), report)
			if report.Err() != nil {
				failedCount.Add(1)
			} else if report.Val() == int64(0) {
				supersededCount.Add(1)
			}
		}()
		err := context.DeadlineExceeded
		select {
		case err = <-result:
		case <-time.After(reportTimeout):
		}
		if err != nil {
			abandonedCount++
		}
		time.Sleep(reportInterval)
	}
	return reportCounts{Abandoned: abandonedCount, Failed: failedCount.Load(), Superseded: supersededCount.Load()}
}

// startDriver runs reportPositions, or its equivalent for library, until stop is called.
func startDriver(t *testing.T, library, command string, addresses ...string) (stop func() reportCounts) {
	if library == "go-redis" {
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan reportCounts, 1)
		go func() { result <- reportPositions(ctx, command, library, addresses) }()
		return func() reportCounts {
			cancel()
			return <-result
		}
	}
	script := []string{pythonPath, "testdata/report_positions.py"}
	if library != "redis-py" {
		script = []string{"node", copyNodeScript(t, "testdata/report_positions.mjs"), library}
	}
	var stdout bytes.Buffer
	process := newCommand(t, slices.Concat(script, []string{command, library}, addresses)...)
	process.Stdout = &stdout
	stdin, err := process.StdinPipe()
	testkit.RequireNoError(t, err)
	startProcess(t, process)
	return func() (counts reportCounts) {
		testkit.RequireNoError(t, stdin.Close())
		testkit.RequireNoError(t, process.Wait())
		testkit.RequireNoError(t, json.Unmarshal(stdout.Bytes(), &counts))
		return counts
	}
}

// positionReader is a dispatcher that fails the test if a position goes backward.
type positionReader struct {
	t         *testing.T
	positions []atomic.Int64 // The index is that of libraries.
}

func startPositionReader(t *testing.T, address string) *positionReader {
	reader := &positionReader{t: t, positions: make([]atomic.Int64, len(libraries))}
	var task sync.WaitGroup
	t.Cleanup(task.Wait)
	task.Go(func() {
		client := redis.NewClient(&redis.Options{Addr: address})
		defer client.Close()
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			reader.readPositions(client)
		}
	})
	return reader
}

func (r *positionReader) readPositions(client *redis.Client) {
	values, err := client.MGet(context.Background(), libraries...).Result()
	if err != nil {
		r.t.Errorf("MGET at the gateway without faults: %v", err)
	}
	for index, value := range values {
		text, _ := value.(string)
		position, _ := strconv.ParseInt(text, 10, 64) // An absent name has position 0.
		if previous := r.positions[index].Swap(position); position < previous {
			r.t.Errorf("%s: read position %d after %d", libraries[index], position, previous)
		}
	}
}

// waitForProgress returns when every driver has stored several further reports.
func (r *positionReader) waitForProgress() {
	const reportCount = 10
	r.t.Helper()
	var initialPositions []int64
	for index := range r.positions {
		initialPositions = append(initialPositions, r.positions[index].Load())
	}
	for index, initial := range initialPositions {
		testkit.WaitUntil(r.t, libraries[index]+" reports", func() bool {
			return r.positions[index].Load() >= initial+reportCount
		})
	}
}
