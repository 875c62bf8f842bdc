package bulk

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// NewClusterSource returns the names in a cluster that begin with prefix, each read linearizably (R5).
func NewClusterSource(cluster *coordinator.Coordinator, prefix string) Source {
	return func(ctx context.Context, visit Visitor, onProgress func(float64)) error {
		tasks, ctx := errgroup.WithContext(ctx)
		pages := make(chan rangePage)
		for index := range uint64(scanRangeCount) {
			hashes := register.HashRange{First: index * hashesPerScanRange, Last: (index+1)*hashesPerScanRange - 1}
			tasks.Go(func() error { return scanRange(ctx, cluster, prefix, hashes, pages) })
		}
		tasks.Go(func() error { return visitPages(ctx, pages, visit, onProgress) })
		return tasks.Wait()
	}
}

// rangePage holds the entries of hashCount consecutive hashes of one range.
type rangePage struct {
	entries   []coordinator.Entry
	hashCount uint64
	isLast    bool
}

func scanRange(
	ctx context.Context, cluster *coordinator.Coordinator, prefix string, hashes register.HashRange,
	pages chan<- rangePage,
) error {
	request := coordinator.ScanRequest{Cursor: hashes.First, Prefix: prefix, MinEntryCount: scanPageEntryCount}
	for {
		result, err := cluster.ScanPage(ctx, request)
		if err != nil {
			return err
		}
		lastHash := min(result.NextCursor-1, hashes.Last) // The cursor 0 follows the highest hash.
		page := rangePage{
			entries: result.Entries, hashCount: lastHash - request.Cursor + 1, isLast: lastHash == hashes.Last,
		}
		if page.isLast {
			page.entries = slices.DeleteFunc(page.entries, func(entry coordinator.Entry) bool {
				return register.HashNameString(entry.Name) > hashes.Last
			})
		}
		select {
		case pages <- page:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if page.isLast {
			return nil
		}
		request.Cursor = result.NextCursor
	}
}

func visitPages(ctx context.Context, pages <-chan rangePage, visit Visitor, onProgress func(float64)) error {
	var name []byte
	var fraction float64
	for finishedCount := 0; finishedCount < scanRangeCount; onProgress(fraction) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case page := <-pages:
			for _, entry := range page.entries {
				name = append(name[:0], entry.Name...)
				if err := visit(name, entry.Value); err != nil {
					return err
				}
			}
			fraction += float64(page.hashCount) / (1 << 64)
			if page.isLast {
				finishedCount++
			}
		}
	}
	return nil
}
