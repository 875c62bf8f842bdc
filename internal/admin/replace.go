package admin

import (
	"context"
	"fmt"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// diskPercentOfMemory is the least disk limit, relative to the size of a table, that holds its records. The records
// are about 75% of the table, and may fill 45% of the disk limit.
const diskPercentOfMemory = 100 * 75 / 45

// ReplaceOptions are the parameters of Replace.
type ReplaceOptions struct {
	OldAddress, NewAddress string
	AllowColocation        bool
}

// Replace gives the member at OldAddress to the node at NewAddress, and returns when that serves (R20).
func (c *Client) Replace(ctx context.Context, options ReplaceOptions) (GroupMembers, error) {
	s, err := c.probeCluster(ctx, c.getCallTimeout())
	if err != nil {
		return GroupMembers{}, err
	}
	node, err := c.fetchCandidate(ctx, options.NewAddress)
	if err != nil {
		return GroupMembers{}, err
	}
	member, err := findReplacedMember(s.connection.Directory(), options.OldAddress, node)
	if err != nil {
		return GroupMembers{}, err
	}
	if node.State == wire.StateUninitialized || node.State == wire.StateRetired {
		if err := s.checkStopped(options.OldAddress, member, node); err != nil {
			return GroupMembers{}, err
		}
		if err := c.joinReplacement(ctx, s.connection, member, node, options); err != nil {
			return GroupMembers{}, err
		}
	}
	if err := c.waitUntilServing(ctx, node); err != nil {
		return GroupMembers{}, err
	}
	return c.announceMembers(ctx, s.connection, member.Group)
}

// checkStopped fails if member still answers at address. The peers invite an uninitialized node at that address, so it
// counts as the member too.
func (s *probeRound) checkStopped(address string, member wire.Target, replacement wire.NodeStatus) error {
	old := s.byAddress[address]
	isMember := old.err == nil && (old.node.Target == member || !isInitialized(old.node))
	if isMember && old.node.NodeID != replacement.NodeID {
		return fmt.Errorf("%s still answers and is %s; stop it first", address, old.node.State)
	}
	return nil
}

// findReplacedMember returns the member at oldAddress, or the one that node has taken over in an earlier run.
func findReplacedMember(current *directory.Directory, oldAddress string, node wire.NodeStatus) (wire.Target, error) {
	member, isFound := findMember(current, oldAddress)
	if !isFound {
		isReplacement := node.Cluster == current.Manifest.ClusterID && node.State != wire.StateRetired &&
			node.ReplacedAddress == oldAddress
		if !isReplacement {
			return member, fmt.Errorf("%w: no member has the address %s; status lists the members",
				register.ErrNotFound, oldAddress)
		}
		return node.Target, nil
	}
	if isInitialized(node) && node.Target != member {
		return member, newNotEmptyError(node)
	}
	if other, isMember := findMember(current, node.Address); isMember && other != member {
		return member, newAddressInUseError(node.Address, other.Group)
	}
	return member, nil
}

// joinReplacement makes node supersede member. It needs a serving quorum: without one the node could not recover, and
// would supersede the member whenever the group returned.
func (c *Client) joinReplacement(
	ctx context.Context, connection *cluster.Client, member wire.Target, node wire.NodeStatus, options ReplaceOptions,
) error {
	peers, err := c.fetchQuorumStatus(ctx, connection, member.Group)
	if err != nil {
		return fmt.Errorf("replace needs 3 serving members; if a majority of the disks is lost, use group recover: %w",
			err)
	}
	current := connection.Directory()
	members := current.GetGroup(member.Group).Members
	if address := members[member.MemberIndex].Address; address != options.OldAddress && address != node.Address {
		return fmt.Errorf("%s has already been replaced by %s", options.OldAddress, address)
	}
	members[member.MemberIndex] = node.Member
	if err := checkColocation(members); err != nil && !options.AllowColocation {
		return err
	}
	if err := checkCapacity(node, peers); err != nil {
		return err
	}
	request := wire.JoinRequest{
		Group: peers[0].GroupManifest, MemberIndex: member.MemberIndex, Secret: peers[0].Secret, Replace: true,
	}
	return c.sendJoin(ctx, node.Address, request, wire.EncodeDirectory(current))
}

// checkCapacity refuses a node whose limits are too low for the records of peers. A group may exceed its limits, so
// limits as high as those of one of peers are always enough.
func checkCapacity(node wire.NodeStatus, peers []wire.NodeStatus) error {
	var memoryBytes int64
	for _, peer := range peers {
		memoryBytes = max(memoryBytes, peer.MemoryBytes) // The smaller tables may lack recent stores.
	}
	diskBytes := memoryBytes * diskPercentOfMemory / 100
	for _, peer := range peers {
		memoryBytes = min(memoryBytes, peer.MemoryBytes+peer.FreeMemoryBytes)
		if peer.FreeMemoryBytes == 0 {
			memoryBytes = 0 // The status does not show by how much the peer exceeds its limit.
		}
		diskBytes = min(diskBytes, peer.DiskBytes+peer.FreeDiskBytes)
	}
	if limitBytes := node.MemoryBytes + node.FreeMemoryBytes; limitBytes < memoryBytes {
		return fmt.Errorf("%w: the group's records need %d bytes of memory, but %s has %d; "+
			"raise its --max-memory-bytes",
			register.ErrNoSpace, memoryBytes, node.Address, limitBytes)
	}
	if limitBytes := node.DiskBytes + node.FreeDiskBytes; limitBytes < diskBytes {
		return fmt.Errorf(
			"%w: the group's records need %d bytes of disk, but %s has %d; enlarge its volume or --max-disk-bytes",
			register.ErrNoSpace, diskBytes, node.Address, limitBytes)
	}
	return nil
}
