package mirror

// QueryCounts counts query requests and their entries.
type QueryCounts struct {
	FrameCount, QueryCount uint64
	// NewNameCount counts the queries that precede the write of an absent name.
	NewNameCount uint64
}

// computeGain returns the work that a mirror saves for the queries, in units of one forwarded query.
func (c QueryCounts) computeGain() int64 {
	return int64(c.QueryCount) - newNameCost*int64(c.NewNameCount)
}

// demand decides whether a mirror saves more work than it costs. Each query that a relay could answer is a gain. Each
// new name is a loss, because it needs a cell and eventually a larger copy. A node without relayed queries thus has no
// mirror, and neither has one that mostly receives new names, as in an import.
type demand struct {
	isRequested bool
	// balance is the recent gain. It is never negative.
	balance int64
	// answeredGain is the gain of the answers of Readers that balance includes. checkedRecordCount is the lowest size
	// of the table since they were added.
	answeredGain, checkedRecordCount int64
}

// addGain requests a mirror after a small gain, and frees it only after a loss that equals the cost of a new copy.
func (d *demand) addGain(gain, recordCount int64) {
	maxBalance := recordCount + minToleratedLoss
	d.balance = min(max(d.balance+gain, 0), maxBalance)
	if d.balance == 0 {
		d.isRequested = false
	} else if !d.isRequested && d.balance*recordsPerForwardedQuery > recordCount {
		d.isRequested, d.balance = true, maxBalance
	}
}

// CountForwardedQueries counts queries that the relay has left to the node. Enough of them start a copy.
func (w *Writer) CountForwardedQueries(counts QueryCounts) {
	w.withLock(func() {
		w.banks.addGain(counts.computeGain(), w.banks.usage.RecordCount)
		w.planMaintenance()
	})
}

// Request starts a copy without any forwarded query, as soon as SetUsage permits one. It follows a restart, and
// spaces the huge pages of a small copy.
func (w *Writer) Request() {
	w.withLock(func() {
		w.banks.isRequested, w.banks.balance = true, w.banks.usage.RecordCount+minToleratedLoss
		w.banks.deferralEndTime = w.runtime.Now() + hugePageDeferral
		w.deferHugePage()
		w.planMaintenance()
	})
}

// countAnsweredQueries adds the answers of Readers to the demand. It reads their cache lines only while the table
// grows. The caller holds the mutex.
func (w *Writer) countAnsweredQueries() {
	d, recordCount := &w.banks.demand, w.banks.usage.RecordCount
	d.checkedRecordCount = min(d.checkedRecordCount, recordCount)
	if recordCount >= d.checkedRecordCount+demandCheckRecordCount {
		gain := w.sumCounts().computeGain()
		d.addGain(gain-d.answeredGain, recordCount)
		d.answeredGain, d.checkedRecordCount = gain, recordCount
	}
}

// CountAnswers returns what Readers have answered.
func (w *Writer) CountAnswers() QueryCounts {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return w.finalCounts
	}
	return w.sumCounts()
}

func (w *Writer) sumCounts() (total QueryCounts) {
	for index := range w.header.counts {
		counts := &w.header.counts[index]
		total.FrameCount += counts.FrameCount
		total.QueryCount += counts.QueryCount
		total.NewNameCount += counts.NewNameCount
	}
	return total
}
