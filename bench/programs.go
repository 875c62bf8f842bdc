package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/korimo/quoreg/bench/internal/results"
	"github.com/korimo/quoreg/bench/internal/scenario"
)

// sources locates the programs that can be built, relative to this module's directory.
var sources = map[string]struct{ moduleDirectory, packagePath string }{
	scenario.Quoreg: {"..", "./cmd/quoreg"},
	scenario.Etcd:   {".", "go.etcd.io/etcd/server/v3"},
}

type programFlags struct {
	Quoreg       string `placeholder:"PATH" help:"quoreg binary (default: built from the source)."`
	Etcd         string `placeholder:"PATH" help:"etcd binary (default: built from the module version in go.mod)."`
	ValkeyServer string `placeholder:"PATH" help:"Valkey 9 binary (default: valkey-server on PATH)."`
}

// resolvePrograms returns the absolute path of each program that keys need.
func (f programFlags) resolvePrograms(keys []results.Key, buildDirectory string) (paths map[string]string, err error) {
	givenPaths := map[string]string{scenario.Quoreg: f.Quoreg, scenario.Etcd: f.Etcd, scenario.Valkey: f.ValkeyServer}
	paths = map[string]string{}
	for _, key := range keys {
		if system, _ := scenario.FindSystem(key.System); paths[system.Program] == "" {
			paths[system.Program], err = resolveProgram(system.Program, givenPaths[system.Program], buildDirectory)
			if err != nil {
				return nil, fmt.Errorf("--%s: %w", system.Program, err)
			}
		}
	}
	return paths, nil
}

func resolveProgram(name, path, buildDirectory string) (string, error) {
	if source, isBuildable := sources[name]; path == "" && isBuildable {
		path = filepath.Join(buildDirectory, name)
		fmt.Fprintln(os.Stderr, "Building", name)
		output, err := exec.Command("go", "build", "-C", source.moduleDirectory, "-buildvcs=false", "-o", path,
			source.packagePath).CombinedOutput()
		if err != nil {
			return "", fmt.Errorf("go build %s: %w\n%s", source.packagePath, err, output)
		}
	}
	path, err := exec.LookPath(cmp.Or(path, name))
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}
