package platform

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NewEvents returns the Events of the operating system. Each is a pipe, which unlike an eventfd can be opened by name
// (journal/commit-cycle.md).
func NewEvents() Events { return pipes{} }

type pipes struct{}

type pipeListener struct {
	reader *os.File
	// writeDescriptor keeps the pipe from reporting an end of file.
	writeDescriptor int
	name            string
}

func (pipes) Listen(handle func()) (EventListener, error) {
	var descriptors [2]int
	if err := unix.Pipe2(descriptors[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return nil, os.NewSyscallError("pipe2", err)
	}
	listener := &pipeListener{reader: os.NewFile(uintptr(descriptors[0]), "event"), writeDescriptor: descriptors[1]}
	raw, rawErr := listener.reader.SyscallConn()
	var nameErr error
	listener.name, nameErr = formatPipeName(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptors[1]), descriptors[1])
	if err := errors.Join(rawErr, nameErr); err != nil {
		listener.Close()
		return nil, err
	}
	// The smallest pipe takes the least of the user's quota. One of any size works.
	_, _ = unix.FcntlInt(uintptr(descriptors[1]), unix.F_SETPIPE_SZ, 0)
	go func() {
		var buffer [256]byte
		// The poller is edge-triggered, so one call of Read serves all events without a read that returns EAGAIN.
		_ = raw.Read(func(descriptor uintptr) (isFinished bool) { // It returns when the listener is closed.
			for transferBytes(unix.SYS_READ, descriptor, buffer[:]) == len(buffer) {
				continue
			}
			handle()
			return false
		})
	}()
	return listener, nil
}

// formatPipeName adds the inode to path, because a later process can have another file under the same path.
func formatPipeName(path string, descriptor int) (string, error) {
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	return fmt.Sprintf("%s %d:%d", path, status.Dev, status.Ino), os.NewSyscallError("fstat", err)
}

// transferBytes reads or writes a nonblocking descriptor without waking the monitor thread of the Go runtime.
func transferBytes(trap, descriptor uintptr, buffer []byte) (byteCount int) {
	result, _, _ := unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	return int(result)
}

func (l *pipeListener) Name() string { return l.name }

func (l *pipeListener) Close() { _, _ = l.reader.Close(), unix.Close(l.writeDescriptor) }

// pipeEvent is a descriptor that is open for reading too, so that a write never raises SIGPIPE.
type pipeEvent int

func (pipes) Open(name string) (Event, error) {
	path, _, _ := strings.Cut(name, " ")
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK|unix.O_NOCTTY, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: path, Err: err}
	}
	if actual, err := formatPipeName(path, descriptor); err != nil || actual != name {
		return nil, errors.Join(fmt.Errorf("event is %q, expected %q", actual, name), err, unix.Close(descriptor))
	}
	return pipeEvent(descriptor), nil
}

// Notify fails only if the pipe is full, and then the listener has an event pending.
func (e pipeEvent) Notify() { transferBytes(unix.SYS_WRITE, uintptr(e), []byte{0}) }

func (e pipeEvent) Close() { _ = unix.Close(int(e)) }
