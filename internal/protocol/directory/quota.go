package directory

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// Limits of quotas.
const (
	MaxQuotaCount       = 256
	MaxQuotaPrefixBytes = 256
)

// quotaMarker begins the value of a quota register, and the prefix follows it. The register has the key of member 0 of
// a group that does not exist, so release 0.4.0 stores and forwards it. No member has such an empty address.
const quotaMarker = "\x00quota\x00"

// Quota limits the prefix.CountBytes of the names that begin with Prefix (R36).
type Quota struct {
	Prefix     string
	LimitBytes int64
}

// ValidateQuotaPrefix returns register.ErrInvalidArgument unless prefix can have a quota.
func ValidateQuotaPrefix(prefix string) error {
	if len(prefix) == 0 || len(prefix) > MaxQuotaPrefixBytes {
		return fmt.Errorf("%w: the prefix of a quota has %d bytes, expected 1 to %d",
			register.ErrInvalidArgument, len(prefix), MaxQuotaPrefixBytes)
	}
	return nil
}

// NewQuotaRegister returns the register that sets quota. Its counter exceeds that in d, and reaches clock.
func (d *Directory) NewQuotaRegister(quota Quota, clock uint64) Register {
	entry := d.NewQuotaRemoval(quota.Prefix, clock)
	entry.Tag.Sequence = uint64(quota.LimitBytes) + 1 // Concurrent commands then never give one tag two contents.
	return entry
}

// NewQuotaRemoval is NewQuotaRegister for the removal of the quota of prefix.
func (d *Directory) NewQuotaRemoval(prefix string, clock uint64) Register {
	value := quotaMarker + prefix
	key := Key{Kind: KindMember, Group: GroupID(register.HashNameString(value))}
	return Register{Key: key, Tag: register.Tag{Counter: max(d.GetRegister(key).Tag.Counter+1, clock)}, value: value}
}

// IsQuota reports whether r sets or removes a quota.
func (r *Register) IsQuota() bool {
	return r.Key.Kind == KindMember && strings.HasPrefix(r.value, quotaMarker)
}

// ListQuotas returns the quotas in the order of their prefixes.
func (d *Directory) ListQuotas() (quotas []Quota) {
	for _, bucket := range d.buckets[:groupBucketCount] {
		for _, entry := range bucket {
			if entry.IsQuota() && entry.Tag.Sequence > 0 && len(entry.value) > len(quotaMarker) {
				limitBytes := int64(min(entry.Tag.Sequence-1, math.MaxInt64))
				quotas = append(quotas, Quota{Prefix: entry.value[len(quotaMarker):], LimitBytes: limitBytes})
			}
		}
	}
	slices.SortFunc(quotas, func(a, b Quota) int { return cmp.Compare(a.Prefix, b.Prefix) })
	return slices.CompactFunc(quotas, func(a, b Quota) bool { return a.Prefix == b.Prefix })
}
