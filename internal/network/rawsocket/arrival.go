package rawsocket

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// EnableArrivalTimes makes the kernel record when input arrives on the future connections of listener.
func EnableArrivalTimes(listener *net.TCPListener) error {
	raw, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_TIMESTAMP, 1)
	})
	return errors.Join(controlErr, err)
}

// RecordArrivalTimes makes Read update the result of GetArrivalTime. It follows Handshake, which may have read input
// ahead. Read returns that input without a system call, so it gets the current time.
func (s *Stream) RecordArrivalTimes() {
	s.socket.recordsArrivalTimes, s.socket.arrivalTime = true, uint64(time.Now().UnixMicro())
}

// GetArrivalTime returns the time, in Unix microseconds, at which the last input that was read reached the kernel. If
// the kernel did not record it, as on macOS, the result is the time of the read.
func (s *Stream) GetArrivalTime() uint64 { return s.socket.arrivalTime }

func (s *socket) readAvailable(buffer []byte) (int, error) {
	if !s.recordsArrivalTimes {
		return Read(s.descriptor, buffer)
	}
	byteCount, arrivalTime, err := readWithArrivalTime(s.descriptor, buffer)
	if arrivalTime != 0 {
		s.arrivalTime = arrivalTime
	} else if byteCount > 0 {
		s.arrivalTime = uint64(time.Now().UnixMicro())
	}
	return byteCount, err
}
