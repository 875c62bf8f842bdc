// Package prefetch lets the cache misses of independent items overlap. A loop first prefetches several items, and then
// processes them. A prefetch has no effect but on the cache, whatever its address.
package prefetch

import "unsafe"

const (
	// maxBytes is the length beyond which the processor's own sequential prefetching takes over.
	maxBytes = 256
	// channelBytes is about the size of the runtime's state of a channel.
	channelBytes = 112
	// A waiting goroutine has about calleeStackBytes of the runtime's frames below its own. It then returns through
	// callerStackBytes, which hold about five frames.
	calleeStackBytes = 256
	callerStackBytes = 1024
)

// Range prefetches byteCount bytes at address.
func Range(address unsafe.Pointer, byteCount int) {
	if byteCount > 0 { // An address that is not mapped, such as that of a nil slice, costs a walk of the page table.
		prefetchLines(uintptr(address), byteCount)
	}
}

// Value prefetches the value at pointer.
func Value[Item any](pointer *Item) {
	prefetchLines(uintptr(unsafe.Pointer(pointer)), int(unsafe.Sizeof(*pointer)))
}

// Slice prefetches all of items.
func Slice[Item any](items []Item) {
	if len(items) > 0 {
		prefetchLines(uintptr(unsafe.Pointer(&items[0])), len(items)*int(unsafe.Sizeof(items[0])))
	}
}

// Bytes prefetches the start of data.
func Bytes(data []byte) { Slice(data[:min(len(data), maxBytes)]) }

// String prefetches the start of text, which is not empty.
func String(text string) {
	prefetchLines(uintptr(unsafe.Pointer(unsafe.StringData(text))), min(len(text), maxBytes))
}

// Channel prefetches the state of channel.
func Channel[Item any](channel chan Item) {
	prefetchLines(*(*uintptr)(unsafe.Pointer(&channel)), channelBytes)
}

// Stack is a position in the stack of a goroutine. It is outdated, but harmless, once the runtime has moved that stack.
type Stack uintptr

// GetStack returns the position of its caller.
func GetStack() Stack {
	var local byte
	return Stack(uintptr(unsafe.Pointer(&local)))
}

// Prefetch prefetches the frames that a goroutine uses first after it has waited at s.
func (s Stack) Prefetch() {
	prefetchLines(uintptr(s)-calleeStackBytes, calleeStackBytes+callerStackBytes)
}
