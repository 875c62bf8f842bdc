package gateway

import (
	"hash/maphash"

	"github.com/korimo/quoreg/internal/gateway/pool"
	"github.com/korimo/quoreg/internal/platform/prefetch"
)

const (
	minBucketCount = 64
	// bucketsPerEntry keeps collisions rare, because each one reads another access and mispredicts a branch.
	bucketsPerEntry = 4
)

var (
	nameHashSeed  = maphash.MakeSeed()
	nameTablePool pool.Pool[nameTable]
)

// nameTable maps a name to the last unfinished access to it. It is an intrusive chained hash table: unlike a Go map,
// it hashes each name once for the lookup, the insertion and the removal.
type nameTable struct {
	buckets    []*access // buckets has a length of 0 or a power of 2.
	entryCount int
}

// prepareInsertion must precede swapLast for any of accesses. It hashes their names and reserves their buckets.
func (t *nameTable) prepareInsertion(accesses []access) {
	for len(t.buckets) <= bucketsPerEntry*(t.entryCount+len(accesses)) {
		t.growBuckets()
	}
	for index := range accesses {
		current := &accesses[index]
		current.nameHash = uint32(maphash.String(nameHashSeed, current.name))
		prefetch.Value(t.getBucket(current))
	}
}

// swapLast makes last the entry for its name, and returns the previous entry or nil.
func (t *nameTable) swapLast(last *access) *access {
	link := t.getBucket(last)
	for ; *link != nil; link = &(*link).bucketNext {
		if previous := *link; previous.nameHash == last.nameHash && previous.name == last.name {
			*link, last.bucketNext = last, previous.bucketNext
			return previous
		}
	}
	*link, last.bucketNext = last, nil
	t.entryCount++
	return nil
}

// addLastAccesses adds those of accesses that are unfinished and last in their queues.
func (t *nameTable) addLastAccesses(accesses []access) {
	for index := range accesses {
		if current := &accesses[index]; !current.isDone && current.next == nil {
			t.swapLast(current)
		}
	}
}

// removeAll empties a table whose entries are all among accesses.
func (t *nameTable) removeAll(accesses []access) {
	if t.entryCount == 0 {
		return
	}
	for index := range accesses {
		*t.getBucket(&accesses[index]) = nil
	}
	t.entryCount = 0
}

// removeEntry requires that entry is in the table.
func (t *nameTable) removeEntry(entry *access) {
	link := t.getBucket(entry)
	for *link != entry {
		link = &(*link).bucketNext
	}
	*link = entry.bucketNext
	t.entryCount--
}

func (t *nameTable) getBucket(entry *access) **access {
	return &t.buckets[int(entry.nameHash)&(len(t.buckets)-1)]
}

func (t *nameTable) growBuckets() {
	oldBuckets := t.buckets
	t.buckets = make([]*access, max(minBucketCount, 2*len(oldBuckets)))
	for _, entry := range oldBuckets {
		for entry != nil {
			next, bucket := entry.bucketNext, t.getBucket(entry)
			entry.bucketNext, *bucket = *bucket, entry
			entry = next
		}
	}
}
