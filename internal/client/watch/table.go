package watch

import (
	"iter"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// entry is what the engine knows about one watched name. It holds no value.
//
// Only newEntry creates one, and its name follows it in that allocation. It must have no pointer: the garbage collector
// does not scan it (journal/watch-speed.md).
type entry struct {
	// tag is the result of the last read. hint is the highest tag above it that a member has reported, or zero.
	tag, hint register.Tag
	// changeSequence is Engine.sequence at the last event that went to all subscriptions of the name.
	changeSequence uint64
	shard          uint16
	nameLength     uint16
	flags          entryFlags
	// hinters have reported a tag above tag, and highestHinters have reported hint.
	hinters, highestHinters quorum.Set
}

// newEntry copies name behind the entry.
func newEntry(name string) *entry {
	words := make([]uint64, (int(unsafe.Sizeof(entry{}))+len(name)+7)/8)
	created := (*entry)(unsafe.Pointer(&words[0]))
	created.nameLength = uint16(len(name))
	copy(created.getNameBytes(), name)
	return created
}

// getNameBytes requires a name that is not empty.
func (e *entry) getNameBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(e), unsafe.Sizeof(*e))), e.nameLength)
}

func (e *entry) getName() string { return unsafe.String(&e.getNameBytes()[0], e.nameLength) }

type entryFlags uint16

const (
	// flagExists reports that tag is that of a value.
	flagExists entryFlags = 1 << iota
	// flagUnread reports that no subscription has the name yet, and that each will read it for its snapshot. A hint
	// then causes no read. The first listing of a prefix would otherwise cause reads faster than the consumer takes
	// their results.
	flagUnread
	// flagHinted reports a hint since the start of the last read.
	flagHinted
	// flagNeedsRead reports that a read must start. The entry is then in a readQueue, unless it has flagReading.
	flagNeedsRead
	// flagUrgent qualifies flagNeedsRead: the read is for a change.
	flagUrgent
	flagReading
	// flagDelayed and flagAwaitsRecheck report that the entry is in reader.delayed or in reader.unreached.
	flagDelayed
	flagAwaitsRecheck
	// flagHasWaiters reports that reader.waiters has the entry.
	flagHasWaiters
	// flagRemoved makes the queues skip an entry that is no longer in the table.
	flagRemoved
)

// has reports whether one of flags is set.
func (e *entry) has(flags entryFlags) bool { return e.flags&flags != 0 }

func (e *entry) clearHint() {
	e.hint, e.hinters, e.highestHinters = register.Tag{}, 0, 0
	e.flags &^= flagHinted
}

// table holds the entries in one open-addressing index per shard, so that a resize or a scan touches a small array.
type table struct {
	shards                []shardIndex
	entryCount, nameBytes int
}

type shardIndex struct {
	// The length of slots is 0 or a power of two, and at most three quarters are occupied.
	slots      []slot
	entryCount int
}

type slot struct {
	hash  uint64
	entry *entry
}

func (t *table) countBytes() int { return t.entryCount*entryOverheadBytes + t.nameBytes }

func (s *shardIndex) getSlot(position uint64) *slot { return &s.slots[position&uint64(len(s.slots)-1)] }

// probe returns the position of the first slot from start on that is empty or has hash.
func (s *shardIndex) probe(start, hash uint64) uint64 {
	for s.getSlot(start).entry != nil && s.getSlot(start).hash != hash {
		start++
	}
	return start
}

// locate returns the position of name, or of the empty slot for it.
func (s *shardIndex) locate(hash uint64, name string) uint64 {
	position := s.probe(hash, hash)
	for s.getSlot(position).entry != nil && s.getSlot(position).entry.getName() != name {
		position = s.probe(position+1, hash)
	}
	return position
}

func (s *shardIndex) resize(slotCount int) {
	previous := s.slots
	s.slots = make([]slot, slotCount)
	for _, moved := range previous {
		if moved.entry != nil {
			*s.getSlot(s.locate(moved.hash, moved.entry.getName())) = moved
		}
	}
}

// lookup is the search for one name.
type lookup struct {
	hash  uint64
	shard int
	// candidate is the first entry with hash.
	candidate *entry
}

// prefetchEntries loads the entries of lookups into the cache. It takes each step for all of them before the next one,
// so that their cache misses overlap.
func (t *table) prefetchEntries(lookups []lookup) {
	for _, current := range lookups {
		if index := &t.shards[current.shard]; len(index.slots) > 0 {
			prefetch.Value(index.getSlot(current.hash))
		}
	}
	for position := range lookups {
		current := &lookups[position]
		current.candidate = nil
		if index := &t.shards[current.shard]; len(index.slots) > 0 {
			current.candidate = index.getSlot(index.probe(current.hash, current.hash)).entry
		}
		if current.candidate != nil {
			prefetch.Value(current.candidate)
		}
	}
	for _, current := range lookups {
		if current.candidate != nil {
			prefetch.String(current.candidate.getName())
		}
	}
}

// findEntry returns the entry of name, or nil.
func (t *table) findEntry(key lookup, name string) *entry {
	index := &t.shards[key.shard]
	switch {
	case key.candidate != nil && key.candidate.getName() == name:
		return key.candidate
	case len(index.slots) == 0:
		return nil
	}
	return index.getSlot(index.locate(key.hash, name)).entry
}

// addEntry adds a copy of name, which the table lacks.
func (t *table) addEntry(key lookup, name string) *entry {
	index, added := &t.shards[key.shard], newEntry(name)
	added.shard = uint16(key.shard)
	index.entryCount++
	if 4*index.entryCount > 3*len(index.slots) {
		index.resize(max(2*len(index.slots), 4))
	}
	*index.getSlot(index.locate(key.hash, name)) = slot{key.hash, added}
	t.entryCount++
	t.nameBytes += len(name)
	return added
}

func (t *table) removeEntry(removed *entry, hash uint64) {
	index := &t.shards[removed.shard]
	mask, hole := uint64(len(index.slots)-1), index.locate(hash, removed.getName())
	for position := hole + 1; index.getSlot(position).entry != nil; position++ {
		if moved := index.getSlot(position); (position-moved.hash)&mask >= position-hole {
			*index.getSlot(hole), hole = *moved, position
		}
	}
	*index.getSlot(hole) = slot{}
	removed.flags |= flagRemoved
	index.entryCount--
	t.entryCount--
	t.nameBytes -= len(removed.getName())
	if index.entryCount == 0 {
		index.slots = nil
	} else if 8*index.entryCount < len(index.slots) {
		index.resize(len(index.slots) / 2)
	}
}

// entries iterates over a shard, which must not change meanwhile.
func (t *table) entries(shard int) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		const prefetchDistance = 16
		slots := t.shards[shard].slots
		for position, current := range slots {
			if ahead := position + prefetchDistance; ahead < len(slots) && slots[ahead].entry != nil {
				prefetch.Value(slots[ahead].entry)
			}
			if current.entry != nil && !yield(current.entry) {
				return
			}
		}
	}
}
