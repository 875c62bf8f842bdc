package directory_test

import (
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func createDirectory(t rapid.TB, shardCount, groupCount int) *directory.Directory {
	groups := make([]directory.GroupManifest, groupCount)
	for index := range 5 * groupCount {
		groups[index/5].Founders[index%5] = directory.Founder{
			ID:     directory.NodeID(index + 1),
			Member: directory.Member{Address: fmt.Sprint("n", index)},
		}
	}
	manifest, err := directory.NewManifest(shardCount, register.Hasher{}, groups)
	if err != nil {
		t.Fatalf("NewManifest(%d, %d groups): %v", shardCount, groupCount, err)
	}
	return directory.New(manifest)
}

func TestHashRangesPartitionTheHashes(t *testing.T) {
	for _, shardCount := range []int{1, 3, 7, 4096, 10_000, directory.MaxShardCount} {
		current, nextHash := createDirectory(t, shardCount, 1), uint64(0)
		for shard := range shardCount {
			hashes := current.GetHashRange(shard, shard)
			if hashes.First != nextHash || current.GetShard(hashes.First) != shard ||
				current.GetShard(hashes.Last) != shard {
				t.Fatalf("shard %d of %d has range %+v, expected one that starts at %d and maps to it", shard,
					shardCount, hashes, nextHash)
			}
			nextHash = hashes.Last + 1
		}
		if nextHash != 0 {
			t.Errorf("%d shards end before hash %d, expected them to cover every hash", shardCount, nextHash)
		}
	}
}

// TestExchangeConverges checks that directories which merged any parts of a set of changes agree after one exchange.
func TestExchangeConverges(t *testing.T) {
	const shardCount = 4
	initial := createDirectory(t, shardCount, 3)
	groups := initial.ListGroups(directory.GroupActive)
	rapid.Check(t, func(t *rapid.T) {
		var changes []directory.Register
		for index := range rapid.IntRange(1, 20).Draw(t, "changeCount") {
			shard, group := rapid.IntRange(0, shardCount-1).Draw(t, "shard"), rapid.SampledFrom(groups).Draw(t, "group")
			assignment := directory.Assignment{Group: group, Tag: register.Tag{Counter: uint64(index + 2)}}
			changes = append(changes, rapid.SampledFrom([]directory.Register{
				directory.NewOwnerRegister(shard, assignment),
				directory.NewTargetRegister(shard, assignment),
				directory.NewGroupRegister(group, directory.GroupRemoved),
				directory.NewMemberRegister(group, shard, assignment.Tag, directory.Member{Address: fmt.Sprint(index)}),
			}).Draw(t, "change"))
		}
		shuffled, split := rapid.Permutation(changes).Draw(t, "order"), rapid.IntRange(0, len(changes)).Draw(t, "split")
		first, second := initial.Merge(shuffled[:split]), initial.Merge(shuffled[split:])
		received, err := directory.ParseRegisters(
			directory.AppendRegisters(nil, second.GetDifference(first.Digests(), 0)),
		)
		if err != nil {
			t.Fatal(err)
		}
		actual, expected := first.Merge(received), initial.Merge(changes)
		if actual.Digests() != expected.Digests() || !reflect.DeepEqual(actual.Registers(), expected.Registers()) {
			t.Fatalf("registers = %v, expected %v", actual.Registers(), expected.Registers())
		}
		for shard := range shardCount {
			if actual.GetPlacement(shard).Fingerprint != expected.GetPlacement(shard).Fingerprint {
				t.Fatalf("placement of shard %d = %+v, expected %+v", shard, actual.GetPlacement(shard),
					expected.GetPlacement(shard))
			}
		}
	})
}

func TestSignatureCoversKeyAndTag(t *testing.T) {
	secret := []byte("secret")
	signed := directory.NewOwnerRegister(1, directory.Assignment{Group: 7, Tag: register.Tag{Counter: 2}})
	signed.Sign(secret)
	otherShard, otherTag := signed, signed
	otherShard.Key.Index++
	otherTag.Tag.Counter++
	if !signed.IsSigned(secret) || signed.IsSigned([]byte("other")) || otherShard.IsSigned(secret) ||
		otherTag.IsSigned(secret) {
		t.Error("expected IsSigned to accept only the unmodified register under its own secret")
	}
}
