package gateway

import "sync"

// pool is a typed sync.Pool whose new items are zero values.
type pool[Item any] struct{ items sync.Pool }

func (p *pool[Item]) get() *Item {
	if item, ok := p.items.Get().(*Item); ok {
		return item
	}
	return new(Item)
}

func (p *pool[Item]) put(item *Item) { p.items.Put(item) }
