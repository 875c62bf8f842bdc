package redissource

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// minFieldBytes is the length of "":"", in a converted hash.
	minFieldBytes = 6
	// fieldOverheadBytes is the memory of one fetched field, apart from its name and value.
	fieldOverheadBytes = 128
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
	_, _ = pipeline.Exec(ctx) // A server may disable MEMORY, so measureFields handles an absent result.
	for index, usage := range usages {
		if usage == nil {
			continue
		}
		k := &keys[index]
		k.valueBytes = int(usage.Val())
		if k.valueBytes == 0 || k.valueBytes > maxFetchBytes {
			if err := s.measureFields(ctx, k); err != nil {
				return err
			}
		}
		k.valueBytes += int(fieldCounts[index].Val()) * fieldOverheadBytes
	}
	return nil
}

// byteCounter is an io.Writer that keeps only the length of its input.
type byteCounter int

func (c *byteCounter) Write(content []byte) (int, error) {
	*c += byteCounter(len(content))
	return len(content), nil
}

// measureFields sets valueBytes to a lower bound of the length of the converted hash. It fetches no value, and keeps
// the names of the fields only after it has counted their bytes.
func (s *Source) measureFields(ctx context.Context, k *key) error {
	var replyBytes byteCounter
	if err := s.client.Process(ctx, redis.NewRawWriteToCmd(ctx, &replyBytes, "hkeys", k.name)); err != nil {
		return fmt.Errorf("HKEYS of %q: %w", k.name, err)
	}
	if replyBytes > maxFetchBytes {
		s.applyKind(k, KindOversized)
		return nil
	}
	fields, err := s.client.HKeys(ctx, k.name).Result()
	if err != nil && !isWrongType(err) {
		return fmt.Errorf("HKEYS of %q: %w", k.name, err)
	}
	lengths, pipeline := make([]*redis.IntCmd, len(fields)), s.client.Pipeline()
	for index, field := range fields {
		lengths[index] = pipeline.HStrLen(ctx, k.name, field)
	}
	if err := executePipeline(ctx, pipeline); err != nil {
		return err
	}
	k.valueBytes = 0
	for index, field := range fields {
		k.valueBytes += len(field) + int(lengths[index].Val()) + minFieldBytes
	}
	s.checkLengths(k)
	return nil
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
	checkRefusal := sync.OnceValue(func() error { return s.checkWithoutFieldExpiries(ctx) })
	for index, expiry := range expiries {
		switch k := &keys[index]; {
		case expiry == nil:
		case redis.HasErrorPrefix(expiry.Err(), "unknown command"):
			if err := checkRefusal(); err != nil {
				return err
			}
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

// checkWithoutFieldExpiries fails unless the import can do without HPTTL, which a proxy or a rename-command can hide.
func (s *Source) checkWithoutFieldExpiries(ctx context.Context) error {
	if slices.Contains(s.options.ConvertedKinds, KindExpiring) {
		return nil
	}
	return s.forEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
		info, err := master.InfoMap(ctx).Result()
		if err == nil && serverInfo(info).mayHaveExpiringFields(s.database) {
			return fmt.Errorf("%s refuses HPTTL, and its INFO does not rule out hash fields with an expiry; "+
				"enable HPTTL, or pass --convert expiring or --skip hash", master.Options().Addr)
		}
		return err
	})
}

// mayHaveExpiringFields also counts the fields that have expired, because one may have done so since it was read.
func (i serverInfo) mayHaveExpiringFields(database int) bool {
	for statistic := range strings.SplitSeq(i["Keyspace"][fmt.Sprint("db", database)], ",") {
		if name, count, _ := strings.Cut(statistic, "="); name == "subexpiry" || name == "keys_with_volatile_items" {
			return count != "0" || i.getCounter("Stats", "expired_subkeys")+i.getCounter("Stats", "expired_fields") > 0
		}
	}
	// Fields expire from Redis 7.4 and Valkey 9.0 on. Valkey reports a redis_version of 7.2.
	field, firstVersion := "redis_version", []int{7, 4}
	if i["Server"]["server_name"] == "valkey" {
		field, firstVersion = "valkey_version", []int{9, 0}
	}
	version := make([]int, 2)
	_, err := fmt.Sscanf(i["Server"][field], "%d.%d", &version[0], &version[1])
	return err != nil || slices.Compare(version, firstVersion) >= 0
}
