package table

import "github.com/korimo/quoreg/internal/protocol/register"

// Observer keeps a copy of the user records. The table calls it with the write lock held, before any Reader can see the
// change. It retains no argument.
type Observer interface {
	// Prefetch announces the name hashes that Update may receive next.
	Prefetch(hashes []uint64)
	// Update receives the records that the table has stored, in order, and the hashes of their names.
	Update(records []register.Record, hashes []uint64)
	// Remove receives a name that the table drops.
	Remove(name []byte, hash uint64)
}

// observation holds the arguments of an Observer, which cannot be on the stack. The write lock guards it.
type observation struct {
	records [chunkLength]register.Record
	hashes  [chunkLength]uint64
	// handleChanges is nil unless SetChangeHandler has set it.
	handleChanges func(records []register.Record)
}

// SetObserver makes the table pass its changes to observer. The caller has not started concurrent use of the table.
func (t *Table) SetObserver(observer Observer) { t.observer = observer }

// SetChangeHandler makes the table call handleChanges, unless it is nil, under the rules of Observer.Update. It takes
// the lock, so each change either is visible when it returns or reaches handleChanges.
func (t *Table) SetChangeHandler(handleChanges func(records []register.Record)) {
	t.mutex.Lock()
	defer t.unlock()
	t.observation.handleChanges = handleChanges
}

func (t *Table) isObserved() bool { return t.observer != nil || t.observation.handleChanges != nil }

// announceToObserver precedes the merge of the records of lookups.
func (t *Table) announceToObserver(lookups []lookup) {
	if t.observer != nil {
		for index := range lookups {
			t.observation.hashes[index] = lookups[index].hash
		}
		t.observer.Prefetch(t.observation.hashes[:len(lookups)])
	}
}

// notifyObserverOfOverwrites follows the overwrite of the cells of a prefix of the announced lookups.
func (t *Table) notifyObserverOfOverwrites(records []register.Record) {
	if !t.isObserved() || len(records) == 0 {
		return
	}
	observed := t.observation.records[:copy(t.observation.records[:], records)]
	if t.observer != nil {
		t.observer.Update(observed, t.observation.hashes[:len(records)])
	}
	if t.observation.handleChanges != nil {
		t.observation.handleChanges(observed)
	}
	clear(observed)
}

func (t *Table) notifyObserver(record register.Record, hash uint64) {
	if t.isObserved() && !record.IsSystem() {
		t.observation.hashes[0] = hash
		t.notifyObserverOfOverwrites([]register.Record{record})
	}
}

func (t *Table) notifyObserverOfDrop(dropped *slot) {
	if t.observer != nil {
		t.observer.Remove(t.arena.getRecord(dropped).Name(), dropped.hash)
	}
}
