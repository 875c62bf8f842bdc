//go:build !linux

package platform

// NewPolledSystem returns System, because only Linux has timerfd.
func NewPolledSystem() (Runtime, error) { return System{}, nil }
