package redissource

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/admin/bulk"
)

// Write sets a string key for each of records, and returns their names. It fails if a server restarts, fails over,
// flushes or evicts keys meanwhile, because acknowledged keys can then be missing, and if a key is missing at the
// end for any other reason.
func (s *Source) Write(ctx context.Context, records bulk.Source, onProgress func(float64)) (map[string]bool, error) {
	names, pipeline, pendingBytes := make(map[string]bool), s.client.Pipeline(), 0
	addRecord := func(record bulk.Record) error {
		names[string(record.Name)] = true
		pipeline.Set(ctx, string(record.Name), string(record.Value), 0)
		pendingBytes += len(record.Name) + len(record.Value)
		if pipeline.Len() < pageKeyCount && pendingBytes < maxWriteBytes {
			return nil
		}
		pendingBytes = 0
		return executeWrites(ctx, pipeline)
	}
	err := s.runWithStableTopology(ctx, func() error {
		if err := records(ctx, addRecord, onProgress); err != nil {
			return err
		}
		if err := executeWrites(ctx, pipeline); err != nil {
			return err
		}
		if _, err := s.checkTopology(ctx); err != nil { // Its error names the cause of a missing key.
			return err
		}
		return s.checkKeysExist(ctx, slices.Collect(maps.Keys(names)))
	})
	return names, err
}

// checkKeysExist fails unless the target has a key for each of names.
func (s *Source) checkKeysExist(ctx context.Context, names []string) error {
	for page := range slices.Chunk(names, pageKeyCount) {
		counts, pipeline := make([]*redis.IntCmd, len(page)), s.client.Pipeline()
		for index, name := range page {
			counts[index] = pipeline.Exists(ctx, name)
		}
		if err := executePipeline(ctx, pipeline); err != nil {
			return err
		}
		for index, count := range counts {
			if count.Val() == 0 {
				return fmt.Errorf("the target has lost or deleted the exported key %q; repeat the command", page[index])
			}
		}
	}
	return nil
}

// DeleteMissing deletes the keys that Read visits and names lacks. It deletes nothing unless Read succeeds.
func (s *Source) DeleteMissing(ctx context.Context, names map[string]bool) (deletedCount int, err error) {
	var missingNames []string
	err = s.Read(ctx, func(record bulk.Record) error {
		if !names[string(record.Name)] {
			missingNames = append(missingNames, string(record.Name))
		}
		return nil
	}, bulk.IgnoreProgress)
	if err != nil {
		return 0, err
	}
	slices.Sort(missingNames)
	pipeline := s.client.Pipeline()
	for page := range slices.Chunk(slices.Compact(missingNames), pageKeyCount) {
		for _, name := range page {
			pipeline.Del(ctx, name)
		}
		if err := executeWrites(ctx, pipeline); err != nil {
			return deletedCount, err
		}
		deletedCount += len(page)
	}
	return deletedCount, nil
}

func executeWrites(ctx context.Context, pipeline redis.Pipeliner) error {
	if _, err := pipeline.Exec(ctx); err != nil {
		return fmt.Errorf("write to the target: %w", err)
	}
	return nil
}
