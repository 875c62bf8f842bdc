package watch

import (
	"iter"
	"strings"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/prefetch"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// entry is what the engine knows about one watched name. It holds no value.
type entry struct {
	name string
	// tag is the result of the last read. hint is the highest tag above it that a member has reported, or zero.
	tag, hint register.Tag
	// changeSequence is Engine.sequence at the last event that went to all subscriptions of the name.
	changeSequence uint64
	shard          uint16
	flags          entryFlags
	// hinters have reported a tag above tag, and highestHinters have reported hint.
	hinters, highestHinters quorum.Set
}

// inlineEntry is an entry with the bytes of its name.
type inlineEntry[Bytes [16]byte | [32]byte | [48]byte] struct {
	entry
	nameBytes Bytes
}

// newEntry copies name. A short one shares the allocation of its entry, which saves a cache miss per hint and half of
// the objects that the garbage collector marks.
func newEntry(name string) *entry {
	var created *entry
	var nameBytes []byte
	switch {
	case len(name) <= 16:
		inline := new(inlineEntry[[16]byte])
		created, nameBytes = &inline.entry, inline.nameBytes[:]
	case len(name) <= 32:
		inline := new(inlineEntry[[32]byte])
		created, nameBytes = &inline.entry, inline.nameBytes[:]
	case len(name) <= 48:
		inline := new(inlineEntry[[48]byte])
		created, nameBytes = &inline.entry, inline.nameBytes[:]
	default:
		return &entry{name: strings.Clone(name)}
	}
	created.name = unsafe.String(&nameBytes[0], copy(nameBytes, name))
	return created
}

type entryFlags uint16

const (
	// flagExists reports that tag is that of a value.
	flagExists entryFlags = 1 << iota
	// flagUnread reports that no subscription has the name yet, and that each will read it for its snapshot. A hint
	// then causes no read, so the first listing of a prefix does not outrun the consumer.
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
	for s.getSlot(position).entry != nil && s.getSlot(position).entry.name != name {
		position = s.probe(position+1, hash)
	}
	return position
}

func (s *shardIndex) resize(slotCount int) {
	previous := s.slots
	s.slots = make([]slot, slotCount)
	for _, moved := range previous {
		if moved.entry != nil {
			*s.getSlot(s.locate(moved.hash, moved.entry.name)) = moved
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
			prefetch.String(current.candidate.name)
		}
	}
}

// findEntry returns the entry of name, or nil.
func (t *table) findEntry(key lookup, name string) *entry {
	index := &t.shards[key.shard]
	switch {
	case key.candidate != nil && key.candidate.name == name:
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
	mask, hole := uint64(len(index.slots)-1), index.locate(hash, removed.name)
	for position := hole + 1; index.getSlot(position).entry != nil; position++ {
		if moved := index.getSlot(position); (position-moved.hash)&mask >= position-hole {
			*index.getSlot(hole), hole = *moved, position
		}
	}
	*index.getSlot(hole) = slot{}
	removed.flags |= flagRemoved
	index.entryCount--
	t.entryCount--
	t.nameBytes -= len(removed.name)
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
