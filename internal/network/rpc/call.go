package rpc

import (
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// DefaultTimeout bounds one control call.
const DefaultTimeout = 2 * time.Second

// Endpoint is the destination of a control call.
type Endpoint struct {
	Peer   *Peer
	Target wire.Target
	// ForwardAddress, if set, is the address of Target, and Peer is another member that forwards each call to it.
	ForwardAddress string
	// OmittedFlags are left out of each request, because it is forwarded for a sender that has not set them.
	OmittedFlags wire.Flags
	// Timeout bounds each call. Zero means DefaultTimeout. For wire.Transfer and wire.Move, which need a Peer without a
	// Listener, it bounds the time without progress.
	Timeout time.Duration
	// OnProgress, if set, is called when one of those two calls restarts its timeout.
	OnProgress func()
	// IsCanceled, if set, reports that a transfer which still waits for earlier ones is no longer needed.
	IsCanceled func() bool
}

// Reply is the successful result of a control call.
type Reply[M wire.Message] struct {
	Message M
	Payload []byte
	Stamp   quorum.Stamp
	// Clock is the node's time in Unix microseconds.
	Clock uint64
}

// Call sends one request and waits for its reply. A refusal is returned as an error that matches its wire.Status.
func Call[Request, Response wire.Message](
	endpoint Endpoint, method wire.Method[Request, Response], request Request, payload []byte,
) (reply Reply[Response], err error) {
	header, body, err := CallEncoded(endpoint, method.Kind, wire.EncodeControl(request, payload))
	if err != nil {
		return reply, err
	}
	reply.Stamp, reply.Clock = header.Stamp, header.Clock
	reply.Message, reply.Payload, err = wire.ParseControl[Response](body)
	return reply, err
}

// DirectoryStore is the local side of SyncDirectory.
type DirectoryStore interface {
	Directory() *directory.Directory
	// MergeRemoteDirectory merges the registers of a node of cluster. It fails if the store has adopted a successor.
	MergeRemoteDirectory(cluster directory.ClusterID, registers []directory.Register) error
}

// CheckCluster fails unless current is a directory of cluster. Registers never pass between two clusters (R19).
func CheckCluster(current *directory.Directory, cluster directory.ClusterID) error {
	if own := current.Manifest.ClusterID; own != cluster {
		return fmt.Errorf("%w: the directory is of cluster %v, not %v", wire.StatusWrongTarget, own, cluster)
	}
	return nil
}

// SyncDirectory merges the directories of local and of a node in both directions. On success the node durably holds
// everything that local held at the start, and local everything that the node held after that merge. Incarnations that
// differ only by a restart are exchanged for endpoint.Target.Group alone.
func SyncDirectory(endpoint Endpoint, local DirectoryStore) (reply Reply[wire.ExchangeReply], err error) {
	// The first round assumes equal digests. If they differ, the next sends what the node lacked, which is
	// sufficient unless the node has restarted in between.
	remote := local.Directory().Digests()
	for {
		previousStartID := reply.Message.StartID
		current := local.Directory()
		if err := CheckCluster(current, endpoint.Target.Cluster); err != nil {
			return reply, err
		}
		payload := wire.EncodeExchange(current, remote, endpoint.Target.Group)
		if reply, err = Call(endpoint, wire.ExchangeDirectory, wire.Empty{}, payload); err != nil {
			return reply, err
		}
		var registers []directory.Register
		if remote, registers, err = wire.ParseExchange(reply.Payload); err != nil {
			return reply, err
		}
		err = local.MergeRemoteDirectory(endpoint.Target.Cluster, registers)
		if err != nil || reply.Message.StartID == previousStartID || local.Directory().Digests() == remote {
			return reply, err
		}
	}
}

// GetMemberEndpoint returns the endpoint of a member at the address that current holds for it.
func (p *Pool) GetMemberEndpoint(current *directory.Directory, group directory.GroupID, memberIndex int) Endpoint {
	return Endpoint{
		Peer:   p.GetPeer(current.GetGroup(group).Members[memberIndex].Address),
		Target: wire.Target{Cluster: current.Manifest.ClusterID, Group: group, MemberIndex: memberIndex},
	}
}
