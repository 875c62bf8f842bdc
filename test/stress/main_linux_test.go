// Package stress measures five hosts of real processes under many clients and on lossy networks. Its benchmarks run in
// a network namespace of their own, and need the programs ip and nft.
package stress

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

// namespaceVariable is set in the process that has the new network namespace.
const namespaceVariable = "STRESS_IN_NAMESPACE"

func TestMain(m *testing.M) {
	flag.Parse()
	var err error
	switch {
	case os.Getenv(loadVariable) != "":
		err = runLoadProcess()
	case flag.Lookup("test.bench").Value.String() != "" && os.Getenv(namespaceVariable) == "":
		err = repeatInNamespace()
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// repeatInNamespace runs this program again, with a network that has only a loopback interface.
func repeatInNamespace() error {
	binary, err := localcluster.BuildBinary()
	if err != nil {
		return err
	}
	command := exec.Command("sh", append([]string{"-c", `ip link set lo up && exec "$@"`, "sh"}, os.Args...)...)
	command.Env = append(os.Environ(), namespaceVariable+"=1", localcluster.BinaryVariable+"="+binary)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	return command.Run()
}
