package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// ScanRequest selects one page of a scan.
type ScanRequest struct {
	// Cursor is 0 or the NextCursor of the previous page, which any coordinator may have returned.
	Cursor     uint64
	Prefix     string
	OmitValues bool
	// MinEntryCount is a hint. A page may have more or fewer entries, or none.
	MinEntryCount int
	// CursorZeroBits is the number of low bits that are zero in NextCursor, so that the caller need not keep them.
	CursorZeroBits int
	// IsProbe only waits for a quorum of the groups at which the page begins, and needs no memory for it.
	IsProbe bool
	// StaysInGroups ends the page before a shard of other groups, so that it waits only for those of a probe.
	StaysInGroups bool
}

func (r ScanRequest) alignCursor(cursor uint64) uint64 {
	return cursor >> r.CursorZeroBits << r.CursorZeroBits
}

// ScanPage is a part of a scan.
type ScanPage struct {
	// Entries holds no tombstone.
	Entries []transfer.Entry
	// NextCursor is 0 after the last page.
	NextCursor uint64
}

// ScanPage returns the existing names in one range of name hashes, each read linearizably (R5).
func (c *Coordinator) ScanPage(ctx context.Context, request ScanRequest) (ScanPage, error) {
	page, pageBytes := ScanPage{NextCursor: request.Cursor}, 0
	listing := wire.TransferRequest{Prefix: []byte(request.Prefix), OmitValues: request.OmitValues}
	listing.MaxBytes = min(max(request.MinEntryCount, 1), register.MaxNamesPerRequest) * typicalRecordBytes
	firstGroups := c.locateScan(request.Cursor, listing.Prefix)
	if request.IsProbe {
		return page, c.probeGroups(ctx, firstGroups)
	}
	for chunkCount := 1; ; chunkCount++ {
		listing.Hashes = register.HashRange{First: page.NextCursor, Last: math.MaxUint64}
		chunk, err := c.ReadChunk(ctx, listing)
		if alignedCursor := request.alignCursor(page.NextCursor); err != nil {
			// The deadline shortens the page, because a repetition would read the same chunks and end no sooner.
			if !errors.Is(ctx.Err(), context.DeadlineExceeded) || alignedCursor <= request.Cursor {
				return ScanPage{}, err
			}
			page.truncateAt(alignedCursor)
			return page, nil
		}
		pageBytes += page.appendValues(chunk.Entries)
		page.NextCursor = chunk.LastHash + 1
		if page.NextCursor == 0 {
			return page, nil
		}
		isFull := len(page.Entries) >= max(request.MinEntryCount, 1) || pageBytes >= maxPageBytes
		if groups := c.locateScan(page.NextCursor, listing.Prefix); request.StaysInGroups && groups != nil {
			isFull = isFull || !slices.Equal(groups, firstGroups)
		}
		alignedCursor := request.alignCursor(page.NextCursor)
		if (isFull || chunkCount >= maxPageChunkCount) && alignedCursor > request.Cursor {
			page.truncateAt(alignedCursor)
			return page, nil
		}
		listing.MaxBytes = min(4*listing.MaxBytes, wire.MaxFrameBytes)
	}
}

// locateScan returns the groups of the first hash from cursor on that a name with prefix can have, or nil.
func (c *Coordinator) locateScan(cursor uint64, prefix []byte) []directory.GroupID {
	matching := register.HashRange{First: cursor, Last: math.MaxUint64}.Intersect(c.hasher.GetPrefixRange(prefix))
	if matching.IsEmpty() {
		return nil
	}
	current := c.client.Directory()
	return current.GetPlacement(current.GetShard(matching.First)).Groups
}

// probeGroups reads a name of each of groups. Unlike chunks, thousands of such reads share their requests.
func (c *Coordinator) probeGroups(ctx context.Context, groups []directory.GroupID) error {
	const maxAttemptCount = 1 << 14 // This finds a name for a group that has a thousandth of the shards.
	current, missing := c.client.Directory(), slices.Clone(groups)
	var probes []transfer.Entry
	for index := 0; len(missing) > 0 && index < maxAttemptCount; index++ {
		name := "quoreg-scan-probe/" + strconv.Itoa(index)
		holders := current.GetPlacement(current.GetShard(c.hasher.HashNameString(name))).Groups
		missingCount := len(missing)
		missing = slices.DeleteFunc(missing, func(id directory.GroupID) bool { return slices.Contains(holders, id) })
		if len(missing) < missingCount {
			probes = append(probes, transfer.Entry{Record: register.AppendRecord(nil, name, register.Tag{}, 0, nil)})
		}
	}
	_, err := c.confirmEntries(ctx, probes, KindExists)
	return err
}

