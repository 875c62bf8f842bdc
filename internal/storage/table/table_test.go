package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

var allHashes = register.HashRange{Last: math.MaxUint64}

type modelKey struct {
	name     string
	isSystem bool
}

func makeModelKey(record register.Record) modelKey {
	return modelKey{string(record.Name()), record.IsSystem()}
}

type modelEntry struct {
	record     register.Record
	generation Generation
}

// modelTest applies random operations to a Table and to a map.
type modelTest struct {
	*testing.T
	random     *rand.Rand
	names      []string
	table      *Table
	model      map[modelKey]modelEntry
	generation Generation
	pass       CompactionPass
}

// makeCollidingNames returns 16-byte names with one xxhash64: the second word cancels the state after the first.
func makeCollidingNames(t *testing.T, count int) (names []string) {
	const prime1, prime2 = 11400714785074694791, 14029467366897019727
	const prime4, prime5 = 9650029242287828579, 2870177450012600261
	invert := func(odd uint64) uint64 {
		return new(big.Int).ModInverse(new(big.Int).SetUint64(odd), new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
	}
	for first := range uint64(count) {
		state := bits.RotateLeft64((prime5+16)^(bits.RotateLeft64(first*prime2, 31)*prime1), 27)*prime1 + prime4
		second := bits.RotateLeft64(state*invert(prime1), -31) * invert(prime2)
		names = append(names,
			string(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, first), second)))
		if register.HashNameString(names[first]) != register.HashNameString(names[0]) {
			t.Fatalf("names %q and %q have different hashes, expected a collision", names[0], names[first])
		}
	}
	return names
}

func (m *modelTest) mergeRandomRecords() {
	var records []byte
	recordCount := m.random.IntN(200)
	for range recordCount {
		flags := [...]register.Flags{0, 0, 0, 0, register.FlagTombstone, register.FlagSystem}[m.random.IntN(6)]
		valueBytes := m.random.IntN(200)
		switch percentile := m.random.IntN(1000); {
		case flags == register.FlagTombstone:
			valueBytes = 0
		case percentile == 0:
			valueBytes = register.MaxValueBytes - m.random.IntN(2)
		case percentile < 40:
			valueBytes += 100_000
		}
		name, tag := m.names[m.random.IntN(len(m.names))], register.Tag{Counter: 1, WriterID: m.random.Uint64N(2)}
		if stored, exists := m.model[modelKey{name, flags == register.FlagSystem}]; exists {
			tag.Counter = stored.record.Tag().Counter + m.random.Uint64N(4) - 1
		}
		record := register.Record(
			register.AppendRecord(nil, name, tag, flags, bytes.Repeat([]byte{byte(m.random.Uint32())}, valueBytes)),
		)
		if stored, exists := m.model[makeModelKey(record)]; !exists || stored.record.Tag().Less(tag) {
			m.model[makeModelKey(record)] = modelEntry{record, m.generation}
		}
		records = append(records, record...)
	}
	if actual := m.table.Merge(records, m.generation); actual != recordCount {
		m.Fatalf("Merge() = %d, expected %d", actual, recordCount)
	}
}

func (m *modelTest) selectRandomRange() register.HashRange {
	first := register.HashNameString(m.names[m.random.IntN(len(m.names))])
	last := register.HashNameString(m.names[m.random.IntN(len(m.names))])
	return register.HashRange{First: min(first, last), Last: max(first, last)}
}

func (key modelKey) isInRange(hashes register.HashRange) bool {
	hash := register.HashNameString(key.name)
	return !key.isSystem && hash >= hashes.First && hash <= hashes.Last
}

func (m *modelTest) dropRange(hashes register.HashRange) {
	m.table.DropRange(hashes, math.MaxInt)
	maps.DeleteFunc(m.model, func(key modelKey, _ modelEntry) bool { return key.isInRange(hashes) })
}

// checkRecords checks that records holds exactly the model's records that isExpected selects.
func (m *modelTest) checkRecords(operation string, records []byte, isExpected func(modelKey) bool) {
	expected := maps.Clone(m.model)
	maps.DeleteFunc(expected, func(key modelKey, _ modelEntry) bool { return !isExpected(key) })
	for record := range register.Records(records) {
		if !bytes.Equal(record, expected[makeModelKey(record)].record) {
			m.Fatalf("%s returned an unexpected, repeated or wrong record for %q", operation, record.Name())
		}
		delete(expected, makeModelKey(record))
	}
	if len(expected) > 0 {
		m.Fatalf("%s omitted %d records", operation, len(expected))
	}
}

