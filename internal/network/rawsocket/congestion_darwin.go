package rawsocket

import "syscall"

// DisablePacing is a Control function of net.Dialer and net.ListenConfig. macOS needs no option.
func DisablePacing(_, _ string, _ syscall.RawConn) error { return nil }
