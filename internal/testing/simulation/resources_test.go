package simulation

import (
	"errors"
	"fmt"
	"testing"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestF36BurstLargerThanTheVolumeIsRefusedBeforeItIsStored(t *testing.T) {
	t.Parallel()
	const volumeBytes, clientCount, namesPerClient = 4 << 20, 12, 500
	for seed := range uint64(4) {
		runSeed(t, seed, newTestConfig(), func(s *schedule) {
			s.formCluster(1)
			applyToAll(func(m *machine) { m.disk.SetCapacity(volumeBytes) }, s.machines...)
			applyToAll((*machine).restart, s.machines...)
			s.waitUntilServing(s.machines...)
			var writers []*client
			for range clientCount {
				writers = append(writers, s.connectClient())
			}
			var puts, overwrites []*operation
			for _, writer := range writers {
				for range namesPerClient {
					name := fmt.Sprint(len(puts))
					puts = append(puts, &operation{kind: coordinator.KindPut, name: name, paddingBytes: fillValueBytes})
				}
				writer.submit(puts[len(puts)-namesPerClient:]...)
			}
			for _, put := range puts {
				if s.waitUntil("a Put", put.hasEnded); put.err == nil {
					overwrites = append(
						overwrites,
						&operation{kind: put.kind, name: put.name, paddingBytes: fillValueBytes},
					)
				} else if !errors.Is(put.err, register.ErrNoSpace) {
					s.t.Fatalf("%v, expected success or ErrNoSpace", put)
				}
			}
			applyToAll((*machine).losePower, s.machines...)
			s.machines[0].damageDisk((*disk).Wipe)
			applyToAll((*machine).start, s.machines...)
			s.waitUntilServing(s.machines...)
			s.t.Logf("%d of %d Puts succeeded", len(overwrites), len(puts))
			s.requireSuccess(writers[0], append(overwrites, &operation{kind: coordinator.KindDelete, name: "absent"}))
		})
	}
}
