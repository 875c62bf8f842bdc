package coordinator

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const (
	// typicalRecordBytes converts ScanRequest.MinEntryCount to the size of the first chunk.
	typicalRecordBytes = 256
	// maxPageChunkCount and maxPageBytes bound the time and the memory of one page.
	maxPageChunkCount = 16
	maxPageBytes      = 4 << 20
	// contextPollInterval bounds the delay in noticing that a context has ended.
	contextPollInterval = 25 * time.Millisecond
)

// Entry is a name with its value.
type Entry struct {
	Name  string
	Value []byte
}

// ScanRequest selects one page of a scan.
type ScanRequest struct {
	// Cursor is 0 or the NextCursor of the previous page, which any coordinator may have returned.
	Cursor     uint64
	Prefix     string
	OmitValues bool
	// MinEntryCount is a hint. A page may have more or fewer entries, or none.
	MinEntryCount int
}

// ScanPage is a part of a scan.
type ScanPage struct {
	Entries []Entry
	// NextCursor is 0 after the last page.
	NextCursor uint64
}

// ScanPage returns the existing names in one range of name hashes, each read linearizably (R5).
func (c *Coordinator) ScanPage(ctx context.Context, request ScanRequest) (ScanPage, error) {
	if err := register.ValidateNameLength(max(len(request.Prefix), 1)); err != nil {
		return ScanPage{}, err
	}
	page, pageBytes := ScanPage{NextCursor: request.Cursor}, 0
	listing := wire.TransferRequest{Prefix: []byte(request.Prefix), OmitValues: request.OmitValues}
	listing.MaxBytes = min(max(request.MinEntryCount, 1), register.MaxNamesPerRequest) * typicalRecordBytes
	for chunkCount := 0; chunkCount < maxPageChunkCount; {
		current := c.client.Directory()
		shard := current.GetShard(page.NextCursor)
		listing.Hashes = register.HashRange{First: page.NextCursor, Last: current.GetHashRange(shard, current.GetLastShardOfRun(shard)).Last}
		chunk, err := transfer.ReadChunk(ctx, c.client, current.GetPlacement(shard), listing, c.config.Timeout)
		if errors.Is(err, cluster.ErrObsolete) {
			continue
		} else if err != nil {
			return ScanPage{}, err
		}
		entries, err := c.resolveEntries(ctx, chunk.Entries, request.OmitValues)
		if err != nil {
			return ScanPage{}, err
		}
		for _, resolved := range entries {
			pageBytes += typicalRecordBytes + len(resolved.Name) + len(resolved.Value)
		}
		page.Entries, page.NextCursor = append(page.Entries, entries...), chunk.LastHash+1
		if page.NextCursor == 0 || len(page.Entries) >= max(request.MinEntryCount, 1) || pageBytes >= maxPageBytes {
			break
		}
		chunkCount++
		listing.MaxBytes *= 4
	}
	return page, nil
}

// resolveEntries returns the listed names that exist. It reads again each one on which the listings disagreed.
func (c *Coordinator) resolveEntries(ctx context.Context, listed []transfer.Entry, omitValues bool) ([]Entry, error) {
	entries, kind := make([]Entry, 0, len(listed)), KindGet
	if omitValues {
		kind = KindExists
	}
	signal := c.config.Runtime.NewSignal()
	call := Call{Done: signal.Notify}
	for _, candidate := range listed {
		if name := string(candidate.Record.Name()); !candidate.IsConfirmed {
			call.Operations = append(call.Operations, Operation{Kind: kind, Name: name})
		} else if !candidate.Record.IsTombstone() {
			entries = append(entries, Entry{Name: name, Value: bytes.Clone(candidate.Record.Value())})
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
		if operation.Found {
			entries = append(entries, Entry{Name: operation.Name, Value: operation.Value})
		}
	}
	return entries, nil
}
