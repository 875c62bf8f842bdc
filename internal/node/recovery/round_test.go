package recovery

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestChunksAreSpacedOnlyWhilePeersAreLoaded(t *testing.T) {
	const shortDelay = 100 * time.Microsecond
	for _, testCase := range []struct {
		chunk    wire.TransferReply
		expected time.Duration
	}{
		{wire.TransferReply{}, 0},
		{wire.TransferReply{StoreDelay: shortDelay}, pacing.ComputeBackgroundPause(shortDelay)},
		{wire.TransferReply{StoreDelay: time.Second}, maxChunkInterval},
		{wire.TransferReply{StoreRate: busyStoreRate / 4}, maxChunkInterval / 4},
		{wire.TransferReply{StoreRate: busyStoreRate / 4, StoreDelay: time.Second}, maxChunkInterval},
		{wire.TransferReply{StoreRate: 2 * busyStoreRate}, maxChunkInterval},
		{wire.TransferReply{StoreRate: busyStoreRate}, maxChunkInterval},
	} {
		r := newTestRound("USSSS")
		for index := range 3 {
			expected := time.Duration(index) * testCase.expected
			if actual := r.scheduleChunk(startTime, testCase.chunk); actual != expected {
				t.Errorf("pause before chunk %d of %+v = %v, expected %v", index, testCase.chunk, actual, expected)
			}
		}
	}
}
