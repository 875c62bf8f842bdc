package rawsocket

import (
	"syscall"
	"unsafe"
)

// Read reads the bytes that are available, or returns syscall.EAGAIN.
func Read(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_RECVFROM, descriptor, buffer)
}

// Write writes the bytes that the kernel accepts, or returns syscall.EAGAIN.
func Write(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_SENDTO, descriptor, buffer)
}

func transferBytes(trap, descriptor uintptr, buffer []byte) (int, error) {
	byteCount, _, errno := syscall.RawSyscall6(trap, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), syscall.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}
