package mirror

import (
	"math"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/hugepage"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Config configures a Writer.
type Config struct {
	Runtime platform.Runtime
	Memory  platform.SharedMemory
	// ID becomes Address.ID.
	ID uint64
	// MaxBytes bounds Usage.MaxBytes, and determines the address space of the mirror.
	MaxBytes int64
}

// Writer is the node's end of a mirror. It is safe for concurrent use.
type Writer struct {
	runtime platform.Runtime
	region  platform.Region
	address Address
	// The banks have bankBytes each, and start at firstBankOffset.
	firstBankOffset, bankBytes int
	// regionMutex keeps the region mapped during a system call on it, for which commits should not wait.
	regionMutex sync.Mutex

	mutex    sync.Mutex
	header   *header
	isClosed bool
	// stampHash is 0 from Suspend to Resume.
	stampHash uint64
	// layout is the directory that header.shards describes.
	layout *directory.Directory
	banks  bankSet
	// finalCounts keeps the counts of the header after Close.
	finalCounts QueryCounts
}

// NewWriter returns a suspended, empty mirror.
func NewWriter(config Config) (*Writer, error) {
	maxBytes := min(max(config.MaxBytes, minBankBytes), maxBankBytes, math.MaxInt/16)
	w := &Writer{runtime: config.Runtime, bankBytes: 1 << bits.Len(uint(maxBytes-1))}
	w.firstBankOffset = roundUp(int(unsafe.Sizeof(header{})), min(w.bankBytes, hugepage.Bytes))
	var err error
	if w.region, err = config.Memory.Create(w.firstBankOffset + 2*w.bankBytes + len(cell{})); err != nil {
		return nil, err
	}
	if err := w.region.Claim(); err != nil {
		w.region.Close()
		return nil, err
	}
	w.address, w.header = Address{w.region.Name(), config.ID}, getHeader(w.region.Bytes())
	w.header.id = config.ID
	return w, nil
}

func roundUp(value, unit int) int { return (value + unit - 1) / unit * unit }

// Address returns the argument for Pool.OpenReader.
func (w *Writer) Address() Address { return w.address }

// withLock runs use unless the mirror is closed.
func (w *Writer) withLock(use func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isClosed {
		use()
	}
}

// changeState applies change to the state that decides how Readers answer, and publishes the result.
func (w *Writer) changeState(change func()) {
	w.header.sequence.Add(1)
	change()
	published := &w.header.settings
	published.stampHash = 0
	if current := w.banks.current; current != nil {
		published.stampHash, published.slotCount = w.stampHash, uint64(len(current.slots))
		published.bankOffset, published.bankBytes = uint64(current.offset), uint64(w.bankBytes)
	}
	w.header.sequence.Add(1)
}

// Suspend precedes a change of the node's state, incarnations or directory. Readers answer nothing until Resume, and
// discard the answers that they have begun. Otherwise:
//  1. A Reader finds that the node has the placement that a query expects.
//  2. The node learns that the shard has moved, and drops its records.
//  3. The Reader looks the name up, and answers that it is absent.
func (w *Writer) Suspend() {
	w.withLock(func() { w.changeState(func() { w.stampHash = 0 }) })
}

// Resume follows that change if the node is serving. layout is its directory, and group never changes.
func (w *Writer) Resume(stampHash uint64, layout *directory.Directory, group directory.GroupID) {
	w.withLock(func() {
		w.changeState(func() {
			w.stampHash = stampHash
			if w.layout == nil || !layout.SharesPlacements(w.layout, group) {
				w.writeShards(layout, group)
			}
			w.layout = layout
		})
	})
}

func (w *Writer) writeShards(layout *directory.Directory, group directory.GroupID) {
	w.header.settings.shardCount = uint32(layout.Manifest.ShardCount)
	w.header.settings.usesHashTags = layout.Manifest.Hasher.UsesHashTags
	for shard := range layout.Manifest.ShardCount {
		if placement := layout.GetPlacement(shard); placement.Contains(group) {
			w.header.shards[shard] = shardState{placement.Fingerprint, placement.Sweep}
		} else if w.layout != nil && w.layout.GetPlacement(shard).Contains(group) { // Other pages stay unused.
			w.header.shards[shard] = shardState{}
		}
	}
}

// Close ends the answers of all Readers.
func (w *Writer) Close() {
	w.withLock(func() {
		w.changeState(func() { w.banks = bankSet{} })
		w.finalCounts = w.sumCounts()
		w.regionMutex.Lock()
		defer w.regionMutex.Unlock()
		w.isClosed = true
		w.region.Close()
	})
}

// Prefetch prepares a call of Update for the names with hashes.
func (w *Writer) Prefetch(hashes []uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.banks.current != nil {
		w.banks.current.prefetchCells(hashes)
	}
	if w.banks.next != nil {
		w.banks.next.prefetchCells(hashes)
	}
}

// Update follows a change of the table to records, whose names have hashes. The caller hides the change from the node's
// own queries during the call. If the current bank has no space for a record, Update withdraws that bank, because
// Readers would report the name as absent.
func (w *Writer) Update(records []register.Record, hashes []uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, record := range records {
		if current := w.banks.current; current != nil && !current.storeRecord(record, hashes[index]) {
			w.replaceCurrentBank(nil)
		}
		w.storeInNextBank(record, hashes[index])
	}
}

// Remove is Update for a name that the table drops.
func (w *Writer) Remove(name []byte, hash uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.banks.current != nil {
		w.banks.current.removeName(name, hash)
	}
	if w.banks.next != nil {
		w.banks.next.removeName(name, hash)
	}
}

// RenewReservation refills the growth of the table, up to byteCount, that Readers may grant. The answer to the query of
// a write promises space for it, so a Reader gives that answer only from space that the node has reserved. Nothing
// happens until over half of byteCount is used, or if reserve refuses the difference. reserve runs without a lock.
func (w *Writer) RenewReservation(byteCount int64, reserve func(growthBytes int64) bool) {
	var missingBytes int64
	w.withLock(func() {
		if w.banks.current != nil {
			missingBytes = byteCount - max(w.header.reservedBytes.Load(), 0)
		}
	})
	if missingBytes > byteCount/2 && reserve(missingBytes) {
		w.withLock(func() {
			// Readers can only lower the value meanwhile. A negative one results from requests that they have refused.
			w.header.reservedBytes.Store(min(max(w.header.reservedBytes.Load(), 0)+missingBytes, byteCount))
		})
	}
}

// CountBytes returns the memory of the banks.
func (w *Writer) CountBytes() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.banks.countBytes()
}
