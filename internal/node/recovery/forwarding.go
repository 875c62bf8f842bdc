package recovery

import (
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// forwardTimeout leaves the forwarder the time of a call of its own. It sends no part of a reply before it has all.
const forwardTimeout = 2 * rpc.DefaultTimeout

// selectRoute chooses the route of the next request after one has failed. Direct requests alternate with forwarded
// ones while the round has no quorum and another member reports contact with the peer (R17). The caller holds the
// mutex.
func (s *source) selectRoute() {
	r := s.round
	if s.isForwarded || r.trustedQuorumTime != 0 {
		s.isForwarded = false
		return
	}
	for range quorum.MemberCount {
		s.forwarderIndex = (s.forwarderIndex + 1) % quorum.MemberCount
		silence := r.contacts[s.forwarderIndex].lastProbe.Silence[s.index]
		if s.forwarderIndex != s.index && silence.HasContact && silence.Duration < rpc.DefaultTimeout {
			s.isForwarded = true
			return
		}
	}
}

// getRoutedEndpoint returns the endpoint of the peer on the route that selectRoute has chosen.
func (s *source) getRoutedEndpoint() rpc.Endpoint {
	r, endpoint := s.round, s.getEndpoint()
	r.mutex.Lock()
	isForwarded, forwarderIndex := s.isForwarded, s.forwarderIndex
	r.mutex.Unlock()
	if isForwarded {
		endpoint.Peer = r.Pool.GetPeer(r.GetAddress(forwarderIndex))
		endpoint.ForwardAddress, endpoint.Timeout = r.GetAddress(s.index), forwardTimeout
	}
	return endpoint
}
