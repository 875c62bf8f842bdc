package mirror

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// The relay leaves a sample of the names that it has answered in the header, where the node collects it when it is
// awake anyway. Once the array is full, it is a reservoir: each sample is equally likely to remain.

// sample is: hash of the name (8) | name length (2) | name. The hash excludes a sample that two writers have torn.
type sample [sampleHeaderBytes + register.MaxNameBytes]byte

const sampleHeaderBytes = 10

// sampler selects one in MeanSampleGap operations.
type sampler struct {
	// countdown is the number of operations before the next sample.
	countdown int
	random    rand.PCG
}

func (s *sampler) drawGap() { s.countdown += int(s.random.Uint64() % (2*MeanSampleGap + 1)) }

// sampleRequest counts the operations of answered, which has lookups.
func (s *sampler) sampleRequest(answered *request, lookups []lookup) {
	if s.countdown >= answered.operationCount {
		s.countdown -= answered.operationCount
		return
	}
	for index := range lookups {
		query := answered.getQuery(&lookups[index])
		for s.countdown -= query.OperationCount(); s.countdown < 0; s.drawGap() {
			s.addSample(answered.reader.header, query.Name())
		}
	}
}

func (s *sampler) addSample(shared *header, name []byte) {
	index := shared.sampleCount.Add(1) - 1
	if index >= maxSampleCount {
		index = s.random.Uint64() % (index + 1)
	}
	if index < maxSampleCount {
		encoded := &shared.samples[index]
		binary.LittleEndian.PutUint64(encoded[:], register.HashName(name))
		binary.LittleEndian.PutUint16(encoded[8:], uint16(copy(encoded[sampleHeaderBytes:], name)))
	}
}

// TakeSamples returns the names that the relay has sampled since the last call. Each stands for MeanSampleGap
// operations, and may be repeated in place of those that did not fit.
func (w *Writer) TakeSamples() (names [][]byte) {
	w.withLock(func() {
		sampleCount := int(min(w.header.sampleCount.Swap(0), maxRepeatedSampleCount))
		for index := range min(sampleCount, maxSampleCount) {
			encoded := &w.header.samples[index]
			nameBytes := min(int(binary.LittleEndian.Uint16(encoded[8:])), register.MaxNameBytes)
			name := append([]byte(nil), encoded[sampleHeaderBytes:][:nameBytes]...)
			if register.HashName(name) != binary.LittleEndian.Uint64(encoded[:]) {
				continue
			}
			for repetition := index; repetition < sampleCount; repetition += maxSampleCount {
				names = append(names, name)
			}
		}
	})
	return names
}
