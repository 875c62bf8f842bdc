package scenario

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/platform/process"
)

const (
	concurrentCallerCount  = 256
	maxConcurrentCallCount = 200_000
)

// accessPath is one of the client, the gateway and the command line.
type accessPath struct {
	// name is the prefix of the metrics.
	name string
	// sequentialCount calls measure the latency, and concurrentCount, if positive, the rate.
	sequentialCount, concurrentCount int
	// runOperation runs "create", "lookup" or "delete". A lookup of an absent name is an error.
	runOperation func(operation, name string) error
	countNames   func() (int, error)
}

// measureOperations measures every access path and the backup on one deployment, so that the records are loaded once.
func (e *experiment) measureOperations(ctx context.Context) error {
	for _, measure := range []func(context.Context) error{
		e.measureClientOperations, e.measureGatewayOperations, e.measureCommandOperations, e.measureBackup,
	} {
		if err := measure(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (e *experiment) measureClientOperations(ctx context.Context) error {
	client, err := quoreg.Dial(ctx, e.deployment.GetClientConfig())
	if err != nil {
		return err
	}
	defer client.Close()
	return e.measureAccessPath(accessPath{
		name:            "client",
		sequentialCount: 300, concurrentCount: min(e.job.RecordCount/10, maxConcurrentCallCount),
		runOperation: func(operation, name string) error {
			switch operation {
			case "create":
				return client.Create(ctx, name)
			case "delete":
				return client.Delete(ctx, name)
			}
			_, err := client.Lookup(ctx, name)
			return err
		},
		countNames: func() (count int, err error) {
			for _, err = range client.Scan(ctx, "") {
				count++
			}
			return count, err
		},
	})
}

func (e *experiment) measureGatewayOperations(ctx context.Context) error {
	gateway, err := e.deployment.Cluster.AddGateway(ctx)
	if err != nil {
		return err
	}
	client := redis.NewClient(&redis.Options{
		Addr: gateway.Address, TLSConfig: e.deployment.Cluster.GatewayTLS, PoolSize: concurrentCallerCount,
		MaxRetries: -1,
	})
	defer client.Close()
	commands := map[string]string{"create": "QUOREG.CREATE", "lookup": "QUOREG.LOOKUP", "delete": "DEL"}
	return e.measureAccessPath(accessPath{
		name:            "gateway",
		sequentialCount: 300, concurrentCount: min(e.job.RecordCount/10, maxConcurrentCallCount),
		runOperation: func(operation, name string) error { return client.Do(ctx, commands[operation], name).Err() },
		countNames: func() (count int, err error) {
			iterator := client.Scan(ctx, 0, "", 1000).Iterator()
			for range iterator.Vals(ctx) {
				count++
			}
			return count, iterator.Err()
		},
	})
}

func (e *experiment) measureCommandOperations(ctx context.Context) error {
	return e.measureAccessPath(accessPath{
		name:            "cli",
		sequentialCount: 20,
		runOperation: func(operation, name string) error {
			_, err := e.deployment.Cluster.RunCommand(ctx, operation, name)
			return err
		},
		countNames: func() (int, error) {
			var lineCount lineCounter
			command := e.deployment.Cluster.NewCommand(ctx, "scan")
			command.Stdout, command.Stderr = &lineCount, os.Stderr
			err := command.Run()
			return int(lineCount), err
		},
	})
}

// lineCounter is an io.Writer that counts line feeds.
type lineCounter int

func (c *lineCounter) Write(data []byte) (int, error) {
	*c += lineCounter(bytes.Count(data, []byte("\n")))
	return len(data), nil
}

// measureBackup restores a backup into a new deployment, from which the generator then reads every record back.
func (e *experiment) measureBackup(ctx context.Context) error {
	directory, err := process.NewTemporaryDirectory("quoreg-bench-backup-")
	if err != nil {
		return err
	}
	defer directory.Remove()
	timeCommand := func(command string) error {
		startTime := time.Now()
		_, err := e.deployment.Cluster.RunCommand(ctx, command, filepath.Join(directory.Path, "backup"))
		e.result.AddMetric(command+"_s", time.Since(startTime).Seconds())
		return err
	}
	if err := timeCommand("backup"); err != nil {
		return err
	}
	e.deployment.Close()
	if err := e.startDeployment(ctx); err != nil {
		return err
	}
	return timeCommand("restore")
}

// measureAccessPath creates, looks up and deletes additional names, and then scans the remaining records.
func (e *experiment) measureAccessPath(path accessPath) error {
	for _, operation := range []string{"create", "lookup", "delete"} {
		metricName := path.name + "_" + operation
		call := func(index int) error { return path.runOperation(operation, fmt.Sprint("operations/", index)) }
		if err := e.addMedianLatency(metricName+"_ms", path.sequentialCount, 0, call); err != nil {
			return err
		}
		if path.concurrentCount == 0 {
			continue
		}
		callLater := func(index int) error { return call(path.sequentialCount + index) }
		if err := e.addCallRate(metricName+"/s", concurrentCallerCount, path.concurrentCount, callLater); err != nil {
			return err
		}
	}
	startTime := time.Now()
	nameCount, err := path.countNames()
	e.result.AddMetric(path.name+"_scan_s", time.Since(startTime).Seconds())
	if err == nil && nameCount != e.job.RecordCount {
		return fmt.Errorf("scan returned %d names, expected %d", nameCount, e.job.RecordCount)
	}
	return err
}
