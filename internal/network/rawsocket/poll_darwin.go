package rawsocket

import "golang.org/x/sys/unix"

// PollPeerClosed is the poll event for a received FIN.
const PollPeerClosed = unix.POLLHUP
