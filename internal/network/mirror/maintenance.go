package mirror

import (
	"math/bits"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/hugepage"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Table is the source of a mirror. It passes its changes to the Writer while it excludes RLock.
type Table interface {
	RLock()
	RUnlock()
	// VisitRange visits about maxBytes of the records from hashes.First to lastHash. It requires RLock.
	VisitRange(hashes register.HashRange, maxBytes int, visit func(register.Record)) (lastHash uint64)
}

// Usage describes the table and the memory that it leaves to the mirror.
type Usage struct {
	RecordCount, RecordBytes int64
	// MaxBytes is 0 while the node has to answer all queries itself.
	MaxBytes int64
}

// bankSet holds the banks of a Writer, and the state that decides when to fill or free one.
type bankSet struct {
	// current is the bank of the Readers, and has every record. next has those with a hash below nextHash, and all that
	// have changed since it was created. Either may be nil.
	current, next *bankWriter
	nextHash      uint64
	// retired holds the banks whose memory has yet to be freed.
	retired []*bankWriter

	table Table
	usage Usage
	demand
	isMaintaining bool
	// Until deferralEndTime, a small bank gets no huge page before hugePageTime.
	deferralEndTime, hugePageTime time.Duration
}

func (s *bankSet) countBytes() int64 {
	byteCount := s.current.getResidentBytes() + s.next.getResidentBytes()
	for _, retired := range s.retired {
		byteCount += retired.getResidentBytes()
	}
	return int64(byteCount)
}

// SetTable precedes the first call of SetUsage.
func (w *Writer) SetTable(source Table) { w.withLock(func() { w.banks.table = source }) }

// SetUsage follows each commit. It retires the banks that exceed usage.MaxBytes, and starts the work that is due.
func (w *Writer) SetUsage(usage Usage) {
	w.withLock(func() {
		w.banks.usage = usage
		w.banks.usage.MaxBytes = min(usage.MaxBytes, int64(2*w.bankBytes))
		w.countAnsweredQueries()
		w.planMaintenance()
	})
}

// planMaintenance retires and creates banks, and starts the task that frees and fills them. The caller holds the mutex.
func (w *Writer) planMaintenance() {
	s := &w.banks
	maxBytes := s.usage.MaxBytes
	if !s.isRequested {
		maxBytes = 0
	}
	// If two banks do not fit, the node answers its queries itself until the next one is complete.
	if s.current != nil && int64(s.current.getResidentBytes()+s.next.getResidentBytes()) > maxBytes {
		w.replaceCurrentBank(nil)
	}
	if int64(s.next.getResidentBytes()) > maxBytes {
		w.retireNextBank()
	}
	if s.isRequested && s.next == nil && len(s.retired) == 0 && (s.current == nil || s.current.needsReplacement()) {
		w.createNextBank()
	}
	if !s.isMaintaining && (s.next != nil || len(s.retired) > 0 || w.isHugePageDue(s.current)) {
		s.isMaintaining = true
		w.runtime.Go(w.runMaintenance)
	}
}

// scaleLimit reduces limit in proportion for a bank of less than MinMemoryBytes.
func (w *Writer) scaleLimit(limit int) int { return limit / max(MinMemoryBytes/w.bankBytes, 1) }

// createNextBank does nothing unless an upper bound on the size of that bank fits.
func (w *Writer) createNextBank() {
	s := &w.banks
	slotCount := max(1<<bits.Len64(uint64(2*s.usage.RecordCount)), w.scaleLimit(minSlotCount))
	cellBytes := min(s.usage.RecordBytes+s.usage.RecordCount*(cellStateBytes+lineBytes),
		s.usage.RecordCount*maxCellBytes)
	expectedBytes := int64(slotCount)*slotBytes + cellBytes
	neededBytes := expectedBytes
	if neededBytes >= minHugeBytes {
		neededBytes += hugepage.Bytes + hugePageMarginBytes
	}
	if 100*neededBytes > startMemoryPercent*min(s.usage.MaxBytes, int64(w.bankBytes)) {
		return
	}
	offset := w.firstBankOffset
	if s.current != nil && s.current.offset == offset {
		offset += w.bankBytes
	}
	s.next, s.nextHash = &bankWriter{offset: offset, usedBytes: roundUp(slotCount*slotBytes, lineBytes)}, 0
	s.next.expectedBytes = int(expectedBytes)
	s.next.setBounds(w.region.Bytes(),
		&settings{bankOffset: uint64(offset), bankBytes: uint64(w.bankBytes), slotCount: uint64(slotCount)})
}

// replaceCurrentBank publishes replacement, which may be nil.
func (w *Writer) replaceCurrentBank(replacement *bankWriter) {
	if w.banks.current != nil {
		w.banks.retired = append(w.banks.retired, w.banks.current)
	}
	w.changeState(func() { w.banks.current = replacement })
}

func (w *Writer) retireNextBank() {
	w.banks.retired, w.banks.next = append(w.banks.retired, w.banks.next), nil
}

func (w *Writer) storeInNextBank(record register.Record, hash uint64) {
	if next := w.banks.next; next != nil && !next.storeRecord(record, hash) {
		w.retireNextBank()
	}
}

// runMaintenance works in short steps, between which commits and queries proceed.
func (w *Writer) runMaintenance() {
	copier := &copier{writer: w}
	for step := w.selectStep(copier); step != nil; step = w.selectStep(copier) {
		step()
		platform.Sleep(w.runtime, stepPause)
	}
}

// selectStep returns work that needs no lock of its caller, or nil to end the task.
func (w *Writer) selectStep(copier *copier) (step func()) {
	w.withLock(func() {
		w.planMaintenance()
		switch s := &w.banks; {
		case len(s.retired) > 0:
			step = w.planDiscard()
		case w.isHugePageDue(s.current):
			step = w.planHugePage(s.current)
		case w.isHugePageDue(s.next):
			step = w.planHugePage(s.next)
		case s.next != nil:
			step = copier.planStep()
		default:
			s.isMaintaining = false
		}
	})
	return step
}

// planDiscard returns the step that frees the end of a retired bank. The bank is reused only after that step.
func (w *Writer) planDiscard() (step func()) {
	retired, stepBytes := w.banks.retired[0], min(discardStepBytes, w.bankBytes)
	start := roundUp(retired.getResidentBytes(), stepBytes) - stepBytes
	return func() {
		w.withRegion(func() { w.region.Discard(retired.offset+start, stepBytes) })
		w.withLock(func() {
			retired.usedBytes, retired.hugeBytes = start, start
			if start == 0 {
				w.banks.retired = slices.Delete(w.banks.retired, 0, 1)
			}
		})
	}
}

func (w *Writer) isHugePageDue(target *bankWriter) bool {
	return target.needsHugePage() && (target.usedBytes > maxDeferredBytes || w.runtime.Now() >= w.banks.hugePageTime)
}

// deferHugePage schedules the next huge page of a small bank. The caller holds the mutex.
func (w *Writer) deferHugePage() {
	if s, now := &w.banks, w.runtime.Now(); now < s.deferralEndTime {
		s.hugePageTime = now + platform.AddJitter(w.runtime, hugePageInterval)
	}
}

func (w *Writer) planHugePage(target *bankWriter) (step func()) {
	w.deferHugePage()
	offset := target.offset + target.hugeBytes
	target.hugeBytes += hugepage.Bytes
	return func() { w.withRegion(func() { w.region.UseHugePages(offset, hugepage.Bytes) }) }
}

// withRegion runs use without the mutex, unless the mirror is closed.
func (w *Writer) withRegion(use func()) {
	w.regionMutex.Lock()
	defer w.regionMutex.Unlock()
	if !w.isClosed {
		use()
	}
}
