package rawsocket

import "syscall"

// Read reads the bytes that are available, or returns syscall.EAGAIN.
func Read(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

// Write writes the bytes that the kernel accepts, or returns syscall.EAGAIN.
func Write(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Write(int(descriptor), buffer)
}

// readWithArrivalTime is Read, because macOS records arrival times only for datagrams.
func readWithArrivalTime(descriptor uintptr, buffer []byte) (byteCount int, arrivalTime uint64, err error) {
	byteCount, err = Read(descriptor, buffer)
	return byteCount, 0, err
}

// CountUnacknowledgedBytes returns the length of the send queue of a TCP socket.
func CountUnacknowledgedBytes(descriptor uintptr) (int, error) {
	return syscall.GetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_NWRITE)
}

// CountUnreadBytes returns the length of the receive queue of a TCP socket.
func CountUnreadBytes(descriptor uintptr) (int, error) {
	return syscall.GetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_NREAD)
}
