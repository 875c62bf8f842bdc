package gateway

import "math/bits"

// sizedPool keeps the items for requests of similar size together. In one pool, each item would in time grow to the
// largest request, and that growth would cause page faults and collections just while a backlog lasts.
type sizedPool[Item any] [bits.UintSize]pool[Item]

// sizeClass is the index in a sizedPool.
type sizeClass uint8

// computeSizeClass gives the usual requests of 2 to 64 elements one class, whose items therefore stay in the cache.
func computeSizeClass(elementCount int) sizeClass {
	const minMultipleClass = 6
	if elementCount <= 1 {
		return 0
	}
	return sizeClass(max(bits.Len(uint(elementCount-1)), minMultipleClass))
}

// reserveCapacity returns items with capacity for count more elements. Unlike slices.Grow, it rounds the capacity up to
// a power of 2, so that an array is not copied again within its size class.
func reserveCapacity[Item any](items []Item, count int) []Item {
	if len(items)+count <= cap(items) {
		return items
	}
	return append(make([]Item, 0, 1<<bits.Len(uint(len(items)+count-1))), items...)
}
