package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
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
	opcodeSync          = 2 // IOCB_CMD_FSYNC
	opcodeDataSync      = 3 // IOCB_CMD_FDSYNC
	flagEventDescriptor = 1 // IOCB_FLAG_RESFD
)

// This fails to compile where controlBlock has another layout.
var _ [64]byte = [unsafe.Sizeof(controlBlock{})]byte{}

// errNoAsyncIO reports that a request was not submitted, because fs.aio-max-nr or the descriptors are used up, or the
// kernel lacks the opcode. The caller uses the blocking system call.
var errNoAsyncIO = errors.New("asynchronous I/O is unavailable")

// errShortWrite is the error of a write that the file system has shortened, which it does when the volume is full.
var errShortWrite = fmt.Errorf("%w: %w", io.ErrShortWrite, unix.ENOSPC)

// asyncContext runs one request at a time through Linux's native asynchronous I/O. Its goroutine waits in the network
// poller. A blocking system call makes the Go scheduler wake two more threads, and can keep a process with one
// processor from serving for up to 10 ms.
type asyncContext struct {
	contextID uintptr
	events    syscall.RawConn
	// pollFunction is the method value of poll, which would otherwise be allocated for each request.
	pollFunction func(uintptr) bool

	request     controlBlock
	isSubmitted bool
	completed   completion
	errno       syscall.Errno
}

// idleContexts are kept for the life of the process, because io_destroy blocks for tens of milliseconds.
var idleContexts struct {
	sync.Mutex
	contexts []*asyncContext
}

func acquireContext() (*asyncContext, error) {
	idleContexts.Lock()
	defer idleContexts.Unlock()
	if last := len(idleContexts.contexts) - 1; last >= 0 {
		reused := idleContexts.contexts[last]
		idleContexts.contexts = idleContexts.contexts[:last]
		return reused, nil
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errNoAsyncIO
	}
	eventFile := os.NewFile(uintptr(descriptor), "eventfd")
	created := &asyncContext{request: controlBlock{eventDescriptor: uint32(descriptor)}}
	created.pollFunction = created.poll
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&created.contextID)), 0); errno != 0 {
		return nil, errors.Join(errNoAsyncIO, eventFile.Close())
	}
	created.events, err = eventFile.SyscallConn()
	return created, err
}

func newWriteRequest(descriptor uintptr, content []byte, offset int64, writeFlags uint32) controlBlock {
	return controlBlock{
		opcode: opcodeWrite, writeFlags: writeFlags, descriptor: uint32(descriptor),
		buffer: unsafe.SliceData(content), byteCount: uint64(len(content)), offset: offset,
	}
}

// runAsync submits request and waits for its completion.
func runAsync(request controlBlock) error {
	c, err := acquireContext()
	if err != nil {
		return err
	}
	request.flags, request.eventDescriptor = flagEventDescriptor, c.request.eventDescriptor
	c.request, c.isSubmitted = request, false
	if err := c.events.Read(c.pollFunction); err != nil {
		return err
	}
	errno, result := c.errno, c.completed.result
	c.request.buffer = nil
	if errno == 0 || !c.isSubmitted { // Otherwise the request may still be in flight.
		idleContexts.Lock()
		idleContexts.contexts = append(idleContexts.contexts, c)
		idleContexts.Unlock()
	}
	switch {
	case errno == unix.EINVAL && request.opcode != opcodeWrite: // Syncs need Linux 4.18.
		return errNoAsyncIO
	case errno != 0:
		return errno
	case result < 0:
		return syscall.Errno(-result)
	case uint64(result) != request.byteCount:
		return errShortWrite
	}
	return nil
}

// poll submits the request at its first call, and then checks for the completion. The poller is edge-triggered and
// every completion raises an edge, so the counter of the eventfd is never read.
func (c *asyncContext) poll(uintptr) (isDone bool) {
	if !c.isSubmitted {
		c.errno = c.submitRequest()
		c.isSubmitted = c.errno == 0
		return !c.isSubmitted
	}
	var eventCount uintptr
	eventCount, _, c.errno = unix.RawSyscall6(
		unix.SYS_IO_GETEVENTS, c.contextID, 0, 1, uintptr(unsafe.Pointer(&c.completed)), 0, 0)
	return eventCount != 0 && c.errno != unix.EINTR
}

// submitRequest can block on a full journal, a congested device or a frozen file system, the last even with RWF_NOWAIT.
// It therefore must not be a raw system call, which would keep its processor (journal/blocked-submissions.md).
func (c *asyncContext) submitRequest() syscall.Errno {
	request := &c.request
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.contextID, 1, uintptr(unsafe.Pointer(&request)))
	return errno
}
