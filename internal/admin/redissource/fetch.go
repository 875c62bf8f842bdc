package redissource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// Kind is the reason why a key cannot be copied as it is.
type Kind string

// Kinds that have a rule of their own. The others are the names of Redis types.
const (
	// KindExpiring is a hash to convert with an expiry on a field. If Options skip or convert this kind, it is also any
	// key with an expiry. Its conversion drops the expiry.
	KindExpiring Kind = "expiring"
	// KindHash is a hash. Its conversion is a JSON object with sorted fields.
	KindHash Kind = "hash"
	// KindBinaryHash is a hash that cannot be converted, because a field or a value is not UTF-8.
	KindBinaryHash Kind = "binary-hash"
	// KindOversized is a key whose name or value has a length that quoreg refuses.
	KindOversized Kind = "oversized"
	// KindModule is a key of a type that a module defines.
	KindModule Kind = "module"
)

// Replies of PTTL and HPTTL that are no time to live.
const (
	persistentTTL = -1
	absentTTL     = -2
)

func hasExpiry(ttl int64) bool { return ttl != persistentTTL && ttl != absentTTL }

// queueMilliseconds adds PTTL or PEXPIRETIME to pipeline. Their own methods return a time.Duration, which overflows.
func queueMilliseconds(ctx context.Context, pipeline redis.Pipeliner, command, name string) *redis.IntCmd {
	queued := redis.NewIntCmd(ctx, command, name)
	_ = pipeline.Process(ctx, queued) // It only appends the command.
	return queued
}

// Kinds lists every Kind.
var Kinds = []Kind{KindExpiring, KindHash, "list", "set", "zset", "stream", KindModule, KindBinaryHash, KindOversized}

// key is the state of one key between its SCAN and its delivery.
type key struct {
	name           string
	value          []byte
	valueBytes     int
	deadline       uint64 // deadline is in Unix microseconds, and 0 unless the record keeps an expiry.
	isAbsent       bool   // It was deleted or has expired since the SCAN.
	isChanged      bool   // A field of the hash was removed before its expiry was read.
	skippedKind    Kind
	convertedKinds []Kind
}

func (k *key) isSelected() bool { return !k.isAbsent && k.skippedKind == "" }

// applyKind converts or skips k. Only the first reason to skip a key is counted.
func (s *Source) applyKind(k *key, kind Kind) {
	if !slices.Contains(s.options.ConvertedKinds, kind) {
		k.skippedKind = cmp.Or(k.skippedKind, kind)
	} else if !slices.Contains(k.convertedKinds, kind) {
		k.convertedKinds = append(k.convertedKinds, kind)
	}
}

// applyTTL handles the reply of k to a PTTL that has just returned, so that the deadline is never early.
func (s *Source) applyTTL(k *key, ttl int64) {
	switch k.deadline = 0; {
	case !hasExpiry(ttl):
	case s.options.SkipsExpiring || slices.Contains(s.options.ConvertedKinds, KindExpiring):
		s.applyKind(k, KindExpiring)
	default:
		k.deadline = convertDeadline(uint64(time.Now().UnixMilli()) + uint64(ttl))
	}
}

// convertDeadline returns Unix microseconds.
func convertDeadline(milliseconds uint64) uint64 {
	return min(milliseconds, register.MaxDeadline/1000) * 1000
}

func (s *Source) checkLengths(k *key) {
	if register.ValidateNameLength(len(k.name)) != nil || register.ValidateValueLength(k.valueBytes) != nil {
		s.applyKind(k, KindOversized)
	}
}

// fetchPage reads the lengths first, so that no string of up to 512 MiB is fetched only to be skipped.
func (s *Source) fetchPage(ctx context.Context, names []string, deliver func([]key) error) error {
	keys, err := s.classifyKeys(ctx, names)
	for len(keys) > 0 && err == nil {
		var count int
		for totalBytes := 0; count < len(keys) && totalBytes < maxFetchBytes; count++ {
			totalBytes += keys[count].valueBytes
		}
		if err = s.fetchValues(ctx, keys[:count]); err == nil {
			err = deliver(keys[:count])
		}
		clear(keys[:count])
		keys = keys[count:]
	}
	return err
}

// classifyKeys determines the type, the length and the expiry of each of names.
func (s *Source) classifyKeys(ctx context.Context, names []string) ([]key, error) {
	lengths, expiries := make([]*redis.IntCmd, len(names)), make([]*redis.IntCmd, len(names))
	pipeline := s.client.Pipeline()
	for index, name := range names {
		lengths[index], expiries[index] = pipeline.StrLen(ctx, name), queueMilliseconds(ctx, pipeline, "pttl", name)
	}
	if err := executePipeline(ctx, pipeline); err != nil {
		return nil, err
	}
	types := make([]*redis.StatusCmd, len(names))
	for index, name := range names {
		if lengths[index].Err() != nil {
			types[index] = pipeline.Type(ctx, name)
		}
	}
	if err := executePipeline(ctx, pipeline); err != nil {
		return nil, err
	}
	keys := make([]key, len(names))
	for index, name := range names {
		k := &keys[index]
		k.name, k.valueBytes = name, int(lengths[index].Val())
		if types[index] != nil {
			s.applyType(k, Kind(types[index].Val()))
		}
		s.checkLengths(k)
		s.applyTTL(k, expiries[index].Val())
	}
	return keys, s.measureHashes(ctx, keys)
}

