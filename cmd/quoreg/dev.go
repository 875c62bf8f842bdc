package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

type devCommand struct {
	Groups        *int        `placeholder:"N" help:"Number of groups of 5 nodes (default: 1, or that of the previous run)."`
	DataDir       string      `default:"quoreg-data" help:"Directory of the data and logs. Delete it to start over."`
	Listen        dialAddress `placeholder:"ADDR" help:"Loopback address of the first node; the others take the next ports (default: ${default_node_address}, or that of the previous run)."`
	GatewayListen dialAddress `placeholder:"ADDR" help:"Loopback address of the gateway (default: ${default_gateway_address}, or that of the previous run)."`
	HashTags      *bool       `help:"Keep the names with one hash tag in one shard (default: off, or the setting of the previous run)."`
	outputFlags
}

// devLayout is stored in the data directory once the cluster is initialized, because its members' addresses are fixed.
type devLayout struct {
	GroupCount   int    `json:"group_count"`
	FirstAddress string `json:"first_address"`
	UsesHashTags bool   `json:"hash_tags"`
	// GatewayAddress is the only field that a later run may change.
	GatewayAddress string `json:"gateway_address"`
}

type devProcess struct {
	Name        string `json:"name"`
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address"`
	PID         int    `json:"pid"`
	Log         string `json:"log"`
}

func (*devCommand) Help() string {
	return "Prints the addresses, PID and log file of each process. A rerun keeps the groups, the addresses and " +
		"--hash-tags. A process that you kill stays down until the next run, and none outlives this command."
}

func (c *devCommand) Run(ctx context.Context, logger *slog.Logger) error {
	const maxGroupCount = maxLocalNodeCount / localcluster.NodesPerGroup
	if c.Groups != nil && (*c.Groups < 1 || *c.Groups > maxGroupCount) {
		return newUsageError("--groups=%d: expected 1 to %d", *c.Groups, maxGroupCount)
	}
	lock, err := lockDirectory(c.DataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	cluster, err := c.startCluster(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	var processes []devProcess
	for _, server := range slices.Concat(cluster.Nodes, cluster.Gateways) {
		processes = append(processes,
			devProcess{server.Name, server.Address, server.HTTPAddress, server.PID(), server.LogPath})
		go func() {
			if _ = server.WaitForExit(); ctx.Err() == nil {
				logger.Warn("process exited", "name", server.Name, "log", server.LogPath,
					"command", strings.Join(server.Arguments, " "))
			}
		}()
	}
	if err := c.printResult(map[string][]devProcess{"processes": processes}, func(output io.Writer) {
		fmt.Fprintln(output, "NAME\tADDRESS\tHTTP\tPID\tLOG")
		for _, row := range processes {
			fmt.Fprintf(output, "%s\t%s\t%s\t%d\t%s\n",
				row.Name, row.Address, row.HTTPAddress, row.PID, quoteIfNeeded(row.Log))
		}
	}); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "\nThe cluster is serving; Ctrl-C stops it. Try:\n"+
		"  quoreg put --seeds %s driver/1 available\n  valkey-cli -u redis://%s GET driver/1\n",
		cluster.Nodes[0].Address, cluster.Gateways[0].Address)
	<-ctx.Done()
	return cluster.Terminate()
}

func (c *devCommand) startCluster(ctx context.Context) (*localcluster.Cluster, error) {
	layoutPath := filepath.Join(c.DataDir, "dev.json")
	layout, isInitialized, err := c.resolveLayout(layoutPath)
	if err != nil {
		return nil, err
	}
	addresses, err := expandPortRange("--listen", layout.FirstAddress, layout.GroupCount*localcluster.NodesPerGroup)
	if err != nil {
		return nil, err
	}
	if slices.Contains(addresses, layout.GatewayAddress) {
		return nil, newUsageError("--gateway-listen=%s is among the addresses of the nodes, %s to %s",
			layout.GatewayAddress, addresses[0], addresses[len(addresses)-1])
	}
	binary, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Binary: binary, Directory: c.DataDir, GroupCount: layout.GroupCount, GatewayCount: 1, SkipInit: isInitialized,
		NodeAddresses: addresses, GatewayAddresses: []string{layout.GatewayAddress},
		InitFlags: []string{fmt.Sprintf("--hash-tags=%t", layout.UsesHashTags)},
	})
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(layout)
	if err == nil {
		err = renameio.WriteFile(layoutPath, encoded, 0o600)
	}
	if err != nil {
		cluster.Close()
	}
	return cluster, err
}

// resolveLayout combines the flags with the layout of the previous run, which they must not contradict.
func (c *devCommand) resolveLayout(path string) (layout devLayout, isInitialized bool, err error) {
	previous := devLayout{GroupCount: 1, FirstAddress: defaultNodeAddress, GatewayAddress: defaultGatewayAddress}
	encoded, err := os.ReadFile(path)
	if isInitialized = err == nil; isInitialized {
		err = json.Unmarshal(encoded, &previous)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return layout, false, fmt.Errorf("read %q: %w", path, err)
	}
	previous.GatewayAddress = cmp.Or(string(c.GatewayListen), previous.GatewayAddress)
	layout = devLayout{
		GroupCount:     *cmp.Or(c.Groups, &previous.GroupCount),
		FirstAddress:   cmp.Or(string(c.Listen), previous.FirstAddress),
		UsesHashTags:   *cmp.Or(c.HashTags, &previous.UsesHashTags),
		GatewayAddress: previous.GatewayAddress,
	}
	if isInitialized && layout != previous {
		return layout, true, newUsageError("--data-dir=%q holds a cluster with --groups=%d --listen=%s "+
			"--hash-tags=%t; use those values or another directory",
			c.DataDir, previous.GroupCount, previous.FirstAddress, previous.UsesHashTags)
	}
	return layout, isInitialized, nil
}

// lockDirectory creates the parent directory of several nodes and excludes other dev and nodes commands from it.
func lockDirectory(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("--data-dir=%q: %w", directory, err)
	}
	lock := flock.New(filepath.Join(directory, "supervisor.lock"))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("--data-dir=%q is in use by another process", directory)
	}
	return lock, err
}
