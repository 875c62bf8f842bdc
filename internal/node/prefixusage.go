package node

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/korimo/quoreg/internal/protocol/prefix"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// One measurement ends after the leaf in which it reaches maxMeasuredCount records, which take about 2 ms, or
	// maxMeasuredRowCount rows. It returns the largest rows that fit in maxReturnedRowBytes.
	maxMeasuredCount    = 32_768
	maxMeasuredRowCount = 8192
	maxReturnedRowBytes = wire.MaxFrameBytes / 2
)

// handleMeasurePrefixes reads the table of this member alone, so it misses the stores that have not reached it.
func (n *Node) handleMeasurePrefixes(call controlCall[wire.MeasureRequest, wire.MeasureReply]) error {
	request := call.message
	checkShards := func() error { return checkPlacement(n.replica.Directory(), request.Hashes, request.Fingerprint) }
	listed, err := parsePrefixSet(call.payload)
	if err != nil {
		return err
	}
	if err := n.checkServing(call.snapshot); err != nil {
		return err
	}
	if err := checkShards(); err != nil {
		return err
	}
	reply := wire.MeasureReply{Listed: make([]prefix.Usage, len(listed.Prefixes()))}
	var tally prefix.Tally
	recordCount := 0
	measureRecord := func(record register.Record) {
		recordCount++
		switch name := record.Name(); {
		case !bytes.HasPrefix(name, request.Prefix):
		case record.IsTombstone():
			reply.TombstoneCount++
		default:
			usage := prefix.Usage{NameCount: 1, Bytes: prefix.CountBytes(record)}
			reply.Total.Add(usage)
			for index := listed.FindLongest(name); index != prefix.None; index = listed.GetParent(index) {
				reply.Listed[index].Add(usage)
			}
			if !request.OmitRows && len(name) > len(request.Prefix) {
				tally.AddName(prefix.Extend(name, len(request.Prefix)), usage.Bytes)
			}
		}
	}
	for hashes := request.Hashes; ; hashes.First = reply.LastHash + 1 {
		reply.LastHash = n.replica.Store.Table().VisitLeaf(hashes, measureRecord)
		if reply.LastHash == hashes.Last || recordCount >= maxMeasuredCount || tally.Len() >= maxMeasuredRowCount {
			break
		}
		n.config.Runtime.Yield()
	}
	if err := cmp.Or(checkShards(), n.checkServing(n.Snapshot())); err != nil { // A shard may have been dropped.
		return err
	}
	payload := wire.AppendPrefixRows(nil, tally.KeepLargest(maxReturnedRowBytes/register.MaxNameBytes))
	reply.IsPartial, reply.StoreDelay = tally.IsPartial, n.storeLatency.getExcess(n.config.Runtime.Now())
	return call.respond(reply, payload)
}

func parsePrefixSet(payload []byte) (*prefix.Set, error) {
	rows, err := wire.ParsePrefixRows(payload)
	if err != nil {
		return nil, err
	}
	prefixes := make([]string, len(rows))
	for index, row := range rows {
		prefixes[index] = row.Prefix
		if index > 0 && row.Prefix <= prefixes[index-1] {
			return nil, fmt.Errorf("%w: prefix %d is out of order", wire.ErrMalformed, index)
		}
	}
	return prefix.NewSet(prefixes), nil
}
