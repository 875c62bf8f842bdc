package platform

import (
	"sync"
	"time"
)

// Inbox is an unbounded queue from several tasks to one. It takes the role of a channel on a Runtime.
type Inbox[Item any] struct {
	signal Signal
	mutex  sync.Mutex
	items  []Item
}

// NewInbox returns an empty Inbox.
func NewInbox[Item any](runtime Runtime) *Inbox[Item] {
	return &Inbox[Item]{signal: runtime.NewSignal()}
}

// Put appends item. It never blocks.
func (i *Inbox[Item]) Put(item Item) {
	i.mutex.Lock()
	i.items = append(i.items, item)
	i.mutex.Unlock()
	i.signal.Notify()
}

// Wake ends the current or next Take without adding an item.
func (i *Inbox[Item]) Wake() { i.signal.Notify() }

// Take waits at most timeout for a Put and removes all items. The result may be empty before timeout has elapsed.
func (i *Inbox[Item]) Take(timeout time.Duration) (items []Item) {
	i.signal.Wait(timeout)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	items, i.items = i.items, nil
	return items
}

// Await starts an operation that reports its result to a callback, and waits for that result. If start returns an
// error, Await returns that error at once, and ignores any call of done.
func Await(runtime Runtime, start func(done func(error)) error) error {
	var result error // As a named result, a concurrent call of done could overwrite the error of start.
	signal := runtime.NewSignal()
	err := start(func(err error) {
		result = err
		signal.Notify()
	})
	if err != nil {
		return err
	}
	signal.Wait(NoTimeout)
	return result
}