func (s *Source) applyType(k *key, redisType Kind) {
	switch {
	case redisType == "string": // The key has changed its type since the STRLEN.
	case redisType == "none":
		k.isAbsent = true
	case slices.Contains(Kinds, redisType):
		s.applyKind(k, redisType)
	default:
		s.applyKind(k, KindModule)
	}
}

// fetchValues sets the value of each selected key. A hash that loses a field during every read lacks that field.
func (s *Source) fetchValues(ctx context.Context, keys []key) error {
	const maxAttemptCount = 10
	err := s.fetchValuesOnce(ctx, keys)
	for index := range keys {
		k := &keys[index]
		for attemptCount := 1; err == nil && k.isChanged && attemptCount < maxAttemptCount; attemptCount++ {
			k.isChanged, k.isAbsent = false, false
			err = s.fetchValuesOnce(ctx, keys[index:index+1])
		}
		if err == nil && k.isChanged && k.isAbsent {
			return fmt.Errorf("hash %q lost all its fields during each of %d reads; repeat the import",
				k.name, maxAttemptCount)
		}
	}
	return err
}

// fetchValuesOnce reads each expiry again, because a key may have been written since classifyKeys.
func (s *Source) fetchValuesOnce(ctx context.Context, keys []key) error {
	replies, expiries := make([]redis.Cmder, len(keys)), make([]*redis.IntCmd, len(keys))
	pipeline := s.client.Pipeline()
	for index, k := range keys {
		switch {
		case k.isSelectedHash():
			replies[index] = pipeline.HGetAll(ctx, k.name)
		case k.isSelected():
			replies[index] = pipeline.Get(ctx, k.name)
		default:
			continue
		}
		expiries[index] = queueMilliseconds(ctx, pipeline, "pttl", k.name)
	}
	if err := executePipeline(ctx, pipeline); err != nil {
		return err
	}
	for index, reply := range replies {
		k := &keys[index]
		if reply != nil && isWrongType(reply.Err()) {
			return fmt.Errorf("key %q changed its type while it was read; repeat the import", k.name)
		}
		switch reply := reply.(type) {
		case *redis.StringCmd:
			value, err := reply.Bytes()
			k.value, k.isAbsent = value, errors.Is(err, redis.Nil)
		case *redis.MapStringStringCmd:
			value, err := json.Marshal(reply.Val(), json.Deterministic(true))
			if err != nil {
				s.applyKind(k, KindBinaryHash)
			}
			k.value, k.isAbsent = value, len(reply.Val()) == 0
		}
		k.valueBytes = len(k.value)
		s.checkLengths(k)
		if expiry := expiries[index]; expiry != nil {
			s.applyTTL(k, expiry.Val())
			k.isAbsent = k.isAbsent || expiry.Val() == absentTTL
		}
	}
	s.fetchExactDeadlines(ctx, keys)
	return s.checkFieldExpiries(ctx, keys, replies)
}

// fetchExactDeadlines replaces the deadlines of applyTTL, which differ in each run. Those stay if the server lacks
// PEXPIRETIME, as before Redis 7.0, or if the key has lost its expiry meanwhile.
func (s *Source) fetchExactDeadlines(ctx context.Context, keys []key) {
	deadlines, pipeline := make([]*redis.IntCmd, len(keys)), s.client.Pipeline()
	for index, k := range keys {
		if k.isSelected() && k.deadline != 0 {
			deadlines[index] = queueMilliseconds(ctx, pipeline, "pexpiretime", k.name)
		}
	}
	_, _ = pipeline.Exec(ctx) // A command that has failed has the value 0.
	for index, deadline := range deadlines {
		if deadline != nil && deadline.Val() > 0 {
			keys[index].deadline = convertDeadline(uint64(deadline.Val()))
		}
	}
}

func isWrongType(err error) bool { return redis.HasErrorPrefix(err, "WRONGTYPE") }

// executePipeline fails unless every command has succeeded, found no key or found a key of another type.
func executePipeline(ctx context.Context, pipeline redis.Pipeliner) error {
	isFailure := func(err error) bool { return err != nil && !errors.Is(err, redis.Nil) && !isWrongType(err) }
	commands, err := pipeline.Exec(ctx)
	for _, command := range commands {
		if isFailure(command.Err()) {
			return fmt.Errorf("command %q: %w", command.Args(), command.Err())
		}
	}
	if isFailure(err) {
		return err
	}
	return nil
}
