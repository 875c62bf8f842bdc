package node

import (
	"fmt"
	"sync"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/network/relay"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage/table"
)

// queryScratch is the reusable memory for answering one query frame.
type queryScratch struct {
	queries [lookupBatchLength]wire.Query
	keys    [lookupBatchLength]table.Key
	answers []byte
	// replacedBytes is the size of the records of the entries that need no value, as those of writes do not.
	// largestReplacedBytes is the size of the largest of them.
	replacedBytes, largestReplacedBytes int
	// absentCount is the number of those entries without a record.
	absentCount uint64
	// isOutputFull reports that a large value was omitted, because output, which may be nil, would refuse the reply.
	isOutputFull bool
	output       platform.BoundedConn
}

var queryScratchPool = sync.Pool{New: func() any { return new(queryScratch) }}

func (n *Node) handleQuery(r request, body []byte) error {
	scratch, _ := queryScratchPool.Get().(*queryScratch)
	defer queryScratchPool.Put(scratch)
	scratch.answers, scratch.replacedBytes = scratch.answers[:0], 0
	scratch.largestReplacedBytes, scratch.absentCount, scratch.isOutputFull = 0, 0, false
	scratch.output, _ = r.conn.(platform.BoundedConn)
	snapshot := n.Snapshot()
	if err := n.checkServing(snapshot); err != nil {
		return err
	}
	entryCount, hasher := 0, snapshot.Directory.Manifest.Hasher
	for remaining := body; len(remaining) > 0; {
		var count int
		var isValid bool
		count, remaining, isValid = scratch.parseQueries(remaining, hasher)
		entryCount += count
		if !isValid || entryCount > wire.MaxBatchEntries {
			return fmt.Errorf("%w: the query entry after %d is invalid or above the limit of %d",
				wire.ErrMalformed, entryCount, wire.MaxBatchEntries)
		}
		n.answerQueries(scratch, count, r.header.Flags)
		if scratch.isOutputFull {
			return errOutputFull
		}
		n.hotNames.sample(scratch.queries[:count], snapshot.Directory, n.config.Runtime)
	}
	if r.header.Flags&wire.FlagKnowsExpiry == 0 {
		if err := n.hideExpiry(scratch, entryCount); err != nil {
			return err
		}
	}
	n.queryFrameCount.Add(1)
	n.queryCount.Add(uint64(entryCount))
	isMirrored := n.mirror != nil && relay.IsRelayed(r.conn)
	if isMirrored {
		counts := mirror.QueryCounts{QueryCount: uint64(entryCount)}
		if r.header.WriteBytes > 0 {
			counts.NewNameCount = scratch.absentCount
		}
		n.mirror.CountForwardedQueries(counts)
	}
	if growthBytes := int(r.header.WriteBytes) - scratch.replacedBytes; growthBytes > 0 {
		if r.header.Flags&wire.FlagOnlyDeletes != 0 {
			r.lacksSpace = !n.replica.Store.ReserveTombstones(int64(growthBytes))
		} else {
			r.lacksSpace = !n.replica.Store.ReserveWrites(int64(growthBytes), int64(scratch.largestReplacedBytes))
		}
		if isMirrored && !r.lacksSpace {
			n.replica.RenewMirrorReservation()
		}
	}
	if r.header.WriteBytes > 0 && r.header.Flags&wire.FlagOnlyDeletes == 0 {
		n.appendCeilings(&r, body, scratch)
	}
	r.reply(snapshot, wire.StatusOK, scratch.answers)
	return nil
}

// parseQueries sets the first count queries and keys to the entries at the start of body.
func (s *queryScratch) parseQueries(body []byte, hasher register.Hasher) (count int, remaining []byte, isValid bool) {
	for ; count < lookupBatchLength && len(body) > 0; count++ {
		var query wire.Query
		if query, body, isValid = wire.CutQuery(body); !isValid {
			return count, nil, false
		}
		s.queries[count], s.keys[count] = query, table.Key{Hash: hasher.HashName(query.Name()), Name: query.Name()}
	}
	return count, body, true
}

// hideExpiry removes the expiring records from the answers in scratch, for a client of release 0.4.0. If no answer
// remains, it refuses the query, which saves that client the directory syncs that follow a mismatch.
func (n *Node) hideExpiry(scratch *queryScratch, entryCount int) error {
	var hiddenCount int
	scratch.answers, hiddenCount = wire.HideExpiry(scratch.answers)
	if hiddenCount == 0 {
		return nil
	}
	n.config.Logger.Warn("a client or gateway has to be upgraded", "error", wire.ErrExpiryUnknown)
	if hiddenCount == entryCount {
		return wire.ErrExpiryUnknown
	}
	return nil
}

// answerQueries appends the answers to the first count queries of scratch.
func (n *Node) answerQueries(scratch *queryScratch, count int, flags wire.Flags) {
	maxValueBytes := wire.MaxInlineValueBytes
	if flags&wire.FlagBulk != 0 {
		maxValueBytes = register.MaxValueBytes
	}
	reader := n.replica.Store.Table().OpenReader()
	defer reader.Close()
	answers, needsValues := scratch.answers, flags&wire.FlagValues != 0
	reader.VisitBatch(scratch.keys[:count], needsValues, func(index int, record register.Record) {
		query, valueFlag := scratch.queries[index], wire.AnswerFlags(0)
		if !query.NeedsValue() {
			scratch.replacedBytes += len(record)
			scratch.largestReplacedBytes = max(scratch.largestReplacedBytes, len(record))
			if record == nil {
				scratch.absentCount++
			}
		}
		// The record cannot change during this call, so the directory that is read here is of the same instant (R9).
		switch {
		case n.replica.Directory().GetFingerprint(scratch.keys[index].Hash) != query.Fingerprint():
			answers = wire.AppendAnswer(answers, register.Version{}, wire.AnswerMismatch, nil)
			return
		case record == nil || !needsValues || !query.NeedsValue():
		case len(record.Value()) > maxValueBytes || len(answers)+len(record.Value()) > wire.MaxReplyValueBytes:
			valueFlag = wire.AnswerTooLarge
		case len(record.Value()) > wire.MaxInlineValueBytes && !scratch.canSend(len(answers)+len(record.Value())):
			scratch.isOutputFull = true
		default:
			valueFlag = wire.AnswerHasValue
		}
		answers = wire.AppendRecordAnswer(answers, record, valueFlag)
	})
	scratch.answers = answers
}

func (s *queryScratch) canSend(frameBytes int) bool {
	return s.output == nil || s.output.CanSend(frameBytes)
}
