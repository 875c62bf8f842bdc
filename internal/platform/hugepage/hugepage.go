// Package hugepage requests huge pages for large arrays that are read at random, so that they need few TLB entries.
package hugepage

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Bytes is the size of a huge page.
const Bytes = 2 << 20

// Request applies to the huge pages that lie within items. The kernel converts those that have been touched only
// slowly. Without transparent huge pages, it has no effect.
func Request[Item any](items []Item) {
	address := unsafe.Pointer(unsafe.SliceData(items))
	memory := unsafe.Slice((*byte)(address), len(items)*int(unsafe.Sizeof(items[0])))
	if start := int(-uintptr(address) % Bytes); start+Bytes <= len(memory) {
		_ = unix.Madvise(memory[start:][:(len(memory)-start)/Bytes*Bytes], advice)
	}
}

// Populate takes the page faults that writes to memory would cause. Before Linux 5.14, it has no effect.
func Populate(memory []byte) { _ = unix.Madvise(memory, populateAdvice) }
