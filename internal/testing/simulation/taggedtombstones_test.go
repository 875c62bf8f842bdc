package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// findAdjacentHashTags returns two hash tags whose hashes follow each other without a gap.
func findAdjacentHashTags() (first, second string) {
	const tagShift = 48
	hasher, tags := register.Hasher{UsesHashTags: true}, map[uint64]string{}
	for index := 0; first == ""; index++ {
		second = fmt.Sprintf("{%d}", index)
		position := hasher.HashNameString(second) >> tagShift
		first, tags[position] = tags[position-1], second
	}
	return first, second
}

func TestF108TombstonesOfOneHashTagStartACycle(t *testing.T) {
	t.Parallel()
	config := newTestConfig()
	config.usesHashTags, config.shardCount, config.storage.MaxMemoryBytes = true, 8, 128<<10
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(1)
		writer := s.connectClient()
		liveTag, deletedTag := findAdjacentHashTags()
		for index := range 50 {
			s.expectResult(nil, s.runPaddedPut(writer, fmt.Sprint(liveTag, index), fillValueBytes))
		}
		for index := 0; ; index++ {
			name := fmt.Sprintf("%s%0200d", deletedTag, index)
			if errors.Is(s.runPaddedPut(writer, name, 0).err, register.ErrNoSpace) {
				break
			} else if index == maxFillNameCount {
				s.t.Fatal("every name was written, expected ErrNoSpace")
			}
			s.runOperation(writer, coordinator.KindDelete, name)
		}
		s.RunFor(30 * time.Second)
		s.runOperation(writer, coordinator.KindPut, testName)
	})
}
