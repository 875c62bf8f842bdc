package localcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"

	"github.com/korimo/quoreg/internal/platform/process"
)

// CommandResult is the outcome of a quoreg command.
type CommandResult struct {
	Stdout, Stderr string
	ExitCode       int // -1 if the command did not start or a signal ended it.
}

// NewCommand returns a quoreg command whose environment holds the seeds and the admin certificate of the cluster. It
// is killed when ctx ends.
func (c *Cluster) NewCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.Binary, arguments...)
	command.Env = process.BuildEnvironment(c.GetTLSFiles("admin").Environment(), []string{c.formatSeedsVariable()})
	return command
}

// RunCommand runs the result of NewCommand. The error, which includes stderr, is nil only if the exit code is 0.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) (CommandResult, error) {
	return c.RunPreparedCommand(c.NewCommand(ctx, arguments...))
}

// RunPreparedCommand is RunCommand for a result of NewCommand whose stdin or environment the caller has changed.
func (c *Cluster) RunPreparedCommand(command *exec.Cmd) (CommandResult, error) {
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	child, err := c.group.Start(command)
	if err == nil {
		err = child.Wait()
	}
	if err != nil {
		err = fmt.Errorf("quoreg %s: %w: %s",
			strings.Join(command.Args[1:], " "), err, strings.TrimSpace(stderr.String()))
	}
	return CommandResult{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}, err
}

// GetGroups runs "quoreg status" and returns the nodes of each group by its name.
func (c *Cluster) GetGroups(ctx context.Context) (map[string][]*Server, error) {
	result, err := c.RunCommand(ctx, "status", "--json")
	if err != nil {
		return nil, err
	}
	var status struct {
		Nodes []struct{ Address, Group, State string }
	}
	if err := json.Unmarshal([]byte(result.Stdout), &status); err != nil {
		return nil, fmt.Errorf("parse the output of quoreg status: %w", err)
	}
	groups := map[string][]*Server{}
	for _, entry := range status.Nodes {
		if node := c.FindNode(entry.Address); node != nil && entry.Group != "" && entry.State != "retired" {
			groups[entry.Group] = append(groups[entry.Group], node)
		}
	}
	return groups, nil
}

func (c *Cluster) formatSeedsVariable() string { return "QUOREG_SEEDS=" + strings.Join(c.Seeds(), ",") }
