package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/korimo/quoreg/internal/node/supervisor"
)

type detachCommand struct {
	DataDir string `required:"" placeholder:"DIR" help:"The --data-dir of quoreg nodes, or the directory of one of its nodes."`
	outputFlags
}

// detachOutput is what the detach command prints.
type detachOutput struct {
	// Detached holds the data directories that were attached, and AlreadyDetached the others.
	Detached        []string `json:"detached"`
	AlreadyDetached []string `json:"already_detached"`
}

func (*detachCommand) Help() string {
	return "The nodes of quoreg nodes keep their latest writes in one shared log, DIR/hostlog. A node copies them " +
		"to its own directory when it stops and after it starts. After a crash or a power loss, run this command " +
		"before you copy or move a node's directory, or start release 0.4.0 on it. The nodes must be stopped."
}

func (c *detachCommand) Run() error {
	directories, err := supervisor.ListNodeDirectories(c.DataDir)
	if err != nil {
		return newUsageError("--data-dir=%q: %w", c.DataDir, err)
	}
	isHost := len(directories) > 0
	if isHost {
		lock, err := lockDirectory(c.DataDir)
		if err != nil {
			return err
		}
		defer lock.Close()
	} else {
		directories = []string{c.DataDir}
	}
	result := detachOutput{Detached: []string{}, AlreadyDetached: []string{}}
	var failures []error
	for _, directory := range directories {
		switch wasAttached, err := supervisor.Detach(directory); {
		case err == nil && wasAttached:
			result.Detached = append(result.Detached, directory)
		case err == nil:
			result.AlreadyDetached = append(result.AlreadyDetached, directory)
		case wasAttached || !errors.Is(err, fs.ErrNotExist):
			failures = append(failures, fmt.Errorf("detach %q: %w", directory, err))
		case !isHost:
			return newUsageError("--data-dir=%q has neither an intact manifest nor directories node-N", c.DataDir)
		case hasFiles(directory):
			failures = append(failures, fmt.Errorf("detach %q: its manifest is missing or corrupt; keep the host log, "+
				"and start the node with this release, which recovers from its peers", directory))
		}
	}
	if isHost && len(failures) == 0 {
		failures = append(failures, c.removeLog())
	}
	return errors.Join(append(failures, c.printResult(result, func(output io.Writer) {
		fmt.Fprintf(output, "Detached %s. Already detached: %d.\n",
			formatCount(len(result.Detached), "node"), len(result.AlreadyDetached))
	}))...)
}

func hasFiles(directory string) bool {
	entries, _ := os.ReadDir(directory)
	return len(entries) > 0
}

func (c *detachCommand) removeLog() error {
	attachedNames, err := supervisor.RemoveLogIfUnused(c.DataDir)
	if len(attachedNames) > 0 {
		return fmt.Errorf("the host log still holds records of %s, which are no longer below %q; "+
			"detach each one where it is now, or delete the directory hostlog if they are gone",
			strings.Join(attachedNames, ", "), c.DataDir)
	}
	return err
}
