package admin

import (
	"context"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

const (
	// A node gets roundTripSampleCount requests over 200 ms, whether or not it has answered the earlier ones. They meet
	// every phase of a periodic stall, such as the throttling of a CPU quota, whose period is 100 ms.
	roundTripSampleCount    = 12
	roundTripSampleInterval = 18 * time.Millisecond
	// The slowest ignoredSampleCount samples do not count, so that a delay in this process blames no node.
	ignoredSampleCount = 3
	// A node is slow if its round trip exceeds the fastest node's by slowRoundTripMargin, which is half of the latency
	// target of 20 ms. A relative limit also holds for an operator who is far from the cluster.
	slowRoundTripMargin = 10 * time.Millisecond
)

// measureRoundTrips times the nodes that have answered s, on the connections that it has opened. It measures the slow
// ones a second time, when the other requests no longer compete with theirs.
func (c *Client) measureRoundTrips(ctx context.Context, s *probeRound) error {
	suspects := slices.DeleteFunc(slices.Clone(s.probes), func(answer *probe) bool { return answer.err != nil })
	fastest := c.getCallTimeout()
	for range 2 {
		err := c.runConcurrently(len(suspects), func(index int) error {
			// Replies that arrive together would delay each other in this process.
			initialDelay := roundTripSampleInterval * time.Duration(index%maxConcurrentTasks) / maxConcurrentTasks
			suspects[index].roundTrip = c.measureRoundTrip(suspects[index].address, initialDelay)
			return ctx.Err()
		})
		if err != nil {
			return err
		}
		for _, answer := range suspects {
			fastest = min(fastest, answer.roundTrip)
		}
		suspects = slices.DeleteFunc(suspects, func(answer *probe) bool {
			return answer.roundTrip < fastest+slowRoundTripMargin
		})
	}
	for _, answer := range suspects {
		answer.isSlow = true
	}
	return nil
}

// measureRoundTrip returns the timeout of a call if the node no longer answers.
func (c *Client) measureRoundTrip(address string, initialDelay time.Duration) time.Duration {
	runtime, endpoint := c.config.Runtime, c.getEndpoint(address)
	samples := slices.Repeat([]time.Duration{endpoint.Timeout}, roundTripSampleCount)
	_ = c.runConcurrently(len(samples), func(index int) error { // No task returns an error.
		platform.Sleep(runtime, initialDelay+time.Duration(index)*roundTripSampleInterval)
		startTime := runtime.Now()
		if runProbe(address, endpoint).err == nil {
			samples[index] = runtime.Now() - startTime
		}
		return nil
	})
	slices.Sort(samples)
	return samples[len(samples)-1-ignoredSampleCount]
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
