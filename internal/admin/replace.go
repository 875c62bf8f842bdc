package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// diskPercentOfMemory is the least disk limit, relative to the size of a table, that holds its records. The records
// are about 75% of the table, and may fill 45% of the disk limit.
const diskPercentOfMemory = 100 * 75 / 45

// joinSpacing applies to the members of one host. Under the reference load, each join costs the cluster 140 ms of CPU
// time for handshakes, the transfer, the mirror and the directory (journal/spares.md).
var joinSpacing = spacing{interval: 75 * time.Millisecond, maxDelay: 3 * time.Second}

// ReplaceOptions are the parameters of Replace.
type ReplaceOptions struct {
	OldAddress, NewAddress string
	AllowColocation        bool
}

// Replace gives the member at OldAddress to the node at NewAddress, and returns when that serves (R20).
func (c *Client) Replace(ctx context.Context, options ReplaceOptions) (GroupMembers, error) {
	return repeatIfRetired(func() (GroupMembers, error) { return c.replaceMember(ctx, options) })
}

// repeatIfRetired calls replace again if its node has retired. The node may have found an incarnation that the stopped
// member had stored at a minority, which the first authorization did not cover.
func repeatIfRetired[Result GroupMembers | HostReplacement](replace func() (Result, error)) (Result, error) {
	result, err := replace()
	if errors.Is(err, errRetired) {
		return replace()
	}
	return result, err
}

func (c *Client) replaceMember(ctx context.Context, options ReplaceOptions) (GroupMembers, error) {
	s, err := c.probeCluster(ctx, c.getCallTimeout())
	if err != nil {
		return GroupMembers{}, err
	}
	node, err := c.fetchCandidate(ctx, options.NewAddress)
	if err != nil {
		return GroupMembers{}, err
	}
	member, err := s.findReplacedMember(options.OldAddress, node)
	if err != nil {
		return GroupMembers{}, err
	}
	replacement := MemberReplacement{
		Group: member.Group, OldAddress: options.OldAddress, NewAddress: node.Address, member: member, node: &node,
	}
	if err := c.executeReplacements(ctx, s, []MemberReplacement{replacement}, options.AllowColocation); err != nil {
		return GroupMembers{}, err
	}
	return GroupMembers{Group: member.Group, Members: s.connection.Directory().GetGroup(member.Group).Members}, nil
}

// findReplacedMember returns the stopped member at oldAddress, or else the one that node has taken over from there in
// an earlier run, or else the running one. A running member may have reused the address of a stopped one.
func (s *probeRound) findReplacedMember(oldAddress string, node wire.NodeStatus) (member wire.Target, _ error) {
	current, isStopped := s.connection.Directory(), false
	for _, candidate := range listMembers(current) {
		if candidate.Address == oldAddress && !isStopped {
			member, isStopped = candidate.Target, candidate.Target != s.byAddress[oldAddress].node.Target
		}
	}
	isReplacement := node.Cluster == current.Manifest.ClusterID && node.State != wire.StateRetired &&
		node.ReplacedAddress == oldAddress
	if isReplacement && !isStopped {
		return node.Target, nil
	}
	if member == (wire.Target{}) {
		return member, fmt.Errorf("%w: no member has the address %s; status lists the members",
			register.ErrNotFound, oldAddress)
	}
	if isInitialized(node) && node.Target != member {
		return member, newNotEmptyError(node)
	}
	if other, isMember := findMember(current, node.Address); isMember && other != member {
		return member, newAddressInUseError(node.Address, other.Group)
	}
	return member, nil
}

// executeReplacements validates the whole plan first, so that a mistake in the arguments changes nothing.
func (c *Client) executeReplacements(
	ctx context.Context, s *probeRound, plan []MemberReplacement, allowColocation bool,
) error {
	current := s.connection.Directory()
	joins := slices.DeleteFunc(slices.Clone(plan), func(r MemberReplacement) bool { return !r.needsJoin(current) })
	for _, join := range joins {
		if err := s.checkStopped(join); err != nil {
			return err
		}
	}
	requests := make([]wire.JoinRequest, len(joins))
	err := c.runConcurrently(len(joins), func(index int) (err error) {
		requests[index], err = c.prepareJoin(ctx, s.connection, joins[index])
		return err
	})
	if err == nil {
		err = c.announceCandidates(ctx, s, joins, allowColocation)
	}
	if err != nil {
		return err
	}
	err = c.sendJoins(ctx, s.connection.Directory(), joins, requests, joinSpacing)
	if err == nil {
		err = c.runConcurrently(len(plan), func(index int) error {
			return c.waitForReplacement(ctx, s.connection, plan[index])
		})
	}
	if err != nil {
		return err
	}
	return c.announceDirectory(ctx, s.connection)
}

