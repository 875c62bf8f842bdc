//go:build !linux

package platform

// NewPolledSystem returns System, because only Linux has timerfd.
func NewPolledSystem() (Runtime, error) { return System{}, nil }

// NewPreciseSystem returns System, for the same reason.
func NewPreciseSystem() (Runtime, error) { return System{}, nil }