// appendValues adds the entries that are no tombstones, and returns their share of maxPageBytes. It copies their
// records, each of which would otherwise retain the whole reply of a member.
func (p *ScanPage) appendValues(entries []transfer.Entry) (addedBytes int) {
	entries = slices.DeleteFunc(entries, func(entry transfer.Entry) bool { return entry.Record.IsTombstone() })
	recordBytes := 0
	for _, entry := range entries {
		recordBytes += len(entry.Record)
	}
	records := make([]byte, 0, recordBytes)
	p.Entries = slices.Grow(p.Entries, len(entries))
	for _, entry := range entries {
		records = append(records, entry.Record...)
		entry.Record = records[len(records)-len(entry.Record):]
		p.Entries = append(p.Entries, entry)
	}
	return typicalRecordBytes*len(entries) + recordBytes
}

// truncateAt leaves the names with a hash of at least cursor to the next page.
func (p *ScanPage) truncateAt(cursor uint64) {
	isExcluded := func(entry transfer.Entry) bool { return entry.Hash >= cursor }
	p.Entries = slices.DeleteFunc(p.Entries, isExcluded)
	p.NextCursor = cursor
}

// ReadChunk returns the values and tombstones at the start of request.Hashes, each read linearizably (R5, R27).
func (c *Coordinator) ReadChunk(ctx context.Context, request wire.TransferRequest) (transfer.Chunk, error) {
	if err := register.ValidateNameLength(max(len(request.Prefix), 1)); err != nil {
		return transfer.Chunk{}, err
	}
	matching := request.Hashes.Intersect(c.hasher.GetPrefixRange(request.Prefix))
	if matching.IsEmpty() {
		return transfer.Chunk{LastHash: request.Hashes.Last}, nil
	}
	request.Hashes = matching
	kind := KindGet
	if request.OmitValues {
		kind = KindExists
	}
	for startTime := c.config.Runtime.Now(); ; {
		current := c.client.Directory()
		shard := current.GetShard(request.Hashes.First)
		request.Hashes = current.LimitToRun(request.Hashes)
		chunk, err := transfer.ReadChunk(ctx, c.client, current.GetPlacement(shard), request, c.config.Timeout)
		if errors.Is(err, cluster.ErrObsolete) {
			continue
		}
		if err == nil {
			c.markOverdueEntries(chunk)
			chunk.Entries, err = c.confirmEntries(ctx, chunk.Entries, kind)
		}
		if !errors.Is(err, register.ErrOverloaded) {
			return chunk, err
		}
		if c.config.Runtime.Now()-startTime >= c.config.Timeout {
			return chunk, fmt.Errorf("%w: the client's queue for a group was full for %v",
				register.ErrUnavailable, c.config.Timeout)
		}
		platform.Sleep(c.config.Runtime, maxBackoffDelay)
	}
}

// markOverdueEntries leaves the values that a Get may expire to a Get (R33).
func (c *Coordinator) markOverdueEntries(chunk transfer.Chunk) {
	clock := max(chunk.LowestClock, min(platform.ReadUnixMicroseconds(c.config.Runtime), chunk.HighestClock))
	for index := range chunk.Entries {
		if entry := &chunk.Entries[index]; entry.Record.IsExpiring() && entry.Record.Deadline() <= clock {
			entry.IsConfirmed = false
		}
	}
}

// FinalizeTombstones replaces provisional tombstones with final ones (R33). It returns what the names then hold, read
// linearizably and without values.
func (c *Coordinator) FinalizeTombstones(ctx context.Context, provisional []register.Record) ([]transfer.Entry, error) {
	entries := make([]transfer.Entry, len(provisional))
	for index, record := range provisional {
		entries[index].Record = record
	}
	return c.confirmEntries(ctx, entries, abd.KindFinalize)
}

// confirmEntries replaces each entry that is not confirmed with the result of a read of kind.
func (c *Coordinator) confirmEntries(
	ctx context.Context, entries []transfer.Entry, kind Kind,
) ([]transfer.Entry, error) {
	signal := c.config.Runtime.NewSignal()
	call, confirmed := Call{Done: signal.Notify}, entries[:0]
	for _, entry := range entries {
		if entry.IsConfirmed {
			confirmed = append(confirmed, entry)
		} else {
			call.Operations = append(call.Operations, Operation{Kind: kind, Name: string(entry.Record.Name())})
		}
	}
	c.Submit(&call)
	for !signal.Wait(contextPollInterval) {
		if ctx.Err() != nil {
			c.Cancel(&call)
		}
	}
	for _, operation := range call.Operations {
		if operation.Err != nil {
			return nil, errors.Join(operation.Err, ctx.Err())
		}
		if kind != KindGet {
			operation.Value = nil
		}
		if record := operation.EncodeResult(); !record.Tag().IsZero() {
			confirmed = append(confirmed, transfer.Entry{Record: record, Hash: operation.Hash(), IsConfirmed: true})
		}
	}
	return confirmed, nil
}
