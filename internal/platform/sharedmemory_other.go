//go:build !linux

package platform

// NewSharedMemory returns nil, because only Linux has anonymous files.
func NewSharedMemory() SharedMemory { return nil }
