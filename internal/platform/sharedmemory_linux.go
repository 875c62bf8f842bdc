package platform

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/platform/hugepage"
)

// NewSharedMemory returns the shared memory of the operating system.
func NewSharedMemory() SharedMemory { return anonymousFiles{} }

type anonymousFiles struct{}

// mappedFile is the mapping of an anonymous file.
type mappedFile struct {
	content []byte
	file    *os.File
	// reservation is the range of addresses in which content starts at a multiple of hugepage.Bytes.
	reservation []byte
	// releaseClaim is nil unless this process is the owner.
	releaseClaim func()
}

func (anonymousFiles) Create(byteCount int) (Region, error) {
	descriptor, err := unix.MemfdCreate("quoreg", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor))
	if err := file.Truncate(int64(byteCount)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return mapFile(file, byteCount)
}

func (anonymousFiles) Open(name string) (Region, error) {
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close() // Only the creator's descriptor has to stay open, because it is the name of the region.
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return mapFile(file, int(info.Size()))
}

// mapFile takes ownership of file.
func mapFile(file *os.File, byteCount int) (Region, error) {
	reservation, err := unix.Mmap(-1, 0, byteCount+hugepage.Bytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("reserve %d bytes for %s: %w", byteCount, file.Name(), err), file.Close())
	}
	start := -uintptr(unsafe.Pointer(&reservation[0])) % hugepage.Bytes
	mapped := &mappedFile{content: reservation[start:][:byteCount:byteCount], file: file, reservation: reservation}
	if _, err := unix.MmapPtr(int(file.Fd()), 0, unsafe.Pointer(&reservation[start]), uintptr(byteCount),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
		mapped.Close()
		return nil, fmt.Errorf("map %d bytes of %s: %w", byteCount, file.Name(), err)
	}
	_ = unix.Madvise(mapped.content, unix.MADV_DONTDUMP) // A core dump would make every unused page resident.
	return mapped, nil
}

func (f *mappedFile) Bytes() []byte { return f.content }

func (f *mappedFile) Name() string { return f.file.Name() }

func (f *mappedFile) UseHugePages(offset, byteCount int) {
	pages := f.content[offset:][:byteCount]
	for start := 0; start < byteCount; start += hugepage.Bytes {
		// The kernel collapses no range without a resident page. A read of shared memory allocates one.
		atomic.LoadUint32((*uint32)(unsafe.Pointer(&pages[start])))
	}
	_ = unix.Madvise(pages, unix.MADV_COLLAPSE) // It needs Linux 6.1 and free huge pages. Small pages are only slower.
}

func (f *mappedFile) Discard(offset, byteCount int) {
	if pages := f.content[offset:][:byteCount]; unix.Madvise(pages, unix.MADV_REMOVE) != nil {
		clear(pages)
	}
}

func (f *mappedFile) Close() {
	if f.releaseClaim != nil {
		f.releaseClaim()
	}
	_, _ = unix.Munmap(f.reservation), f.file.Close() // Neither can fail for a whole mapping of an anonymous file.
}
