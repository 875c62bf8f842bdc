package prefetch

import (
	"reflect"
	"unsafe"
)

const (
	// maxRegionBytes bounds the region of a slice.
	maxRegionBytes = 1 << 10
	// A waiting goroutine has about calleeStackBytes of the runtime's frames below its own. It then returns through
	// callerStackBytes, which hold about five frames.
	calleeStackBytes = 256
	callerStackBytes = 1024
	// goroutineBytes is about the size of the runtime's state of a goroutine.
	goroutineBytes = 448
)

// Region is memory to prefetch later. It does not keep that memory alive, and is harmless once it is outdated. The zero
// value is empty.
type Region struct {
	address   uintptr
	byteCount int
}

// LocateValue returns the region of the value at pointer.
func LocateValue[Item any](pointer *Item) Region {
	return Region{uintptr(unsafe.Pointer(pointer)), int(unsafe.Sizeof(*pointer))}
}

// LocateCapacity returns the region of the start of the array of items.
func LocateCapacity[Item any](items []Item) Region {
	byteCount := min(cap(items)*int(unsafe.Sizeof(items[0])), maxRegionBytes)
	return Region{uintptr(unsafe.Pointer(unsafe.SliceData(items))), byteCount}
}

// LocateStack returns the region of the frames that its caller uses first after it has waited.
func LocateStack() Region {
	var local byte
	return Region{uintptr(unsafe.Pointer(&local)) - calleeStackBytes, calleeStackBytes + callerStackBytes}
}

// LocateGoroutine returns the region of the scheduler's state of the calling goroutine.
func LocateGoroutine() Region { return Region{getGoroutineAddress(), goroutineBytes} }

// FindRegion follows the fields of path from root, and returns the region that the last one refers to. The region is
// empty unless that field exists and holds a pointer or a slice of bytes.
func FindRegion(root reflect.Value, path ...string) Region {
	if root.Kind() == reflect.Interface {
		root = root.Elem()
	}
	switch target := reflect.Indirect(root); {
	case len(path) > 0 && target.Kind() == reflect.Struct:
		return FindRegion(target.FieldByName(path[0]), path[1:]...)
	case len(path) > 0 || !target.IsValid():
	case root.Kind() == reflect.Pointer:
		return Region{root.Pointer(), int(target.Type().Size())}
	case root.Kind() == reflect.Slice:
		return Region{root.Pointer(), min(root.Cap(), maxRegionBytes)}
	}
	return Region{}
}

// Prefetch prefetches r.
func (r Region) Prefetch() {
	if r.byteCount > 0 {
		prefetchLines(r.address, r.byteCount)
	}
}

// Regions prefetches each of regions.
func Regions(regions []Region) {
	for _, region := range regions {
		region.Prefetch()
	}
}
