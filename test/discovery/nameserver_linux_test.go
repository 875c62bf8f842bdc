package discovery_test

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// binaryVariable holds the path of the quoreg command in the process that runs inside the namespaces.
const binaryVariable = "DISCOVERY_TEST_BINARY"

// runInNamespaces repeats the test in a process that has its own network and mounts.
func runInNamespaces(t *testing.T) {
	binary, err := localcluster.BuildBinary()
	testkit.RequireNoError(t, err)
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), binaryVariable+"="+binary), &output, &output
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:   syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		Unshareflags: syscall.CLONE_NEWNS,
		UidMappings:  []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings:  []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := command.Start(); err != nil {
		t.Skipf("user namespaces are unavailable: %v", err)
	}
	if err := command.Wait(); err != nil {
		t.Fatalf("%v:\n%s", err, &output)
	}
}

func enableLoopback(t *testing.T) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	testkit.RequireNoError(t, err)
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	testkit.RequireNoError(t, err)
	request.SetUint16(unix.IFF_UP)
	testkit.RequireNoError(t, unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}

// answerQueries resolves nodes.second.test to 127.0.0.9 and 127.0.0.1, and reports that no other name exists.
func answerQueries(server net.PacketConn) {
	const headerBytes, typeA, nameError = 12, 1, 3
	for buffer := make([]byte, 512); ; {
		_, client, err := server.ReadFrom(buffer)
		if err != nil {
			return
		}
		name, fields, _ := bytes.Cut(buffer[headerBytes:], []byte{0})
		reply := buffer[:headerBytes+len(name)+5]
		copy(reply[2:], []byte{0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0})
		if string(name) != "\x05nodes\x06second\x04test" {
			reply[3] |= nameError
		} else if fields[1] == typeA {
			for _, lastByte := range []byte{9, 1} {
				reply[7]++
				reply = append(reply, 0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, lastByte)
			}
		}
		_, _ = server.WriteTo(reply, client)
	}
}

func TestF40DialCompletesWithDeadFirstNameServer(t *testing.T) {
	t.Parallel()
	if os.Getenv(binaryVariable) == "" {
		runInNamespaces(t)
		return
	}
	enableLoopback(t)
	path := filepath.Join(t.TempDir(), "resolv.conf")
	content := "nameserver 127.0.0.2\nnameserver 127.0.0.3\nsearch first.test second.test\n"
	testkit.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	testkit.RequireNoError(t, unix.Mount(path, "/etc/resolv.conf", "", unix.MS_BIND, ""))
	dead, err := net.ListenPacket("udp", "127.0.0.2:53")
	testkit.RequireNoError(t, err)
	defer dead.Close()
	working, err := net.ListenPacket("udp", "127.0.0.3:53")
	testkit.RequireNoError(t, err)
	defer working.Close()
	go answerQueries(working)

	cluster := localcluster.StartForTest(t, localcluster.Options{Binary: os.Getenv(binaryVariable)})
	seed := strings.Replace(cluster.Nodes[0].Address, "127.0.0.1", "nodes", 1)
	// The standard resolver needs 10 s: it waits 5 s for the dead name server in each of the two search domains.
	_, err = cluster.RunCommand(t.Context(), "put", "--seeds", seed, "--timeout=9s", "driver/1", "available")
	testkit.RequireNoError(t, err)
}
