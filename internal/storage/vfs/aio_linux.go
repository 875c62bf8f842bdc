package vfs

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlBlock is struct iocb of linux/aio_abi.h on a 64-bit, little-endian machine.
type controlBlock struct {
	_                      uint64
	_, writeFlags          uint32
	opcode, _              uint16
	descriptor             uint32
	buffer                 *byte
	byteCount              uint64
	offset                 int64
	_                      uint64
	flags, eventDescriptor uint32
}

// completion is struct io_event.
type completion struct {
	_, _      uint64
	result, _ int64
}

const (
	opcodeWrite         = 1 // IOCB_CMD_PWRITE
	flagEventDescriptor = 1 // IOCB_FLAG_RESFD
)

// This fails to compile where controlBlock has another layout.
var _ [64]byte = [unsafe.Sizeof(controlBlock{})]byte{}

// asyncWriter runs one write at a time through Linux's native asynchronous I/O. Its goroutine waits in the network
// poller, whereas a blocking system call makes the Go scheduler wake two more threads for every commit.
type asyncWriter struct {
	contextID uintptr
	events    syscall.RawConn
	request   controlBlock
}

// idleWriters are kept for the life of the process, because io_destroy blocks for tens of milliseconds.
var idleWriters struct {
	sync.Mutex
	writers []*asyncWriter
}

func acquireWriter() (*asyncWriter, error) {
	idleWriters.Lock()
	defer idleWriters.Unlock()
	if last := len(idleWriters.writers) - 1; last >= 0 {
		writer := idleWriters.writers[last]
		idleWriters.writers = idleWriters.writers[:last]
		return writer, nil
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	eventFile := os.NewFile(uintptr(descriptor), "eventfd")
	writer := &asyncWriter{request: controlBlock{
		writeFlags: unix.RWF_DSYNC, opcode: opcodeWrite, flags: flagEventDescriptor, eventDescriptor: uint32(descriptor),
	}}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&writer.contextID)), 0); errno != 0 {
		return nil, errors.Join(os.NewSyscallError("io_setup (see the sysctl fs.aio-max-nr)", errno), eventFile.Close())
	}
	writer.events, err = eventFile.SyscallConn()
	return writer, err
}

// WriteDurably implements File. RWF_DSYNC is the equivalent of a write followed by fdatasync.
func (f osFile) WriteDurably(content []byte, offset int64) error {
	writer, err := acquireWriter()
	if err == nil {
		err = writer.write(f.Fd(), content, offset)
	}
	if err != nil {
		return WrapPathError("write", f.Name(), err)
	}
	idleWriters.Lock()
	defer idleWriters.Unlock()
	idleWriters.writers = append(idleWriters.writers, writer)
	return nil
}

// submitRequest can block, on a full journal, a congested device or a frozen file system. A raw system call then stops
// the whole process, which coordinators treat as a pause. A process with one processor accepts that, because an
// accounted call makes it hand that processor to another thread at every commit (journal/thread-wakeups.md).
func (w *asyncWriter) submitRequest() (errno syscall.Errno) {
	request := &w.request
	if runtime.GOMAXPROCS(0) == 1 {
		_, _, errno = unix.RawSyscall(unix.SYS_IO_SUBMIT, w.contextID, 1, uintptr(unsafe.Pointer(&request)))
	} else {
		_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, w.contextID, 1, uintptr(unsafe.Pointer(&request)))
	}
	return errno
}

func (w *asyncWriter) write(descriptor uintptr, content []byte, offset int64) error {
	request := &w.request
	request.descriptor, request.buffer, request.byteCount, request.offset = uint32(descriptor), &content[0], uint64(len(content)), offset
	var (
		isSubmitted bool
		completed   completion
		errno       syscall.Errno
	)
	// The poller is edge-triggered and every completion raises an edge, so the eventfd's counter is never read.
	err := w.events.Read(func(uintptr) (isDone bool) {
		if !isSubmitted {
			isSubmitted = true
			errno = w.submitRequest()
			return errno != 0
		}
		var eventCount uintptr
		eventCount, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, w.contextID, 0, 1, uintptr(unsafe.Pointer(&completed)), 0, 0)
		return eventCount != 0 && errno != unix.EINTR
	})
	switch request.buffer = nil; {
	case err != nil:
		return err
	case errno != 0:
		return errno
	case completed.result < 0:
		return syscall.Errno(-completed.result)
	case completed.result != int64(len(content)):
		return io.ErrShortWrite
	}
	return nil
}
