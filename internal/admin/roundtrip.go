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

// measureRoundTrips times the nodes that have answered s, on the connections that it has opened.
func (c *Client) measureRoundTrips(ctx context.Context, s *survey) error {
	answered := slices.DeleteFunc(slices.Clone(s.probes), func(answer *probe) bool { return answer.err != nil })
	roundTrips := make([]time.Duration, len(answered))
	err := c.runConcurrently(len(answered), func(index int) error {
		roundTrips[index] = c.measureRoundTrip(answered[index].address)
		return ctx.Err()
	})
	limit := slices.Min(roundTrips) + slowRoundTripMargin
	for index, answer := range answered {
		answer.roundTrip, answer.isSlow = roundTrips[index], roundTrips[index] >= limit
	}
	return err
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
