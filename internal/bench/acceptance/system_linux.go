package acceptance

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// attachDropFilter makes a socket discard all input.
func attachDropFilter(socket int) error {
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	return unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
}

func detachDropFilter(socket int) error {
	return ignoreError(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0), unix.ENOENT)
}

// visitNetworkSockets calls visit with a duplicate of each network socket of the descendant pid, unless its inode
// is in visited, to which it is then added.
func visitNetworkSockets(pid int, visited map[string]bool, visit func(socket int) error) error {
	owner, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(owner)
	directory := fmt.Sprintf("/proc/%d/fd/", pid)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		inode, _ := os.Readlink(directory + entry.Name()) // The process can close a descriptor at any time.
		if !strings.HasPrefix(inode, "socket:") || visited[inode] {
			continue
		}
		visited[inode] = true
		descriptor, _ := strconv.Atoi(entry.Name())
		socket, duplicateErr := unix.PidfdGetfd(owner, descriptor, 0)
		if duplicateErr != nil {
			err = cmp.Or(err, os.NewSyscallError("pidfd_getfd", ignoreError(duplicateErr, unix.EBADF)))
			continue
		}
		if domain, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_DOMAIN); domain != unix.AF_UNIX {
			err = cmp.Or(err, visit(socket))
		}
		unix.Close(socket)
	}
	return err
}

// runOnHalfOfCores confines pids to the first half of this process's cores while task runs.
func runOnHalfOfCores(pids []int, task func() error) error {
	var all, half unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return os.NewSyscallError("sched_getaffinity", err)
	}
	for core := 0; 2*half.Count() < all.Count(); core++ {
		if all.IsSet(core) {
			half.Set(core)
		}
	}
	return errors.Join(setAffinity(pids, &half), task(), setAffinity(pids, &all))
}

// setAffinity makes two passes, because a thread that starts during the first can inherit the previous cores.
func setAffinity(pids []int, cores *unix.CPUSet) (err error) {
	for _, pid := range slices.Repeat(pids, 2) {
		threads, listErr := procfs.AllThreads(pid)
		err = errors.Join(err, listErr)
		for _, thread := range threads {
			err = errors.Join(err, ignoreError(unix.SchedSetaffinity(thread.PID, cores), unix.ESRCH))
		}
	}
	return err
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}
