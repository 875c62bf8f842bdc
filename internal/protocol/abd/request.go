package abd

import (
	"math/bits"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// RequestBuilder encodes the request of one round. Operations with the same name and placement share an entry (R7).
type RequestBuilder struct {
	phase   Phase
	entries []entry
	// slots is an open-addressing hash table. It holds the index of each entry plus 1.
	slots []uint16
}

type entry struct {
	// representative is encoded for all operations: the store with the highest tag, or a query that needs the value.
	representative *Operation
	operationCount int
	// mark is the highest mark of the stores, which is what a replica would keep of them (R25).
	mark uint64
	// writeBytes is the size of the largest record that the writes of a query are about to store.
	writeBytes int
	// isForSize marks an entry that AddReservation has added, and hasSizeEntry the entry for which it did.
	isForSize, hasSizeEntry bool
}

// Reset starts a request of phase for at most maxOperationCount operations.
func (b *RequestBuilder) Reset(phase Phase, maxOperationCount int) {
	slotCount := 4 << bits.Len(uint(min(maxOperationCount, wire.MaxBatchEntries)))
	b.phase, b.entries = phase, b.entries[:0]
	b.slots = append(b.slots[:0], make([]uint16, slotCount)...)
}

// EntryCount returns the number of entries. Add must not be called once it is wire.MaxBatchEntries.
func (b *RequestBuilder) EntryCount() int { return len(b.entries) }

// Add includes operation, which must have begun, and returns the index of its entry. From here on, the operation's
// own version counts as sent (R8).
func (b *RequestBuilder) Add(operation *Operation) (entryIndex int) {
	operation.isSent = operation.isWrite
	mask := len(b.slots) - 1
	slot := int(operation.hash>>16) & mask
	for ; b.slots[slot] != 0; slot = (slot + 1) & mask {
		entryIndex = int(b.slots[slot]) - 1
		shared := &b.entries[entryIndex]
		if !operation.canShareEntry(shared.representative) {
			continue
		}
		if operation.supersedes(shared.representative) {
			shared.representative = operation
		}
		shared.operationCount++
		shared.mark = max(shared.mark, operation.selection.Mark)
		return entryIndex
	}
	b.entries = append(b.entries, entry{})
	added := &b.entries[len(b.entries)-1] // Copying a new struct would wait for the stores of its fields.
	added.representative, added.operationCount, added.mark = operation, 1, operation.selection.Mark
	b.slots[slot] = uint16(len(b.entries))
	return len(b.entries) - 1
}

// AddReservation follows Add for a query, and returns the amount by which operation raises
// wire.RequestHeader.WriteBytes. A replica keeps one record per name, so only the largest write of an entry counts.
//
// A replica subtracts its record only for an entry that needs no value. A name that is written and whose value is
// needed therefore gets a second entry, whose answer no operation reads.
func (b *RequestBuilder) AddReservation(operation *Operation, entryIndex int) (addedBytes int) {
	shared := &b.entries[entryIndex]
	if !operation.Kind.IsRead() {
		contentBytes := operation.Expiry.GetContentBytes(operation.Value)
		addedBytes = max(0, register.RecordHeaderBytes+len(operation.Name)+contentBytes-shared.writeBytes)
		shared.writeBytes += addedBytes
	}
	if shared.writeBytes > 0 && !shared.hasSizeEntry && shared.representative.asksForValue() &&
		len(b.entries) < wire.MaxBatchEntries {
		shared.hasSizeEntry = true
		b.entries = append(b.entries, entry{representative: operation, isForSize: true})
	}
	return addedBytes
}

// AppendBody appends the body of the request.
func (b *RequestBuilder) AppendBody(body []byte) []byte {
	defer clear(b.entries) // The operations return to their callers.
	if b.phase != PhaseStore {
		for _, shared := range b.entries {
			o := shared.representative
			needsValue := o.asksForValue() && !shared.isForSize
			body = wire.AppendQuery(body, o.Name, o.placement.Fingerprint, shared.operationCount, needsValue)
		}
		return body
	}
	body = wire.AppendStorePrefix(body, len(b.entries), func(index int) uint64 {
		return b.entries[index].representative.placement.Fingerprint
	})
	for _, shared := range b.entries {
		body = shared.representative.appendRecord(body, shared.mark)
	}
	return body
}

func (o *Operation) canShareEntry(other *Operation) bool {
	return o.hash == other.hash && o.placement.Fingerprint == other.placement.Fingerprint && o.Name == other.Name
}

// supersedes reports whether the request of other does not cover that of o.
func (o *Operation) supersedes(other *Operation) bool {
	if o.phase == PhaseStore {
		return other.selection.Tag.Less(o.selection.Tag)
	}
	return o.asksForValue() && !other.asksForValue()
}

// asksForValue reports whether the operation's query requests the value, as its result or for a possible write-back.
func (o *Operation) asksForValue() bool {
	if o.phase == PhaseWideQuery {
		return !o.Kind.IsOverwrite() || o.confirmsCounter
	}
	return o.Kind == KindGet || o.Kind == KindRestore
}

func (o *Operation) appendRecord(body []byte, mark uint64) []byte {
	var flags register.Flags
	if !o.exists {
		flags = register.FlagTombstone
	}
	version := register.Version{Tag: o.selection.Tag, Mark: mark}
	return register.AppendExpiringRecord(body, o.Name, version, flags, o.Deadline(), o.getStoredValue())
}
