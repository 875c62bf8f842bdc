package coordinator

import (
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// A member serves four chunks at a time, so a chunk for each probe would starve the pages.
func TestF175ScanProbesShareTheirRequests(t *testing.T) {
	const probeCount, maxFrameCount = 1000, maxInFlightBatches * quorum.MemberCount
	runScript(t, Config{}, func(t *testing.T, n *scriptedNetwork) {
		var probes sync.WaitGroup
		failures := make([]error, probeCount)
		for index := range failures {
			probes.Go(func() { _, failures[index] = n.coordinator.ScanPage(t.Context(), ScanRequest{IsProbe: true}) })
		}
		frameCount := 0
		for range 20 {
			frames := n.takeFrames(wire.KindQuery, quorum.AllMembers)
			frameCount += len(frames)
			n.answerFrames(frames, nil)
			time.Sleep(time.Millisecond)
		}
		probes.Wait()
		for _, err := range failures {
			if err != nil {
				t.Fatalf("a probe returned %v, expected that queries answer it", err)
			}
		}
		if frameCount == 0 || frameCount > 2*maxFrameCount {
			t.Errorf("%d probes took %d queries, expected 1 to %d", probeCount, frameCount, 2*maxFrameCount)
		}
	})
}
