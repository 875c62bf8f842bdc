// Package prefetch lets the cache misses of independent items overlap. A loop first prefetches several items, and then
// processes them. A prefetch has no effect but on the cache, whatever its address.
package prefetch

import "unsafe"

// maxBytes is the length beyond which the processor's own sequential prefetching takes over.
const maxBytes = 256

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