func (m *modelTest) checkVisitRange() {
	hashes, maxBytes := m.selectRandomRange(), m.random.IntN(1<<m.random.IntN(22))
	var visited []byte
	lastHash := m.table.VisitRange(hashes, maxBytes,
		func(record register.Record) { visited = append(visited, record...) })
	m.checkRecords("VisitRange", visited, func(key modelKey) bool {
		return key.isInRange(register.HashRange{First: hashes.First, Last: lastHash})
	})
	bytesBeforeLastHash := 0
	for record := range register.Records(visited) {
		if register.HashName(record.Name()) != lastHash {
			bytesBeforeLastHash += len(record)
		}
	}
	if !containsHash(hashes, lastHash) || bytesBeforeLastHash > maxBytes ||
		(lastHash < hashes.Last && len(visited) < maxBytes) {
		m.Fatalf("VisitRange(%+v, maxBytes=%d) = %d after %d bytes", hashes, maxBytes, lastHash, len(visited))
	}
}

func (m *modelTest) advanceSweep() {
	partitionCount, maxBytes := m.random.IntN(2000), m.random.IntN(1<<20)
	m.table.AdvancePass(&m.pass, m.generation, partitionCount, maxBytes, math.MaxInt32, func(record register.Record) {
		stored := m.model[makeModelKey(record)]
		if !bytes.Equal(record, stored.record) || stored.generation != m.pass.Through {
			m.Fatalf("pass through generation %d visited %q of generation %d", m.pass.Through, record.Name(),
				stored.generation)
		}
		m.model[makeModelKey(record)] = modelEntry{stored.record, m.generation}
	})
	if !m.pass.IsComplete() {
		return
	}
	for key, stored := range m.model {
		if stored.generation == m.pass.Through {
			m.Fatalf("complete pass through generation %d omitted %q", m.pass.Through, key.name)
		}
	}
	m.pass = CompactionPass{Through: SegmentGeneration(uint64(m.pass.Through) + 1)}
	m.generation = SegmentGeneration(uint64(m.generation) + 1)
}

func (m *modelTest) checkLookups() {
	keys, results := make([]Key, len(m.names)), make([]register.Record, len(m.names))
	for index, name := range m.names {
		keys[index] = Key{register.HashNameString(name), []byte(name)}
	}
	reader := m.table.OpenReader()
	reader.VisitBatch(keys, true, func(index int, record register.Record) { results[index] = bytes.Clone(record) })
	reader.Close()
	for index, name := range m.names {
		if expected := m.model[modelKey{name: name}].record; !bytes.Equal(results[index], expected) ||
			!bytes.Equal(m.table.Find(keys[index]), expected) {
			m.Fatalf("VisitBatch or Find of %q differs from the model", name)
		}
	}
	m.checkRecords("AppendSystemRecords", m.table.AppendSystemRecords(nil),
		func(key modelKey) bool { return key.isSystem })
}

// checkTotals compares the incremental totals with the model, and the digests with a table built in another order.
func (m *modelTest) checkTotals() {
	actual := m.table.Stats()
	rebuilt, expected := New(), Stats{MemoryBytes: actual.MemoryBytes}
	for key, stored := range m.model {
		expected.RecordBytes += int64(len(stored.record))
		if key.isSystem {
			continue
		}
		rebuilt.Merge(stored.record, 0)
		if stored.record.IsTombstone() {
			expected.TombstoneCount++
		} else {
			expected.RecordCount++
		}
	}
	if actual != expected || m.table.Digest() != rebuilt.Digest() {
		m.Fatalf("Stats() = %+v and Digest() = %x, expected %+v and %x", actual, m.table.Digest(), expected,
			rebuilt.Digest())
	}
	for index := range PartitionCount {
		hashes := getAlignedRange(uint64(index)<<partitionShift, partitionShift)
		if actual, expected := m.table.SummarizeRange(hashes), rebuilt.SummarizeRange(hashes); actual != expected {
			m.Fatalf("summary of partition %d = %+v, expected %+v", index, actual, expected)
		}
	}
}

