package faults

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

const (
	mirrorPollInterval = 100 * time.Millisecond
	// minMirrorAnswerCount exceeds the empty probes that a relay also answers: about one per coordinator and member
	// whose route has failed, or 6 * 25.
	minMirrorAnswerCount = 200
)

// mirrorMeter sums quoreg_relay_answers_total over relays that may be paused, restarted or of the previous release.
type mirrorMeter struct {
	// answerCount omits the answers between the last poll of a relay and its exit.
	answerCount atomic.Int64
}

func startMirrorMeter(relays *testCluster) *mirrorMeter {
	m := new(mirrorMeter)
	var pollers sync.WaitGroup
	for _, relay := range relays.Nodes {
		pollers.Go(func() { m.pollRelay(relays.t.Context(), relay) })
	}
	relays.t.Cleanup(pollers.Wait)
	return m
}

func (m *mirrorMeter) pollRelay(ctx context.Context, relay *localcluster.Server) {
	for previousCount := int64(0); ctx.Err() == nil; time.Sleep(mirrorPollInterval) {
		text, _ := relay.FetchHTTP(ctx, "/metrics") // After an error, text has no series.
		_, remainder, _ := strings.Cut(text, "\nquoreg_relay_answers_total ")
		number, _, _ := strings.Cut(remainder, "\n")
		value, err := strconv.ParseFloat(number, 64)
		if err != nil {
			continue
		}
		count := int64(value)
		if count < previousCount { // The relay has restarted.
			previousCount = 0
		}
		m.answerCount.Add(count - previousCount)
		previousCount = count
	}
}
