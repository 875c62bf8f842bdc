package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/recovery"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// maxPendingForwards is twice the three concurrent requests that each of four recovering peers can have for a member.
const maxPendingForwards = 24

// forwardedKinds are the requests of a recovery. None of them needs a higher role than wire.Forward.
var forwardedKinds = []wire.Kind{
	wire.GetStatus.Kind, wire.ExchangeDirectory.Kind, wire.Probe.Kind, wire.Transfer.Kind, wire.Announce.Kind,
}

// handleForward passes a request of a recovering peer to a member that the peer cannot reach (R17, R20).
func (n *Node) handleForward(call controlCall[wire.ForwardRequest, wire.ForwardReply]) error {
	if err := n.validateForward(call); err != nil {
		return err
	}
	if n.pendingForwardCount.Add(1) > maxPendingForwards {
		n.pendingForwardCount.Add(-1)
		return wire.StatusOverloaded.Refuse(fmt.Sprintf("%d forwarded requests are pending", maxPendingForwards))
	}
	request, body := call.message, slices.Clone(call.payload)
	n.config.Runtime.Go(func() {
		defer n.pendingForwardCount.Add(-1)
		endpoint := rpc.Endpoint{Peer: n.pool.GetPeer(request.Address), Target: request.Target}
		endpoint.OmittedFlags = ^call.header.Flags
		if request.Kind == wire.GetStatus.Kind {
			endpoint.Timeout = recovery.DuplicateTimeout
		}
		reply, replyBody, err := rpc.CallEncoded(endpoint, request.Kind, body)
		switch {
		case errors.Is(err, rpc.ErrTimeout) && endpoint.Peer.IsAcknowledged():
			err = wire.StatusOverloaded.Refuse("the member has accepted the forwarded request, and is paused or busy")
		case err != nil: // The status of the member's refusal would describe this node to the caller.
			err = wire.StatusRefused.Refuse("forwarded request failed: " + err.Error())
		}
		call.deferReply(func() error { return call.respond(reply, replyBody) })(err)
	})
	return nil
}

// validateForward limits the destinations to the known addresses of the group's members.
func (n *Node) validateForward(call controlCall[wire.ForwardRequest, wire.ForwardReply]) error {
	request, own := call.message, call.snapshot.Target
	memberIndex := request.Target.MemberIndex
	switch {
	case !slices.Contains(forwardedKinds, request.Kind):
		return fmt.Errorf("request kind %d cannot be forwarded", request.Kind)
	case request.Target.Cluster != own.Cluster || request.Target.Group != own.Group ||
		memberIndex < 0 || memberIndex >= quorum.MemberCount:
		return fmt.Errorf("forwarded request is for %+v, expected a member of group %v", request.Target, own.Group)
	case request.Address != call.snapshot.Group.Members[memberIndex].Address &&
		request.Address != n.getGroupAnnouncements().Members[memberIndex].Address:
		return fmt.Errorf("forwarded request is for %q, which is no known address of member %d",
			request.Address, memberIndex)
	}
	return nil
}
