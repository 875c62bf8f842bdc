package platform

import (
	"os"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// futexThreadMask selects the thread ID of a robust futex.
const futexThreadMask = 1<<30 - 1

// ownerRecord is a robust futex list with one element, which a parked thread of the owner has registered.
//
// When that thread exits, the kernel clears the thread ID in futex, and only then drops the thread's reference to the
// descriptors of the process. The locks of those descriptors therefore outlast the ID. The record is in the shared
// region, because the kernel may free the private memory of a process that it kills for lack of memory first.
type ownerRecord struct {
	// head is a struct robust_list_head.
	head    struct{ first, futexOffset, pending uintptr }
	element struct{ next uintptr }
	futex   atomic.Uint32
}

func (f *mappedFile) getOwnerRecord() *ownerRecord {
	return (*ownerRecord)(unsafe.Pointer((*[RegionOwnerBytes]byte)(f.content)))
}

func (f *mappedFile) HasOwner() bool { return f.getOwnerRecord().futex.Load()&futexThreadMask != 0 }

func (f *mappedFile) Claim() error {
	record := f.getOwnerRecord()
	record.head.first, record.element.next = uintptr(unsafe.Pointer(&record.element)), uintptr(unsafe.Pointer(record))
	record.head.futexOffset = unsafe.Offsetof(record.futex) - unsafe.Offsetof(record.element)
	results, released, ended := make(chan error), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(ended)
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := setRobustList(record); err != nil {
			results <- err
			return
		}
		record.futex.Store(uint32(unix.Gettid()))
		results <- nil
		<-released
		record.futex.Store(0)
		_ = setRobustList(nil) // The call has succeeded once, and has no argument that could be invalid.
	}()
	if err := <-results; err != nil {
		return err
	}
	f.releaseClaim = func() {
		close(released)
		<-ended
	}
	return nil
}

// setRobustList replaces the list of the calling thread. record may be nil.
func setRobustList(record *ownerRecord) error {
	_, _, errno := unix.RawSyscall(unix.SYS_SET_ROBUST_LIST,
		uintptr(unsafe.Pointer(record)), unsafe.Sizeof(record.head), 0)
	if errno != 0 {
		return os.NewSyscallError("set_robust_list", errno)
	}
	return nil
}
