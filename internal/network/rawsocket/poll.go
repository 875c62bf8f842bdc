package rawsocket

import "golang.org/x/sys/unix"

// HasPollEvent reports, without waiting, whether descriptor has one of events or an error.
func HasPollEvent(descriptor int, events int16) bool {
	// EINTR is returned only if no event is pending.
	return pollDescriptor(unix.PollFd{Fd: int32(descriptor), Events: events}) > 0
}
