// Package pool reuses the memory of requests, so that the gateway's data path does not allocate.
package pool

import (
	"math/bits"
	"sync"
)

// Pool is a typed sync.Pool whose new items are zero values.
type Pool[Item any] struct{ items sync.Pool }

// Get returns an item in the state in which it was put, or a new one.
func (p *Pool[Item]) Get() *Item {
	if item, ok := p.items.Get().(*Item); ok {
		return item
	}
	return new(Item)
}

// Put takes an item that the caller no longer uses.
func (p *Pool[Item]) Put(item *Item) { p.items.Put(item) }

// Sized keeps the items for requests of similar size together. In one pool, each item would in time grow to the
// largest request, and that growth would cause page faults and collections just while a backlog lasts.
type Sized[Item any] [bits.UintSize]Pool[Item]

// SizeClass is the index of a Pool in a Sized.
type SizeClass uint8

// ComputeSizeClass gives the usual requests of 2 to 64 elements one class, whose items therefore stay in the cache.
func ComputeSizeClass(elementCount int) SizeClass {
	const minMultipleClass = 6
	if elementCount <= 1 {
		return 0
	}
	return SizeClass(max(bits.Len(uint(elementCount-1)), minMultipleClass))
}

// ReserveCapacity returns items with capacity for count more elements. Unlike slices.Grow, it rounds the capacity up to
// a power of 2, so that an array is not copied again within its size class.
func ReserveCapacity[Item any](items []Item, count int) []Item {
	if len(items)+count <= cap(items) {
		return items
	}
	return append(make([]Item, 0, 1<<bits.Len(uint(len(items)+count-1))), items...)
}
