package watch

// maxIdleCapacity is the capacity up to which an empty fifo keeps its memory.
const maxIdleCapacity = 1024

// fifo is a ring buffer that grows on demand. The zero fifo is empty.
type fifo[Item any] struct {
	// The length of items is 0 or a power of two.
	items []Item
	// An item keeps its position, which counts the items that were pushed before it.
	firstPosition, endPosition int
	// maxLength is the greatest length since the fifo was last empty.
	maxLength int
}

func (f *fifo[Item]) len() int { return f.endPosition - f.firstPosition }

func (f *fifo[Item]) get(position int) *Item { return &f.items[position&(len(f.items)-1)] }

// peek returns the item that pop would return after offset others.
func (f *fifo[Item]) peek(offset int) *Item { return f.get(f.firstPosition + offset) }

func (f *fifo[Item]) push(item Item) {
	if f.len() == len(f.items) {
		previous := *f
		f.items = make([]Item, max(2*len(f.items), 2))
		for position := f.firstPosition; position < f.endPosition; position++ {
			*f.get(position) = *previous.get(position)
		}
	}
	*f.get(f.endPosition) = item
	f.endPosition++
	f.maxLength = max(f.maxLength, f.len())
}

func (f *fifo[Item]) pop() (item Item) {
	item, *f.peek(0) = *f.peek(0), item
	f.firstPosition++
	if f.len() == 0 {
		if len(f.items) > max(maxIdleCapacity, 16*f.maxLength) {
			f.items = nil
		}
		f.maxLength = 0
	}
	return item
}
