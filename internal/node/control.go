package node

import (
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// controlCall is a decoded and authorized control request.
type controlCall[Request, Reply wire.Message] struct {
	request
	// snapshot is the state under which the node accepted the request.
	snapshot *replica.Snapshot
	message  Request
	// payload is valid only until the handler returns.
	payload []byte
}

func handleControl[Request, Reply wire.Message](
	r request, body []byte, method wire.Method[Request, Reply], handle func(controlCall[Request, Reply]) error,
) error {
	if err := r.requireRole(method.Role); err != nil {
		return err
	}
	message, payload, err := wire.ParseControl[Request](body)
	if err != nil {
		return err
	}
	current := r.node.Snapshot()
	switch {
	case !r.header.Target.Matches(current.Target): // The node has just adopted a successor.
		return wire.StatusWrongTarget.Refuse("node is in cluster " + current.Target.Cluster.String())
	case current.Metadata.Seal.HasSuccessor && method.Kind == wire.Probe.Kind: // The peer then seals itself too (R19).
		return wire.StatusRebuilt.Refuse("it is sealed, and the successor of its cluster serves")
	case current.State == wire.StateSealed && !slices.Contains(sealedKinds, method.Kind):
		return wire.StatusNotServing.Refuse("it is sealed")
	}
	return handle(controlCall[Request, Reply]{request: r, snapshot: current, message: message, payload: payload})
}

// respond sends the reply. It returns nil, the result of a handler that has replied.
func (c controlCall[Request, Reply]) respond(message Reply, payload []byte) error {
	c.reply(c.snapshot, wire.StatusOK, wire.EncodeControl(message, payload))
	return nil
}

func (r request) requireRole(role platform.Role) error {
	if r.conn.Role() < role {
		message := fmt.Sprintf("the certificate has role %v, the request needs role %v", r.conn.Role(), role)
		return wire.StatusForbidden.Refuse(message)
	}
	return nil
}

func (n *Node) handleGetStatus(call controlCall[wire.Empty, wire.NodeStatus]) error {
	status := n.buildStatus(call.snapshot)
	if call.conn.Role() == platform.RoleAdmin {
		status.Secret = call.snapshot.Metadata.Secret
	}
	return call.respond(status, nil)
}

func (n *Node) handleGetManifest(call controlCall[wire.Empty, wire.Empty]) error {
	return call.respond(wire.Empty{}, call.snapshot.Metadata.Manifest.Encoded)
}

func (n *Node) handleGetHotNames(call controlCall[wire.Empty, wire.HotNames]) error {
	now := n.config.Runtime.Now()
	reply := wire.HotNames{Names: n.hotNames.list(now)}
	if manifest := call.snapshot.Metadata.Manifest; manifest != nil && manifest.Hasher.UsesHashTags {
		reply.BusiestHashTags = n.hotNames.listHashTags(now)
		reply.LargestHashTags = n.replica.Store.Table().ListLargestHashTags(maxListedNames)
	}
	return call.respond(reply, nil)
}

func (n *Node) handleExchange(call controlCall[wire.Empty, wire.ExchangeReply]) error {
	digests, registers, err := wire.ParseExchange(call.payload)
	if err != nil {
		return err
	}
	if len(call.snapshot.Metadata.AdoptedRegisters) > 0 {
		return wire.StatusOverloaded.Refuse("it is storing the directory of a successor")
	}
	if call.snapshot.State == wire.StateSealed {
		registers = nil // The successor is based on the directory at the seal (R19).
	}
	for _, entry := range registers {
		if call.conn.Role() == platform.RoleClient && !call.snapshot.Directory.Supersedes(entry) &&
			!entry.IsSigned(call.snapshot.Metadata.Secret) && !entry.EnablesExpiry() {
			message := fmt.Sprintf("register %v from a client has no valid signature", entry.Key)
			return wire.StatusForbidden.Refuse(message)
		}
	}
	return n.replica.StartDirectoryMerge(registers, call.deferReply(func() error {
		reply := wire.ExchangeReply{StartID: n.startID, State: n.getState(call.snapshot)}
		return call.respond(reply, wire.EncodeExchange(n.replica.Directory(), digests, call.header.Target.Group))
	}))
}

func (n *Node) handleProbe(call controlCall[wire.ProbeRequest, wire.ProbeReply]) error {
	memberIndex := call.message.MemberIndex
	if memberIndex < 0 || memberIndex >= quorum.MemberCount {
		return fmt.Errorf("%w: probe from member index %d", wire.ErrMalformed, memberIndex)
	}
	if err := n.replica.Store.Err(); err != nil {
		return err
	}
	n.peers[memberIndex].recordContact()
	n.isReachable.Store(true)
	summary := n.summarizeReplica(call.snapshot)
	reply := wire.ProbeReply{
		ExchangeReply:   wire.ExchangeReply{StartID: n.startID, State: call.snapshot.State},
		IsTrusted:       call.snapshot.IsTrusted,
		Progress:        summary.progress,
		Failure:         n.describeFailure(),
		DirectoryDigest: call.snapshot.Directory.Digest(),
		TableDigest:     summary.tableDigest,
	}
	var agreed *replicaSummary
	if call.message.Progress == (wire.Progress{}) {
		reply.Observed, reply.Silence = n.replica.GetObservedProgress(), n.getPeerSilence()
		reply.HasMirror = n.countMirrorBytes() > 0
	} else {
		n.observePeer(memberIndex, call.message.Progress, call.message.TableDigest, call.message.Failure)
		// A heartbeat without a clock does not replace this node's own, whose reply has one.
		if now := n.config.Runtime.Now(); call.message.Clock != 0 {
			n.clocks.recordReading(memberIndex, call.message.Clock, now)
			n.peers[memberIndex].lastHeartbeatTime.Store(int64(now))
		}
		// The caller repeats its heartbeat if this reply is lost, or shows another state or directory.
		if call.message.TableDigest == summary.tableDigest {
			agreed = &summary
		}
	}
	n.peers[memberIndex].agreed.Store(agreed)
	return call.respond(reply, nil)
}
