// Package prefetch lets the cache misses of independent items overlap. A loop first prefetches several items, and then
// processes them.
package prefetch

import "unsafe"

// maxBytes is the length beyond which the processor's own sequential prefetching takes over.
const maxBytes = 256

// Value prefetches the value at pointer, which may be nil.
func Value[Item any](pointer *Item) { Range(unsafe.Pointer(pointer), int(unsafe.Sizeof(*pointer))) }

// Slice prefetches all of items.
func Slice[Item any](items []Item) {
	Range(unsafe.Pointer(unsafe.SliceData(items)), len(items)*int(unsafe.Sizeof(items[0])))
}

// Bytes prefetches the start of data.
func Bytes(data []byte) { Range(unsafe.Pointer(unsafe.SliceData(data)), min(len(data), maxBytes)) }

// String prefetches the start of text.
func String(text string) { Range(unsafe.Pointer(unsafe.StringData(text)), min(len(text), maxBytes)) }
