package directory

import (
	"github.com/cespare/xxhash/v2"
)

const (
	// BucketCount is the number of parts in which two directories are compared.
	BucketCount = 64
	// groupBucketCount buckets hold group and member registers. The others hold runs of shards.
	groupBucketCount = 16
)

// Digests holds one hash per bucket. A restart changes only the writer ID of a member's incarnation, which matters to
// its own group alone. Digests ignore it, so that restarts cause no traffic between groups.
type Digests [BucketCount]uint64

// Digests returns the hash of each bucket.
func (d *Directory) Digests() Digests { return d.digests }

// Digest returns one hash of all Digests.
func (d *Directory) Digest() (digest uint64) {
	for _, bucketDigest := range d.digests {
		digest ^= bucketDigest
	}
	return digest
}

// GetDifference returns the registers that a directory with the digests other may lack, and the members of group.
func (d *Directory) GetDifference(other Digests, group GroupID) []Register {
	var registers []Register
	groupBucketIndex := d.getBucketIndex(Key{Kind: KindMember, Group: group})
	for bucketIndex, bucket := range d.buckets {
		if d.digests[bucketIndex] != other[bucketIndex] {
			registers = append(registers, bucket...)
		} else if bucketIndex == groupBucketIndex {
			for _, entry := range bucket {
				if entry.Key.Kind == KindMember && entry.Key.Group == group {
					registers = append(registers, entry)
				}
			}
		}
	}
	return registers
}

func (d *Directory) getBucketIndex(key Key) int {
	if key.Kind < KindOwner {
		return int(key.Group % groupBucketCount)
	}
	return groupBucketCount + key.Index*(BucketCount-groupBucketCount)/d.Manifest.ShardCount
}

func (d *Directory) computeDigest(bucketIndex int) (digest uint64) {
	for _, entry := range d.buckets[bucketIndex] {
		entry.signature = [signatureBytes]byte{}
		if entry.Key.Kind == KindMember {
			entry.Tag.WriterID = 0
		}
		if entry != d.Manifest.getRegister(entry.Key) {
			digest ^= xxhash.Sum64(AppendRegisters(nil, []Register{entry}))
		}
	}
	return digest
}
