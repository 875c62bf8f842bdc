package main

import (
	"context"
	"errors"

	"github.com/korimo/quoreg/internal/admin/bulk"
)

// copyFlags is embedded by the restore, import and export commands.
type copyFlags struct {
	Prefix    rawArgument `placeholder:"PREFIX" help:"Take only the names that begin with this."`
	RateLimit byteCount   `placeholder:"SIZE" help:"Most bytes of names and values to copy per second."`
	bulkFlags
}

// loadFlags is embedded by the restore and import commands.
type loadFlags struct {
	Overwrite      bool `help:"Write with ordinary puts, which replace newer values and bring deleted names back."`
	AllowReclaimed bool `help:"Also write to shards that have reclaimed their tombstones, where a deleted name can come back."`
	copyFlags
}

// loadRecords writes the records of source to the cluster, and shows the progress under label.
func (f loadFlags) loadRecords(
	ctx context.Context, label string, source bulk.Source, onConflict func(name string),
) (bulk.LoadResult, error) {
	destination, err := f.connectCoordinator(ctx, f.Timeout, "")
	if err != nil {
		return bulk.LoadResult{}, err
	}
	defer destination.Close()
	options := bulk.LoadOptions{Overwrite: f.Overwrite, AllowReclaimed: f.AllowReclaimed, OnConflict: onConflict}
	var result bulk.LoadResult
	if !f.Overwrite && !f.AllowReclaimed {
		err = source.CheckReclaimed(ctx, destination.Cluster(), f.Timeout)
	}
	if err == nil {
		result, err = runWithProgressBar(label, func(onProgress func(float64)) (bulk.LoadResult, error) {
			return bulk.Load(ctx, destination, source.LimitRate(int64(f.RateLimit)), options, onProgress)
		})
	}
	if errors.Is(err, bulk.ErrReclaimed) {
		err = newUsageError("%w; accept that with --allow-reclaimed or --overwrite", err)
	}
	return result, err
}

// verifyRecords reads all of source, and returns the number of its records.
func verifyRecords(ctx context.Context, source bulk.Source) (int64, error) {
	return runWithProgressBar("Verifying", func(onProgress func(float64)) (int64, error) {
		return source.CountRecords(ctx, onProgress)
	})
}
