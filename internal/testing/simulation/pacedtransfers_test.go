package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// pacedRecordCount records take at least pacedDuration under the budget of transfer.Pacer.
const (
	pacedRecordCount = 12_000
	pacedDuration    = 120 * time.Millisecond
)

// runWithLargeShard runs steps on a cluster whose only shard has pacedRecordCount values.
func runWithLargeShard(t *testing.T, groupCount int, steps func(s *schedule, caller *client)) {
	t.Parallel()
	config := newTestConfig()
	config.shardCount, config.storage.MinSegmentBytes = groupCount, 4<<20
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(groupCount)
		caller, layout := s.connectClient(), s.versions.merged
		var names []string
		for index := 0; len(names) < pacedRecordCount; index++ {
			if name := fmt.Sprint("record/", index); layout.GetShard(layout.Manifest.Hasher.HashNameString(name)) == 0 {
				names = append(names, name)
			}
		}
		for batch := range slices.Chunk(names, 1000) {
			s.requireSuccess(caller, newOperations(coordinator.KindPut, batch))
		}
		s.RunFor(3 * time.Second)
		steps(s, caller)
	})
}

// frameMeter describes the frames that have been sent.
type frameMeter struct {
	largestBytes, totalBytes int
	firstTime, lastTime      time.Duration
}

func (s *schedule) measureFrames(filters ...packetFilter) *frameMeter {
	meter := &frameMeter{}
	s.holdPackets(append(filters, func(packet *network.Packet) bool {
		if meter.totalBytes == 0 {
			meter.firstTime = s.Now()
		}
		meter.largestBytes, meter.lastTime = max(meter.largestBytes, len(packet.Frame)), s.Now()
		meter.totalBytes += len(packet.Frame)
		return false
	})...)
	return meter
}

func TestMoveIsPacedOnlyBesideClients(t *testing.T) {
	const maxPacedBytes = 48 << 10
	for name, kinds := range map[string][]coordinator.Kind{
		"idle": nil, "reads": {coordinator.KindGet}, "writes": {coordinator.KindPut},
	} {
		t.Run(name, func(t *testing.T) {
			runWithLargeShard(t, 2, func(s *schedule, caller *client) {
				for index := range 300 * len(kinds) {
					s.Schedule(time.Duration(index)*10*time.Millisecond, func() { caller.startOperation(kinds[0], "record/0") })
					s.Schedule(time.Duration(index)*10*time.Millisecond, func() { caller.startOperation(kinds[0], "record/1") })
				}
				s.RunFor(2 * time.Second)
				destination := getGroupID(s.groups[0])
				if destination == s.versions.merged.GetPlacement(0).Owner.Group {
					destination = getGroupID(s.groups[1])
				}
				chunks := s.measureFrames(hasKind(wire.Move.Kind))
				s.runCommand(procedure{"move", func(client *admin.Client) error {
					_, err := client.MoveShards(s.t.Context(), 0, 0, destination, admin.MoveOptions{})
					return err
				}})
				duration, isPaced := chunks.lastTime-chunks.firstTime, kinds != nil
				if isPaced != (chunks.largestBytes <= maxPacedBytes) || isPaced != (duration >= pacedDuration*3/4) {
					s.t.Errorf("the move took %v with chunks of up to %d bytes, expected isPaced=%t",
						duration, chunks.largestBytes, isPaced)
				}
			})
		})
	}
}

func TestCycleListsOnlyTombstonesAndThenMarksAtItsBudget(t *testing.T) {
	runWithLargeShard(t, 1, func(s *schedule, caller *client) {
		s.runOperation(caller, coordinator.KindDelete, "record/0")
		isFirstScan := func(*network.Packet) bool { return s.versions.merged.GetPlacement(0).Floor == 0 }
		listings := s.measureFrames(hasKind(wire.Transfer.Kind), isFirstScan)
		marks := s.measureFrames(hasKind(wire.KindStore))
		s.reclaimTombstones()
		if listings.totalBytes == 0 || listings.totalBytes > pacedRecordCount {
			s.t.Errorf("the first scan sent %d bytes for one tombstone, expected 1 to %d",
				listings.totalBytes, pacedRecordCount)
		}
		if duration := marks.lastTime - marks.firstTime; duration < pacedDuration*3/4 {
			s.t.Errorf("marking %d values took %v, expected about %v", pacedRecordCount, duration, pacedDuration)
		}
	})
}
