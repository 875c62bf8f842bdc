package platform

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// NewSharedMemory returns the shared memory of the operating system.
func NewSharedMemory() SharedMemory { return anonymousFiles{} }

type anonymousFiles struct{}

// mappedFile is an anonymous file on which its owner holds a POSIX record lock. An exiting process loses that lock
// when it closes its descriptors, and its flock locks only afterward, when the kernel releases the files.
type mappedFile struct {
	file       *os.File
	descriptor uintptr
	content    []byte
}

func (anonymousFiles) Create(byteCount int) (Region, error) {
	descriptor, err := unix.MemfdCreate("quoreg", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor))
	lockErr := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	return mapFile(file, byteCount, errors.Join(lockErr, file.Truncate(int64(byteCount))))
}

func (anonymousFiles) Open(name string) (Region, error) {
	file, err := os.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return mapFile(file, int(info.Size()), nil)
}

// mapFile takes ownership of file. err is the result of preparing it.
func mapFile(file *os.File, byteCount int, err error) (Region, error) {
	mapped := &mappedFile{file: file, descriptor: file.Fd()}
	if err == nil {
		const protection = unix.PROT_READ | unix.PROT_WRITE
		mapped.content, err = unix.Mmap(int(mapped.descriptor), 0, byteCount, protection, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return mapped, nil
}

func (f *mappedFile) Bytes() []byte { return f.content }

func (f *mappedFile) Name() string { return f.file.Name() }

func (f *mappedFile) HasOwner() bool {
	lock := unix.Flock_t{Type: unix.F_RDLCK}
	return unix.FcntlFlock(f.descriptor, unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

func (f *mappedFile) Close() {
	_, _ = unix.Munmap(f.content), f.file.Close() // Neither can fail for a whole mapping of an anonymous file.
}
