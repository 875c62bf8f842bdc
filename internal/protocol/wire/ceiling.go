package wire

import (
	"encoding/binary"
	"fmt"
)

const (
	// FlagHasCeilings, in the reply to a query, reports that one Ceiling per entry follows the answers (R36). It has
	// the bit of a flag that only requests use.
	FlagHasCeilings = FlagValues
	// FlagKnowsCeilings, in a query, allows FlagHasCeilings. The same release has introduced both rules.
	FlagKnowsCeilings = FlagKnowsExpiry

	ceilingBytes = 10
)

// Ceiling holds the sizes, as in Answer.GetContentBytes, up to which a write may enlarge an existing value.
type Ceiling struct {
	// SpaceBytes applies if the reply has FlagNearLimit.
	SpaceBytes uint32
	// QuotaBytes applies unless QuotaPrefixLength is 0. The prefix of the name with that length has reached its quota.
	QuotaBytes        uint32
	QuotaPrefixLength uint16
}

// Ceilings holds the little-endian fields of consecutive Ceiling values.
type Ceilings []byte

// Append appends one Ceiling.
func (c Ceilings) Append(ceiling Ceiling) Ceilings {
	c = binary.LittleEndian.AppendUint64(c, uint64(ceiling.SpaceBytes)|uint64(ceiling.QuotaBytes)<<32)
	return binary.LittleEndian.AppendUint16(c, ceiling.QuotaPrefixLength)
}

// Get returns the Ceiling of the entry with entryIndex.
func (c Ceilings) Get(entryIndex int) Ceiling {
	fields := c[entryIndex*ceilingBytes:]
	return Ceiling{
		SpaceBytes: binary.LittleEndian.Uint32(fields), QuotaBytes: binary.LittleEndian.Uint32(fields[4:]),
		QuotaPrefixLength: binary.LittleEndian.Uint16(fields[8:]),
	}
}

// CutCeilings splits the body of a reply with FlagHasCeilings to a query with entryCount entries.
func CutCeilings(body []byte, entryCount int) (answers []byte, ceilings Ceilings, err error) {
	offset := len(body) - entryCount*ceilingBytes
	if offset < 0 {
		return nil, nil, fmt.Errorf("%w: query reply of %d bytes lacks %d ceilings",
			ErrMalformed, len(body), entryCount)
	}
	return body[:offset], body[offset:], nil
}
