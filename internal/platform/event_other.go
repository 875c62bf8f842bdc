//go:build !linux

package platform

// NewEvents returns nil, because only Linux can open the pipe of another process.
func NewEvents() Events { return nil }
