//go:build amd64 || arm64

package prefetch

import "unsafe"

// Range starts loading the cache lines of byteCount bytes at address. Unlike a load, it does not wait for them, and
// it never faults.
//
//go:noescape
func Range(address unsafe.Pointer, byteCount int)
