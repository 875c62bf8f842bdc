package simulation

import (
	"strconv"
	"testing"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage"
)

// growUntilRefused enlarges the value of name by stepBytes at a time, and returns the total growth that was accepted.
func (s *schedule) growUntilRefused(writer *client, name string, stepBytes int, expected error) (growthBytes int) {
	s.t.Helper()
	for ; growthBytes <= fillValueBytes; growthBytes += stepBytes {
		if put := s.runPaddedPut(writer, name, fillValueBytes+growthBytes+stepBytes); put.err != nil {
			s.expectResult(expected, put)
			return growthBytes
		}
	}
	s.t.Fatalf("%q has grown by %d bytes in steps of %d, expected a refusal", name, growthBytes, stepBytes)
	return growthBytes
}

func TestR36FullGroupAcceptsSimilarSizesAndBoundsTheirGrowth(t *testing.T) {
	for name, limits := range map[string]storage.Options{
		"disk": {MaxDiskBytes: storage.MinDiskBytes}, "memory": {MaxMemoryBytes: 128 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig()
			config.storage.MaxDiskBytes, config.storage.MaxMemoryBytes = limits.MaxDiskBytes, limits.MaxMemoryBytes
			runSeed(t, 0, config, func(s *schedule) {
				s.formCluster(1)
				writer := s.connectClient()
				s.expectResult(nil, s.runPaddedPut(writer, testName, 50))
				nameCount := s.fillUntilFull(writer, strconv.Itoa)
				for nameIndex := range nameCount {
					// The first allowance has 126 bytes. Each of two members that are asked later can add one of its own.
					growthBytes := s.growUntilRefused(writer, strconv.Itoa(nameIndex), 25, register.ErrNoSpace)
					if growthBytes < 125 || growthBytes > 425 {
						s.t.Fatalf("value %d has grown by %d bytes, expected 125 to 425", nameIndex, growthBytes)
					}
				}
				for _, stopped := range s.machines[:3] {
					for _, paddingBytes := range []int{51, 0, 82, 50, 82} {
						s.expectResult(nil, s.runPaddedPut(writer, testName, paddingBytes))
					}
					s.expectResult(register.ErrNoSpace, s.runPaddedPut(writer, testName, 200))
					if stopped != s.machines[2] {
						stopped.crash()
					}
				}
				s.runOperation(writer, coordinator.KindDelete, testName)
				s.expectResult(register.ErrNoSpace, s.runPaddedPut(writer, testName, 0)) // A deleted name is new.
			})
		})
	}
}

func TestR36CeilingsEndWithTheShortage(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.storage.MaxMemoryBytes = 128 << 10
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(1)
		writer := s.connectClient()
		s.expectResult(nil, s.runPaddedPut(writer, testName, 0))
		s.fillUntilFull(writer, strconv.Itoa)
		s.expectResult(register.ErrNoSpace, s.runPaddedPut(writer, testName, 100))
		for nameIndex := range 10 {
			s.runOperation(writer, coordinator.KindDelete, strconv.Itoa(nameIndex))
		}
		s.RunFor(settleDuration)
		s.expectResult(nil, s.runPaddedPut(writer, testName, 100))
		s.fillUntilFull(writer, strconv.Itoa)
		s.expectResult(nil, s.runPaddedPut(writer, testName, 101))
	})
}
