package redissource

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// minFieldBytes is the length of "":"", in a converted hash.
	minFieldBytes = 6
	// fieldOverheadBytes is the memory of one fetched field, apart from its name and value.
	fieldOverheadBytes = 128
	// scanFieldCount is the COUNT of an HSCAN.
	scanFieldCount = 32
)

func (k *key) isSelectedHash() bool {
	return k.isSelected() && slices.Contains(k.convertedKinds, KindHash)
}

// measureHashes sets valueBytes of each selected hash to an estimate of the memory that fetching it takes, or skips it
// as oversized.
func (s *Source) measureHashes(ctx context.Context, keys []key) error {
	fieldCounts, usages := make([]*redis.IntCmd, len(keys)), make([]*redis.IntCmd, len(keys))
	pipeline := s.client.Pipeline()
	for index, k := range keys {
		if k.isSelectedHash() {
			fieldCounts[index] = pipeline.HLen(ctx, k.name)
		}
	}
	if err := executePipeline(ctx, pipeline); err != nil {
		return err
	}
	for index, fieldCount := range fieldCounts {
		if fieldCount != nil && fieldCount.Val()*minFieldBytes > register.MaxValueBytes {
			s.applyKind(&keys[index], KindOversized)
		} else if fieldCount != nil {
			usages[index] = pipeline.MemoryUsage(ctx, keys[index].name, 0)
		}
	}
	_, _ = pipeline.Exec(ctx) // A hash without a result is scanned, because a server may disable MEMORY.
	for index, usage := range usages {
		if usage == nil {
			continue
		}
		k := &keys[index]
		k.valueBytes = int(usage.Val())
		if k.valueBytes == 0 || k.valueBytes > maxFetchBytes {
			if err := s.scanHashLength(ctx, k); err != nil {
				return err
			}
		}
		k.valueBytes += int(fieldCounts[index].Val()) * fieldOverheadBytes
	}
	return nil
}

// scanHashLength sets valueBytes to a lower bound of the length of the converted hash. It stops once that is oversized.
func (s *Source) scanHashLength(ctx context.Context, k *key) error {
	k.valueBytes = 0
	fieldBytes := make(map[string]int) // HSCAN can return a field twice.
	for cursor := uint64(0); ; {
		items, nextCursor, err := s.client.HScan(ctx, k.name, cursor, "", scanFieldCount).Result()
		if err != nil && !isWrongType(err) {
			return fmt.Errorf("HSCAN of %q: %w", k.name, err)
		}
		for index := 0; index+1 < len(items); index += 2 {
			field, length := items[index], len(items[index])+len(items[index+1])+minFieldBytes
			k.valueBytes += length - fieldBytes[field]
			fieldBytes[field] = length
		}
		s.checkLengths(k)
		if nextCursor == 0 || !k.isSelected() {
			return nil
		}
		cursor = nextCursor
	}
}

// checkFieldExpiries applies KindExpiring to each hash of replies that has a field with an expiry. A field that is
// gone by now may have expired, so it is omitted.
func (s *Source) checkFieldExpiries(ctx context.Context, keys []key, replies []redis.Cmder) error {
	expiries, pipeline := make([]*redis.IntSliceCmd, len(keys)), s.client.Pipeline()
	fields := make([][]string, len(keys))
	for index, reply := range replies {
		if hash, isHash := reply.(*redis.MapStringStringCmd); isHash && keys[index].isSelected() {
			fields[index] = slices.Collect(maps.Keys(hash.Val()))
			expiries[index] = pipeline.HPTTL(ctx, keys[index].name, fields[index]...)
		}
	}
	_, err := pipeline.Exec(ctx)
	if _, isReply := errors.AsType[redis.Error](err); err != nil && !isReply {
		return err
	}
	for index, expiry := range expiries {
		switch k := &keys[index]; {
		case expiry == nil:
		case redis.HasErrorPrefix(expiry.Err(), "unknown command"): // Fields expire from Redis 7.4 and Valkey 9.0 on.
		case expiry.Err() != nil:
			return fmt.Errorf("HPTTL of %q: %w", k.name, expiry.Err())
		case slices.ContainsFunc(expiry.Val(), hasExpiry):
			s.applyKind(k, KindExpiring)
		case len(expiry.Val()) == 0:
			k.isAbsent = true
		case slices.Contains(expiry.Val(), absentTTL):
			hash := replies[index].(*redis.MapStringStringCmd).Val()
			for fieldIndex, field := range fields[index] {
				if fieldIndex < len(expiry.Val()) && expiry.Val()[fieldIndex] == absentTTL {
					delete(hash, field)
				}
			}
			k.value, _ = json.Marshal(hash, json.Deterministic(true)) // It has succeeded with all fields.
			k.isChanged, k.isAbsent = true, len(hash) == 0
		}
	}
	return nil
}
