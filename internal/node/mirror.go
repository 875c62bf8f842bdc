package node

import (
	"math"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

// mirrorFillState decides when a node copies its table into its mirror, which it does once.
//
// The relay answers a request only if the mirror has all of its names, and forwards the others. Queries alone would
// therefore fill the mirror of a restarted node only after each of its names had been requested.
type mirrorFillState struct {
	forwardedQueryCount atomic.Int64
	hasStarted          atomic.Bool
}

// countForwardedQueries starts the copy once the relay has forwarded enough queries. A node without relayed load thus
// keeps the memory of its mirror unused.
func (n *Node) countForwardedQueries(queryCount int) {
	state := &n.mirrorFill
	if state.hasStarted.Load() {
		return
	}
	stats := n.replica.Store.Table().Stats()
	recordCount := stats.RecordCount + stats.TombstoneCount
	isDue := state.forwardedQueryCount.Add(int64(queryCount))*recordsPerForwardedQuery >= recordCount
	if isDue && !state.hasStarted.Swap(true) && n.mirror.CanHold(recordCount, stats.RecordBytes) {
		n.config.Runtime.Go(n.fillMirror)
	}
}

// fillMirror queries every name of the table as a coordinator would, so R31 needs no further case.
func (n *Node) fillMirror() {
	scratch := &queryScratch{mirror: n.mirror}
	var queries []byte
	for firstHash, lastHash := uint64(0), uint64(0); lastHash != math.MaxUint64; firstHash = lastHash + 1 {
		scratch.mirrorGeneration = n.mirror.Generation()
		snapshot := n.Snapshot()
		if n.checkServing(snapshot) != nil {
			return
		}
		queries, lastHash = n.appendTableQueries(queries[:0], firstHash)
		n.insertAnswers(scratch, queries, snapshot.Directory.Manifest.Hasher)
		platform.Sleep(n.config.Runtime, mirrorFillPause)
	}
}

// appendTableQueries appends a query for each name with a hash from firstHash to lastHash.
func (n *Node) appendTableQueries(queries []byte, firstHash uint64) (_ []byte, lastHash uint64) {
	records, current := n.replica.Store.Table(), n.replica.Directory()
	records.RLock()
	defer records.RUnlock()
	hashes := register.HashRange{First: firstHash, Last: math.MaxUint64}
	lastHash = records.VisitRange(hashes, mirrorFillStepBytes, func(record register.Record) {
		fingerprint := current.GetFingerprint(current.Manifest.Hasher.HashName(record.Name()))
		queries = wire.AppendQuery(queries, string(record.Name()), fingerprint, 0, false)
	})
	return queries, lastHash
}

// insertAnswers adds the answers to the encoded queries to scratch.mirror.
func (n *Node) insertAnswers(scratch *queryScratch, queries []byte, hasher register.Hasher) {
	for len(queries) > 0 {
		count := 0
		for ; count < lookupBatchLength && len(queries) > 0; count++ {
			scratch.queries[count], queries, _ = wire.CutQuery(queries)
			name := scratch.queries[count].Name()
			scratch.keys[count] = table.Key{Hash: hasher.HashName(name), Name: name}
		}
		scratch.answers = scratch.answers[:0]
		n.answerQueries(scratch, count, 0)
	}
}
