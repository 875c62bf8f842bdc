package redissource

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/admin/bulk"
)

// Exported maps the name of each exported record to its deadline.
type Exported map[string]uint64

// Write sets a string key for each of records. It fails if a server restarts, fails over, flushes or evicts keys
// meanwhile, because acknowledged keys can then be missing, and if a key is missing at the end for any other reason
// than its deadline.
func (s *Source) Write(ctx context.Context, records bulk.Source, onProgress func(float64)) (Exported, error) {
	names, pipeline, pendingBytes := make(Exported), s.client.Pipeline(), 0
	addRecord := func(record bulk.Record) error {
		name, value := string(record.Name), string(record.Value)
		names[name] = record.Deadline
		if record.Deadline == 0 {
			pipeline.Set(ctx, name, value, 0)
		} else {
			pipeline.Do(ctx, "set", name, value, "pxat", record.Deadline/1000)
		}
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
		return s.checkKeysExist(ctx, names)
	})
	return names, err
}

// checkKeysExist fails unless the target has a key for each of names that has not expired.
func (s *Source) checkKeysExist(ctx context.Context, names Exported) error {
	for page := range slices.Chunk(slices.Collect(maps.Keys(names)), pageKeyCount) {
		counts, pipeline := make([]*redis.IntCmd, len(page)), s.client.Pipeline()
		for index, name := range page {
			counts[index] = pipeline.Exists(ctx, name)
		}
		if err := executePipeline(ctx, pipeline); err != nil {
			return err
		}
		for index, count := range counts {
			if count.Val() == 0 && !bulk.MayHaveExpired(names[page[index]]) {
				return fmt.Errorf("the target has lost or deleted the exported key %q; repeat the command", page[index])
			}
		}
	}
	return nil
}

// DeleteMissing deletes the keys that Read visits and names lacks. It deletes nothing unless Read succeeds. Unless
// includesExpiring is true, it keeps the keys with an expiry, and adds them to SkippedCounts.
func (s *Source) DeleteMissing(
	ctx context.Context, names Exported, includesExpiring bool,
) (deletedCount int, err error) {
	var missingNames []string
	err = s.Read(ctx, func(record bulk.Record) error {
		switch _, isExported := names[string(record.Name)]; {
		case isExported:
		case record.Deadline != 0 && !includesExpiring:
			s.SkippedCounts[KindExpiring]++
		default:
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
