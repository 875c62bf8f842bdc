// Package scanner reads all names of a cluster, several ranges of hashes at a time. The simulator does not run it.
package scanner

import (
	"context"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// A scan reads rangeCount ranges of hashes concurrently, so that nodes, the network, the merge of the replies and the
// caller all work at once. With more ranges, chunks of 1 MiB values could overflow the send queue of a node.
const rangeCount = 4

// Page holds the values and tombstones in one range of hashes.
type Page struct {
	Entries []transfer.Entry
	// Fraction is the share of the scan's hashes that the page covers.
	Fraction float64
}

// ReadPages iterates over the names that begin with prefix, each read linearizably (R5). An error ends the iteration.
func ReadPages(ctx context.Context, source *coordinator.Coordinator, prefix string) iter.Seq2[Page, error] {
	return ReadListing(ctx, source, wire.TransferRequest{Prefix: []byte(prefix)})
}

// ReadListing is ReadPages for the Prefix of listing, which may also have OmitValues.
func ReadListing(
	ctx context.Context, source *coordinator.Coordinator, listing wire.TransferRequest,
) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		tasks, ctx := errgroup.WithContext(ctx)
		pages := make(chan Page)
		matching := source.Hasher().GetPrefixRange(listing.Prefix)
		hashesPerRange := (matching.Last-matching.First)/rangeCount + 1
		for index := range uint64(rangeCount) {
			request := listing
			firstHash := matching.First + index*hashesPerRange
			request.Hashes = register.HashRange{First: firstHash, Last: firstHash + hashesPerRange - 1}
			tasks.Go(func() error { return readRange(ctx, source, request, pages) })
		}
		var err error
		go func() {
			err = tasks.Wait()
			close(pages)
		}()
		defer func() {
			cancel()
			for range pages { // The tasks end at their next read.
			}
		}()
		for page := range pages {
			if !yield(page, nil) {
				return
			}
		}
		if err != nil {
			yield(Page{}, err)
		}
	}
}

// readRange sends the pages of request.Hashes. It pauses while the members report that clients' stores are delayed.
func readRange(
	ctx context.Context, source *coordinator.Coordinator, request wire.TransferRequest, pages chan<- Page,
) error {
	scanHashCount := rangeCount * float64(request.Hashes.Last-request.Hashes.First+1)
	for {
		chunk, err := source.ReadChunk(ctx, request)
		if err != nil {
			return err
		}
		pages <- Page{
			Entries:  chunk.Entries,
			Fraction: float64(chunk.LastHash-request.Hashes.First+1) / scanHashCount,
		}
		if chunk.LastHash == request.Hashes.Last {
			return nil
		}
		request.Hashes.First = chunk.LastHash + 1
		time.Sleep(pacing.ComputeBackgroundPause(chunk.StoreDelay))
	}
}
