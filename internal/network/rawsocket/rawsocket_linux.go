package rawsocket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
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

// readWithArrivalTime is Read that also returns when the last byte arrived, in Unix microseconds, or 0.
func readWithArrivalTime(descriptor uintptr, buffer []byte) (byteCount int, arrivalTime uint64, err error) {
	var control struct {
		_    syscall.Cmsghdr // SO_TIMESTAMP is the only option that adds a control message.
		time syscall.Timeval
	}
	vector := syscall.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	message := syscall.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	result, _, errno := syscall.RawSyscall(syscall.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, 0, errno
	}
	return int(result), uint64(control.time.Nano() / 1000), nil
}

// CountUnacknowledgedBytes returns the length of the send queue of a TCP socket.
func CountUnacknowledgedBytes(descriptor uintptr) (int, error) {
	return readQueueLength(descriptor, unix.SIOCOUTQ)
}

// CountUnreadBytes returns the length of the receive queue of a TCP socket.
func CountUnreadBytes(descriptor uintptr) (int, error) {
	return readQueueLength(descriptor, unix.SIOCINQ)
}

func readQueueLength(descriptor, request uintptr) (int, error) {
	var byteCount int32
	_, _, errno := syscall.RawSyscall(syscall.SYS_IOCTL, descriptor, request, uintptr(unsafe.Pointer(&byteCount)))
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

// ReadTCPInfo returns the kernel's state of a TCP socket.
func ReadTCPInfo(descriptor uintptr) (info unix.TCPInfo, err error) {
	byteCount := uint32(unix.SizeofTCPInfo)
	_, _, errno := syscall.RawSyscall6(syscall.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&byteCount)), 0)
	if errno != 0 {
		return unix.TCPInfo{}, errno
	}
	return info, nil
}