func TestTableMatchesModel(t *testing.T) {
	// Most names share 4 partitions, so that probe sequences are long.
	names := makeCollidingNames(t, 8)
	for number := 0; len(names) < 600; number++ {
		name := appendDriverName(nil, number)
		if number < 50 || (register.HashName(name)>>partitionShift+2)%PartitionCount < 4 {
			names = append(names, string(name))
		}
	}
	for seed := range uint64(2) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			m := modelTest{
				T:      t,
				random: rand.New(rand.NewPCG(seed, 0)),
				names:  names,
				table:  New(),
				model:  map[modelKey]modelEntry{},
			}
			m.pass.Through, m.generation = SegmentGeneration(math.MaxUint16-6), SegmentGeneration(math.MaxUint16-4)
			for step := range 300 {
				m.mergeRandomRecords()
				if m.random.IntN(20) == 0 {
					m.dropRange(m.selectRandomRange())
				}
				m.advanceSweep()
				m.checkVisitRange()
				if step%10 == 0 {
					m.checkLookups()
					m.checkTotals()
				}
			}
			m.dropRange(allHashes)
			m.checkLookups()
			m.checkTotals()
		})
	}
}

func TestDigestDependsOnNameAndEveryTagField(t *testing.T) {
	digests := map[uint64]bool{New().Digest(): true}
	tags := []register.Tag{{Counter: 1}, {Counter: 2}, {Sequence: 1}, {WriterID: 1}, {Counter: 1, Sequence: 1}}
	for _, firstTag := range tags {
		for _, secondTag := range tags {
			table := New()
			table.Merge(
				register.AppendRecord(register.AppendRecord(nil, "a", firstTag, 0, nil), "b", secondTag, 0, nil),
				0,
			)
			if digests[table.Digest()] {
				t.Errorf("tags %v and %v repeat digest %x", firstTag, secondTag, table.Digest())
			}
			digests[table.Digest()] = true
		}
	}
}

func mergeUniformRecords(table *Table, recordCount, valueBytes int, counter uint64) {
	var records []byte
	value := bytes.Repeat([]byte{byte(counter)}, valueBytes)
	for number := range recordCount {
		records = register.AppendRecord(records, appendDriverName(nil, number), register.Tag{Counter: counter}, 0,
			value)
	}
	table.Merge(records, 0)
}

func TestMemoryIsReleasedAfterResizeAndDrop(t *testing.T) {
	table := New()
	for index, valueBytes := range []int{1000, 100, 600, 0, 300} {
		mergeUniformRecords(table, 20_000, valueBytes, uint64(index+1))
		stats, mappedBytes := table.Stats(), int64(len(table.arena.mappings))*hugePageBytes
		if limit := stats.RecordBytes*9/8 + 20_000*64; stats.MemoryBytes > limit || mappedBytes > limit+hugePageBytes {
			t.Errorf("valueBytes=%d: MemoryBytes=%d, mapped bytes=%d, expected at most %d", valueBytes,
				stats.MemoryBytes, mappedBytes, limit)
		}
	}
	table.DropRange(allHashes, math.MaxInt)
	if stats := table.Stats(); stats != (Stats{}) || len(table.arena.mappings) > 0 || table.Digest() != 0 {
		t.Errorf("after DropRange: Stats() = %+v, %d mappings, digest %x, expected zeros", stats,
			len(table.arena.mappings), table.Digest())
	}
}

func TestReadersSeeWholeRecordsDuringMergesAndDrops(t *testing.T) {
	table := New()
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for counter := range uint64(50) {
			mergeUniformRecords(table, 1000, int(counter%5)*700, counter+1)
		}
	})
	tasks.Go(func() {
		for range 50 {
			table.DropRange(register.HashRange{Last: math.MaxUint64 / 2}, math.MaxInt)
		}
	})
	for range 100 {
		table.RLock()
		table.VisitRange(allHashes, math.MaxInt, func(record register.Record) {
			if bytes.Count(record.Value(), []byte{byte(record.Tag().Counter)}) != len(record.Value()) {
				t.Errorf("value of %q does not match tag %v", record.Name(), record.Tag())
			}
		})
		table.RUnlock()
	}
	tasks.Wait()
}
