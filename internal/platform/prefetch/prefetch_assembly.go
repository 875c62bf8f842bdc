//go:build amd64 || arm64

package prefetch

// prefetchLines starts loading the cache lines of byteCount bytes at address. Unlike a load, it does not wait for them,
// and it never faults. Its branches do not depend on the alignment of address, which the processor could not predict.
func prefetchLines(address uintptr, byteCount int)
