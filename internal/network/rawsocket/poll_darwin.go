package rawsocket

import "golang.org/x/sys/unix"

// PollPeerClosed is the poll event for a received FIN.
const PollPeerClosed = unix.POLLHUP

func pollDescriptor(request unix.PollFd) (eventCount int) {
	eventCount, _ = unix.Poll([]unix.PollFd{request}, 0)
	return eventCount
}
