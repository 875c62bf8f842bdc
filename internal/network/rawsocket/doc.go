// Package rawsocket reads and writes nonblocking sockets, with optional TLS. On Linux it bypasses the scheduler's
// system call accounting, which wakes a monitor thread so that another thread can take over during a call. These calls
// cannot block.
package rawsocket
