package mirror

import (
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Writer is the node's end of a mirror. It is safe for concurrent use.
type Writer struct {
	region  platform.Region
	address Address
	// generation changes with each Suspend and Resume.
	generation atomic.Uint64

	mutex sync.Mutex
	layout
	// stampHash is 0 from Suspend to Resume.
	stampHash            uint64
	isDisabled, isClosed bool
	entryCount           int
	// freeOffset is the end of the last entry.
	freeOffset int
	answer     []byte
	// frameCount and queryCount keep the counts of the header after Close.
	frameCount, queryCount uint64
}

// Address is what a Reader needs to find a mirror.
type Address struct {
	RegionName string
	// ID is random, because a later region can have the same name.
	ID uint64
}

// NewWriter returns a suspended mirror.
func NewWriter(memory platform.SharedMemory, id uint64) (*Writer, error) {
	region, err := memory.Create(regionBytes)
	if err != nil {
		return nil, err
	}
	w := &Writer{region: region, address: Address{region.Name(), id}, layout: newLayout(region.Bytes())}
	w.freeOffset = w.getFirstOffset()
	w.header.id.Store(id)
	return w, nil
}

// Address returns the argument for OpenReader.
func (w *Writer) Address() Address { return w.address }

// CanHold reports whether the mirror has space for all records of a table.
func (w *Writer) CanHold(recordCount, recordBytes int64) bool {
	entryBytes := recordBytes + recordCount*(entryHeaderBytes+entryAlignment)
	return 2*recordCount < int64(len(w.slots)) && entryBytes <= int64(len(w.content)-w.getFirstOffset())
}

func (w *Writer) getFirstOffset() int { return headerBytes + 4*len(w.slots) }

// withLock runs use unless the mirror is closed.
func (w *Writer) withLock(use func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isClosed {
		use()
	}
}

// changeState applies change to the fields that decide whether Readers answer, and publishes the result.
func (w *Writer) changeState(change func()) {
	w.header.sequence.Add(1)
	change()
	if w.isDisabled {
		w.header.stampHash.Store(0)
	} else {
		w.header.stampHash.Store(w.stampHash)
	}
	w.header.sequence.Add(1)
}

// Suspend precedes a change of the node's state, stamp or placements. Readers answer nothing until Resume.
func (w *Writer) Suspend() { w.Resume(0, true) }

// Resume follows that change. stampHash is 0 unless the node is serving. keepsEntries reports that no record has
// changed except through Update, and that no placement of the node's group has.
func (w *Writer) Resume(stampHash uint64, keepsEntries bool) {
	w.withLock(func() {
		w.changeState(func() {
			w.generation.Add(1)
			w.stampHash = stampHash
			if !keepsEntries {
				w.removeEntries()
			}
		})
	})
}

// SetDisabled empties the mirror and keeps it empty, or ends that.
func (w *Writer) SetDisabled(isDisabled bool) {
	w.withLock(func() {
		if isDisabled != w.isDisabled {
			w.changeState(func() {
				w.isDisabled = isDisabled
				w.removeEntries()
			})
		}
	})
}

// Close ends the answers of all Readers.
func (w *Writer) Close() {
	w.withLock(func() {
		w.changeState(func() { w.isDisabled, w.isClosed, w.entryCount = true, true, 0 })
		w.frameCount, w.queryCount = w.header.frameCount.Load(), w.header.queryCount.Load()
		w.region.Close()
	})
}

func (w *Writer) removeEntries() {
	if w.entryCount > 0 {
		clear(w.slots)
		w.entryCount, w.freeOffset = 0, w.getFirstOffset()
	}
}

// Generation returns the argument for Insert. The caller reads it before the state and the placements of the node.
func (w *Writer) Generation() uint64 { return w.generation.Load() }

// Insert adds the answer to query, whose placement matches. record is nil for an absent name. The caller prevents
// changes to the record during the call.
func (w *Writer) Insert(generation uint64, query wire.Query, record register.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isDisabled || w.stampHash == 0 || generation != w.generation.Load() {
		return
	}
	var target entry
	hash := xxhash.Sum64(query.Name())
	if slot, isFound := w.find(query.Name(), hash, &target); !isFound {
		w.writeEntry(slot, hash, entry{fingerprint: query.Fingerprint(), name: query.Name()}, record)
	}
}

// Prefetch prepares the calls of Update for the first of records.
func (w *Writer) Prefetch(records []register.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.entryCount == 0 {
		return
	}
	var hashes [chunkLength]uint64
	records = records[:min(len(records), chunkLength)]
	for index, record := range records {
		hashes[index] = xxhash.Sum64(record.Name())
	}
	w.prefetchEntries(hashes[:len(records)])
}

// Update replaces the answer for the name of record, if the mirror has one. The caller hides the record from the
// node's own queries during the call.
func (w *Writer) Update(record register.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.entryCount == 0 {
		return
	}
	var target entry
	hash := xxhash.Sum64(record.Name())
	if slot, isFound := w.find(record.Name(), hash, &target); isFound {
		w.writeEntry(slot, hash, target, record)
	}
}

// writeEntry gives target the answer for record, and stores it in slot. A full mirror becomes empty instead.
func (w *Writer) writeEntry(slot *uint32, hash uint64, target entry, record register.Record) {
	w.answer = w.answer[:0]
	if entryHeaderBytes+len(record) <= maxEntryBytes {
		w.answer = wire.AppendRecordAnswer(w.answer, record, wire.AnswerHasValue)
	}
	target.answer, target.recordBytes = w.answer, min(len(record), maxEntryBytes)
	entryBytes := (entryHeaderBytes + len(target.name) + len(w.answer) + entryAlignment - 1) &^ (entryAlignment - 1)

	if entryBytes <= target.capacity {
		tail := w.getTail(*slot)
		getEntrySequence(tail).Add(1)
		target.encode(tail)
		getEntrySequence(tail).Add(1)
		return
	}
	w.header.sequence.Add(1)
	defer w.header.sequence.Add(1)
	if w.freeOffset+entryBytes > len(w.content) || 2*w.entryCount >= len(w.slots) {
		w.removeEntries()
		return
	}
	if *slot == 0 {
		w.entryCount++
	}
	*slot, target.capacity = encodeSlot(hash, w.freeOffset), entryBytes
	w.freeOffset += entryBytes
	getEntrySequence(w.getTail(*slot)).Store(0)
	target.encode(w.getTail(*slot))
}

// NeedsReservation reports whether a Reader has left a request to the node for lack of reserved growth.
func (w *Writer) NeedsReservation() (isNeeded bool) {
	w.withLock(func() { isNeeded = w.header.reservedBytes.Load() < 0 })
	return isNeeded
}

// SetReservation lets Readers answer the queries of writes that enlarge the table by byteCount in total.
func (w *Writer) SetReservation(byteCount int64) {
	w.withLock(func() { w.header.reservedBytes.Store(byteCount) })
}

// CountAnswers returns the number of frames, and of their queries, that Readers have answered.
func (w *Writer) CountAnswers() (frameCount, queryCount uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return w.frameCount, w.queryCount
	}
	return w.header.frameCount.Load(), w.header.queryCount.Load()
}
