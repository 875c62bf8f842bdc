package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// smallVolumeBytes lets queries reserve about 300 KiB.
const smallVolumeBytes = 1 << 20

func (s *schedule) restartOnSmallVolumes() {
	for _, member := range s.groups[0] {
		member.disk.SetCapacity(smallVolumeBytes)
		member.restart()
		s.waitUntilServing(member)
	}
}

func TestF155OverwritesOfOneNameReserveNoGrowth(t *testing.T) {
	const paddingBytes = 30_000
	for name, kinds := range map[string][]coordinator.Kind{
		"duplicate Puts": slices.Repeat([]coordinator.Kind{coordinator.KindPut}, 16),
		"Put and Get":    {coordinator.KindPut, coordinator.KindGet},
	} {
		t.Run(name, func(t *testing.T) {
			runOneSeed(t, 1, func(s *schedule) {
				s.restartOnSmallVolumes()
				writer := s.connectClient()
				s.expectResult(nil, s.runPaddedPut(writer, testName, paddingBytes))
				for index := range 32 / len(kinds) {
					call := []*operation{{kind: coordinator.KindPut, name: strconv.Itoa(index)}}
					for _, kind := range kinds {
						call = append(call, &operation{kind: kind, name: testName})
						if kind == coordinator.KindPut {
							call[len(call)-1].paddingBytes = paddingBytes
						}
					}
					writer.submit(call...)
					s.expectResult(nil, call...)
				}
			})
		})
	}
}

func TestF156RefusedPutsDoNotStopDeletes(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		s.restartOnSmallVolumes()
		writer := s.connectClient()
		s.fillUntilFull(writer, strconv.Itoa)
		s.RunFor(2 * time.Second)
		// Ever smaller Puts take all that their kind may reserve. Each Delete shares its first query with one.
		for paddingBytes := 16 << 10; paddingBytes >= 8; paddingBytes /= 2 {
			for index := range 16 {
				put := &operation{kind: coordinator.KindPut, name: "new", paddingBytes: paddingBytes}
				name := fmt.Sprint("absent/", paddingBytes, "/", index)
				deletion := &operation{kind: coordinator.KindDelete, name: name}
				writer.submit(put, deletion)
				s.expectResult(register.ErrNoSpace, put)
				s.expectResult(nil, deletion)
			}
		}
	})
}

func TestF156TombstonesStopAtThePhysicalCapacity(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		s.restartOnSmallVolumes()
		writer := s.connectClient()
		for index := 0; ; index++ {
			deletion := writer.startOperation(coordinator.KindDelete, fmt.Sprintf("%01000d", index))
			if s.waitUntil("a Delete", deletion.hasEnded); errors.Is(deletion.err, register.ErrNoSpace) {
				break
			} else if deletion.err != nil || index*1000 > smallVolumeBytes {
				s.t.Fatalf("Delete %d = %v, expected success or ErrNoSpace before the volume is full",
					index, deletion.err)
			}
		}
	})
}
