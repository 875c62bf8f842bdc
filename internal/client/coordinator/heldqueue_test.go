package coordinator

import (
	"testing"
	"time"
)

func TestHeldCallsOfBoundedCallerStayInOrderWhileTheLoadGrows(t *testing.T) {
	const arrivalsPerSample = 100
	bounded, unbounded := heldQueue{isBounded: true}, heldQueue{}
	for _, held := range []*heldQueue{&bounded, &unbounded} {
		for sampleCount := 1; sampleCount <= 3; sampleCount++ {
			held.arrivedCount = arrivalsPerSample
			held.sampleGrowth(time.Duration(sampleCount)*growthSampleDuration, sampleCount*arrivalsPerSample, false)
		}
	}
	if !unbounded.isNewestFirst() {
		t.Error("an unbounded backlog is served oldest first, expected newest first")
	}
	if bounded.isNewestFirst() {
		t.Error("the oldest call of a bounded backlog starts last, expected it to precede later ones")
	}
}
