package localcluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"github.com/korimo/quoreg/internal/platform/process"
)

const (
	commandPackage = "github.com/korimo/quoreg/cmd/quoreg"

	// BinaryVariable names an environment variable with the path of a binary to test, such as one built with -race.
	BinaryVariable = "QUOREG_TEST_BINARY"
)

// BuildBinary returns the path in BinaryVariable, or else builds the quoreg command of the module in the working
// directory, once per process. That file is removed when the process exits.
func BuildBinary() (string, error) {
	if path := os.Getenv(BinaryVariable); path != "" {
		return path, nil
	}
	directory, err := buildOnce()
	if err != nil {
		return "", err
	}
	return filepath.Join(directory.Path, "quoreg"), nil
}

var buildOnce = sync.OnceValues(func() (*process.TemporaryDirectory, error) {
	// "go test" caches a result until a file that the test process itself has read changes. Reading the source
	// directories makes a change to the binary run the tests again.
	sourceDirectories, err := runGo("list", "-deps", "-f", "{{if not .Standard}}{{.Dir}}{{end}}", commandPackage)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(sourceDirectories) {
		if _, err := os.ReadDir(strings.TrimSuffix(line, "\n")); err != nil {
			return nil, err
		}
	}
	directory, err := process.NewTemporaryDirectory("quoreg-binary-")
	if err != nil {
		return nil, err
	}
	_, err = runGo("build", "-ldflags=-w", "-o", directory.Path, commandPackage)
	return directory, err
})

func runGo(subcommand string, arguments ...string) (string, error) {
	command := exec.Command("go", append([]string{subcommand, "-buildvcs=false"}, arguments...)...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, &stderr)
	}
	return string(stdout), nil
}
