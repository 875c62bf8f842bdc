package checker

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// MinValueBytes is the length of a value's header: version (4 bytes), base (4) and checksum (8).
	MinValueBytes      = 16
	payloadOffsetCount = 4096
)

// Stamp identifies one write of a record.
type Stamp struct {
	// Version numbers the writes of the record from 1, in the order in which they began.
	Version uint32
	// Base is the oldest version that was in flight when this write began, itself included.
	Base uint32
}

// valueCodec derives every byte of a value from the run, the record, the stamp and the length. The payload, which
// stands for a driver's position, status and trip, is incompressible.
type valueCodec struct {
	runID    uint64
	payloads []byte
}

func newValueCodec(runID uint64) valueCodec {
	codec := valueCodec{runID: runID, payloads: make([]byte, register.MaxValueBytes+payloadOffsetCount)}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], runID)
	_, _ = rand.NewChaCha8(seed).Read(codec.payloads) // Read never returns an error.
	return codec
}

func mixBits(input uint64) uint64 {
	high, low := bits.Mul64(input, 0x9e3779b97f4a7c15)
	return high ^ low
}

func (c *valueCodec) computeChecksum(recordIndex uint32, encodedStamp uint64, length int) uint64 {
	return mixBits(mixBits(c.runID^uint64(recordIndex)<<32^uint64(length)) ^ encodedStamp)
}

func (c *valueCodec) getPayload(checksum uint64, length int) []byte {
	return c.payloads[checksum%payloadOffsetCount:][:length-MinValueBytes]
}

func (c *valueCodec) appendValue(buffer []byte, recordIndex uint32, stamp Stamp, length int) []byte {
	encodedStamp := uint64(stamp.Base)<<32 | uint64(stamp.Version)
	checksum := c.computeChecksum(recordIndex, encodedStamp, length)
	buffer = binary.LittleEndian.AppendUint64(buffer, encodedStamp)
	buffer = binary.LittleEndian.AppendUint64(buffer, checksum)
	return append(buffer, c.getPayload(checksum, length)...)
}

func (c *valueCodec) decodeValue(value []byte, recordIndex uint32) (stamp Stamp, isIntact bool) {
	if len(value) < MinValueBytes || len(value) > register.MaxValueBytes {
		return Stamp{}, false
	}
	encodedStamp := binary.LittleEndian.Uint64(value)
	checksum := c.computeChecksum(recordIndex, encodedStamp, len(value))
	isIntact = checksum == binary.LittleEndian.Uint64(value[8:]) &&
		bytes.Equal(value[MinValueBytes:], c.getPayload(checksum, len(value)))
	return Stamp{Version: uint32(encodedStamp), Base: uint32(encodedStamp >> 32)}, isIntact
}