// sendJoins sends each of requests, with the directory current, to the node of the join with the same index.
func (c *Client) sendJoins(
	ctx context.Context, current *directory.Directory, joins []MemberReplacement, requests []wire.JoinRequest,
	limits spacing,
) error {
	encoded := wire.EncodeDirectory(current)
	return c.runSpaced(len(joins), limits, func(index int) error {
		return c.sendJoin(ctx, joins[index].node.Address, requests[index], encoded)
	})
}

// getMemberAddress returns the address that current holds for the replaced member.
func (r MemberReplacement) getMemberAddress(current *directory.Directory) string {
	return current.GetGroup(r.Group).Members[r.member.MemberIndex].Address
}

// needsJoin does not depend on the state that a former member or a copy reports, which need not know of the present
// one.
func (r MemberReplacement) needsJoin(current *directory.Directory) bool {
	return r.node.State == wire.StateUninitialized || r.node.State == wire.StateRetired ||
		r.getMemberAddress(current) != r.node.Address
}

// checkStopped fails if the member still answers. The peers invite an uninitialized node at its address, so that counts
// as the member too.
func (s *probeRound) checkStopped(r MemberReplacement) error {
	old := s.byAddress[r.getMemberAddress(s.connection.Directory())]
	if old == nil { // Only the members of live groups are probed.
		return newUnknownGroupError(r.member.Group)
	}
	isMember := old.err == nil && (old.node.Target == r.member || !isInitialized(old.node))
	if isMember && old.node.StartID != r.node.StartID {
		return newStillAnswersError(old)
	}
	return nil
}

func newStillAnswersError(old *probe) error {
	return fmt.Errorf("%s still answers and is %s; stop it first", old.address, old.node.State)
}

// prepareJoin returns the request that lets the node supersede the present incarnation of the member, and no later one.
// It needs a serving quorum, without which the node could not recover.
func (c *Client) prepareJoin(
	ctx context.Context, connection *cluster.Client, r MemberReplacement,
) (request wire.JoinRequest, _ error) {
	peers, err := c.fetchQuorumStatus(ctx, connection, r.Group)
	if err != nil {
		return request, fmt.Errorf(
			"replace needs 3 serving members; if a majority of the disks is lost, use group recover: %w", err)
	}
	err = c.syncGroup(ctx, connection, r.Group)
	if err == nil && isInitialized(*r.node) {
		err = c.syncNode(ctx, connection, *r.node)
	}
	if err != nil {
		return request, err
	}
	current := connection.Directory()
	if err := checkExpirySupport(current, []wire.NodeStatus{*r.node}); err != nil {
		return request, err
	}
	if address := r.getMemberAddress(current); address != r.OldAddress && address != r.node.Address {
		return request, r.newAlreadyReplacedError(address)
	}
	return r.newJoinRequest(current, peers[0]), checkCapacity(*r.node, peers)
}

// newJoinRequest covers the incarnation that current holds for the member. peer is a member of the same group.
func (r MemberReplacement) newJoinRequest(current *directory.Directory, peer wire.NodeStatus) wire.JoinRequest {
	return wire.JoinRequest{
		Group: peer.GroupManifest, MemberIndex: r.member.MemberIndex, Secret: peer.Secret,
		Replace: true, ReplacedIncarnation: current.GetGroup(r.Group).View[r.member.MemberIndex],
	}
}

func (r MemberReplacement) newAlreadyReplacedError(address string) error {
	return fmt.Errorf("%s has already been replaced by %s", r.OldAddress, address)
}

// waitForReplacement returns nil once the node has served, and a quorum has its address.
func (c *Client) waitForReplacement(ctx context.Context, connection *cluster.Client, r MemberReplacement) error {
	err := c.waitForRecovery(ctx, r.node.Address)
	if err == nil {
		err = c.syncGroup(ctx, connection, r.Group)
	}
	if address := r.getMemberAddress(connection.Directory()); err == nil && address != r.node.Address {
		return r.newAlreadyReplacedError(address)
	}
	return err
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
		if peer.MaxMemoryBytes > 0 {
			memoryBytes = min(memoryBytes, peer.MaxMemoryBytes)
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
