package acceptance

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/platform/process"
)

// diskThrottle is a new cgroup that limits the writes of its processes to one disk.
type diskThrottle struct {
	// device is the disk's MAJOR:MINOR.
	directory, device string
	controller        ioController
	// remove deletes the cgroup once its processes have exited.
	remove func()
}

// ioController holds what differs between the versions of cgroups.
type ioController struct{ parentDirectory, limitFile, limitPrefix, noLimit string }

func findIOController() (ioController, error) {
	self, err := procfs.Self()
	if err != nil {
		return ioController{}, err
	}
	cgroups, err := self.Cgroups()
	for _, cgroup := range cgroups { // The kernel lists version 2 last.
		if slices.Contains(cgroup.Controllers, "blkio") {
			return ioController{"/sys/fs/cgroup/blkio" + cgroup.Path, "blkio.throttle.write_iops_device", "", "0"}, nil
		}
		if cgroup.HierarchyID == 0 { // In version 2, a cgroup with processes cannot limit its children.
			return ioController{"/sys/fs/cgroup" + filepath.Dir(cgroup.Path), "io.max", "wiops=", "max"}, nil
		}
	}
	return ioController{}, errors.Join(errors.New("this process is in no cgroup"), err)
}

// findDisk returns the MAJOR:MINOR of the whole disk that holds path.
func findDisk(path string) (string, error) {
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return "", err
	}
	number := uint64(stat.Dev) //nolint:unconvert // The field has 32 bits on macOS.
	directory := fmt.Sprintf("/sys/dev/block/%d:%d/", unix.Major(number), unix.Minor(number))
	if _, err := os.Stat(directory + "partition"); err == nil {
		directory += "../"
	}
	device, err := os.ReadFile(directory + "dev")
	return strings.TrimSpace(string(device)), err
}

func newDiskThrottle(dataDirectory string) (*diskThrottle, error) {
	device, diskErr := findDisk(dataDirectory)
	controller, controllerErr := findIOController()
	if err := errors.Join(diskErr, controllerErr); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(controller.parentDirectory, "quoreg-acceptance-")
	if err != nil {
		return nil, err
	}
	remove, err := process.RegisterRemoval(directory)
	if err != nil {
		return nil, errors.Join(err, os.Remove(directory))
	}
	throttle := &diskThrottle{directory, device, controller, remove}
	if err := throttle.removeLimit(); err != nil { // This finds a missing controller before the test starts.
		remove()
		return nil, err
	}
	return throttle, nil
}

func (t *diskThrottle) writeFile(name, content string) error {
	return os.WriteFile(filepath.Join(t.directory, name), []byte(content), 0o644)
}

func (t *diskThrottle) writeLimit(limit string) error {
	return t.writeFile(t.controller.limitFile, t.device+" "+t.controller.limitPrefix+limit)
}

// limitWrites moves pids into the cgroup, where they share writeRate writes per second.
func (t *diskThrottle) limitWrites(pids []int, writeRate int) (err error) {
	for _, pid := range pids {
		err = errors.Join(err, t.writeFile("cgroup.procs", strconv.Itoa(pid)))
	}
	return errors.Join(err, t.writeLimit(strconv.Itoa(writeRate)))
}

func (t *diskThrottle) removeLimit() error { return t.writeLimit(t.controller.noLimit) }
