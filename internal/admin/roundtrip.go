package admin

import (
	"context"
	"slices"
	"time"
)

const (
	// roundTripSampleCount requests are timed, and the fastest counts, so that a delay in this process blames no node.
	roundTripSampleCount = 5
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
			suspects[index].roundTrip = c.measureRoundTrip(suspects[index].address)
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
func (c *Client) measureRoundTrip(address string) time.Duration {
	runtime, endpoint := c.config.Runtime, c.getEndpoint(address)
	shortest, deadline := endpoint.Timeout, runtime.Now()+endpoint.Timeout
	for sampleCount := 0; sampleCount < roundTripSampleCount && runtime.Now() < deadline; sampleCount++ {
		startTime := runtime.Now()
		if runProbe(address, endpoint).err == nil {
			shortest = min(shortest, runtime.Now()-startTime)
		}
	}
	return shortest
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
