// Package rawsocket reads and writes nonblocking sockets. On Linux it bypasses the scheduler's system call accounting,
// which wakes a monitor thread so that another thread can take over during a call that here cannot block.
package rawsocket
