package rpc

import (
	"errors"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// CallEncoded is Call for an encoded body, such as the one that a wire.Forward request encloses.
func CallEncoded(endpoint Endpoint, kind wire.Kind, body []byte) (wire.ForwardReply, []byte, error) {
	if endpoint.Timeout == 0 {
		endpoint.Timeout = DefaultTimeout
	}
	if endpoint.ForwardAddress != "" {
		request := wire.ForwardRequest{Kind: kind, Target: endpoint.Target, Address: endpoint.ForwardAddress}
		endpoint.Target, endpoint.ForwardAddress = wire.Target{Cluster: endpoint.Target.Cluster}, ""
		reply, err := Call(endpoint, wire.Forward, request, body)
		return reply.Message, reply.Payload, err
	}
	flags := wire.FlagKnowsExpiry &^ endpoint.OmittedFlags
	request := wire.RequestHeader{Kind: kind, Flags: flags, Target: endpoint.Target}
	header, body, err := endpoint.Peer.roundTrip(endpoint, request, body)
	if errors.Is(err, wire.StatusRebuilt) && endpoint.Peer.onRebuilt != nil {
		endpoint.Peer.onRebuilt()
	}
	return wire.ForwardReply{Stamp: header.Stamp, Clock: header.Clock}, body, err
}

// IsAcknowledged reports whether the connection is open, and the other host has received every request. After a
// timeout, it shows that a process listens there, and is paused or busy.
func (p *Peer) IsAcknowledged() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	conn, isSupported := p.conn.(platform.AcknowledgedConn)
	return isSupported && conn.IsAcknowledged()
}
