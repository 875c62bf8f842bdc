package node

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// discoveryState lets the members of a group find each other when the addresses in their directories no longer answer.
// A recovering member announces its address to its peers and its seeds. These keep the latest announcement of each
// member in memory, and return those of the caller's group.
type discoveryState struct {
	// seeds has one element for each of Config.Seeds.
	seeds  []seedState
	shared sharedSeeds
	// isCallingRecorded is set during an announcement to the recorded address of a member that has announced another.
	isCallingRecorded [quorum.MemberCount]atomic.Bool
	// startDigest is the digest of the directory that the node read from its disk, or 0. A restart at the same address
	// does not change the digest.
	startDigest uint64

	mutex         sync.Mutex
	announcements map[directory.GroupID][quorum.MemberCount]wire.Announcement
	// candidates lets concurrent replacements in the node's group see each other.
	candidates     [quorum.MemberCount]wire.Candidate
	candidateTimes [quorum.MemberCount]time.Duration
}

type seedState struct{ isCalling, hasFailed atomic.Bool }

// mergeAnnouncements records received, and returns the latest known address of each member of its group.
func (n *Node) mergeAnnouncements(received wire.Announcements) wire.Announcements {
	current, state := n.Snapshot(), &n.discovery
	recorded := current.Directory.GetGroup(received.Group)
	if received.Group == current.Target.Group && !current.NeedsCommand {
		own := &received.Members[current.Target.MemberIndex]
		*own = wire.Announcement{
			Address: n.config.Address, Incarnation: current.Metadata.Incarnation,
			// An earlier process may have announced another address while its clock was ahead.
			WallClock: max(n.config.Runtime.WallClock(), own.WallClock+1),
		}
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	latest := state.announcements[received.Group]
	for index := range latest {
		fromDirectory := wire.Announcement{Address: recorded.Members[index].Address, Incarnation: recorded.View[index]}
		for _, candidate := range [...]wire.Announcement{fromDirectory, received.Members[index]} {
			if candidate.Supersedes(latest[index]) {
				latest[index] = candidate
			}
		}
	}
	// A cluster has fewer groups than shards. Recovering members repeat their announcements, so none is lost for long.
	if state.announcements == nil || len(state.announcements) > directory.MaxShardCount {
		state.announcements = make(map[directory.GroupID][quorum.MemberCount]wire.Announcement)
	}
	state.announcements[received.Group] = latest
	return wire.Announcements{Group: received.Group, Members: latest}
}

// getGroupAnnouncements returns the latest known address of each member of the node's own group.
func (n *Node) getGroupAnnouncements() wire.Announcements {
	return n.mergeAnnouncements(wire.Announcements{Group: n.Snapshot().Target.Group})
}

func (n *Node) handleAnnounce(call controlCall[wire.Announcements, wire.Announcements]) error {
	for index, member := range call.message.Members {
		if len(member.Address) > directory.MaxMemberBytes {
			return fmt.Errorf("%w: announced address %d has %d bytes, the limit is %d",
				wire.ErrMalformed, index, len(member.Address), directory.MaxMemberBytes)
		}
	}
	reply := n.mergeAnnouncements(call.message)
	reply.Seeds = n.exchangeSeeds(call.message.Seeds)
	if call.message.Candidates != reply.Candidates && call.message.Group == call.snapshot.Target.Group {
		reply.Candidates = n.discovery.mergeCandidates(call.message.Candidates, n.config.Runtime.Now())
	}
	if call.message.Reserved == reply.Reserved || call.message.Group != call.snapshot.Target.Group {
		return call.respond(reply, nil)
	}
	return n.replica.ReserveIncarnations(call.message.Reserved, call.deferReply(func() error {
		reply.Reserved = n.replica.GetReservedIncarnations()
		return call.respond(reply, nil)
	}))
}

// mergeCandidates records received, and returns the latest candidate for each member.
func (s *discoveryState) mergeCandidates(
	received [quorum.MemberCount]wire.Candidate, now time.Duration,
) [quorum.MemberCount]wire.Candidate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, candidate := range received {
		if candidate.Address != "" && !candidate.IsWithdrawn {
			s.candidates[index], s.candidateTimes[index] = candidate, now
		} else if candidate.Member == s.candidates[index].Member {
			s.candidates[index] = wire.Candidate{}
		}
	}
	return s.candidates
}

// listCommandClaims returns the recent candidates that can still supersede a member of view. Spares yield to them.
func (s *discoveryState) listCommandClaims(view quorum.View, now time.Duration) (claims []wire.Claim) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, candidate := range s.candidates {
		if candidate.Address != "" && !candidate.ReplacedIncarnation.Less(view[index]) &&
			now-s.candidateTimes[index] < commandClaimLifetime {
			claims = append(claims, wire.Claim{Address: candidate.Address, Priority: math.MaxUint32})
		}
	}
	return claims
}

// startAnnouncements exchanges announcements with the peers in the background. It includes the seeds only if the node's
// address has changed or a peer does not answer, because each call of a seed costs a TLS handshake.
func (n *Node) startAnnouncements() {
	current := n.Snapshot()
	own := current.Target
	needsSeeds := current.Group.Members[own.MemberIndex].Address != n.config.Address
	for memberIndex, member := range n.getGroupAnnouncements().Members {
		peer := &n.peers[memberIndex]
		needsSeeds = needsSeeds || member.Address == "" || peer.hasAnnouncementFailed.Load()
		if memberIndex != own.MemberIndex && member.Address != "" {
			endpoint := rpc.Endpoint{Peer: n.pool.GetPeer(member.Address), Target: wire.Target{Cluster: own.Cluster}}
			n.startTask(&peer.isAnnouncing, "announce", func() error {
				err := n.sendAnnouncements(endpoint)
				peer.hasAnnouncementFailed.Store(err != nil)
				return err
			})
		}
		// A clone may have made the announcement before it found its original, whose reply then outranks it.
		recorded := current.Group.Members[memberIndex].Address
		if memberIndex != own.MemberIndex && recorded != "" && recorded != member.Address {
			n.startTask(&n.discovery.isCallingRecorded[memberIndex], "announce", func() error {
				return n.callOnce(recorded, rpc.DefaultTimeout, n.sendAnnouncements)
			})
		}
	}
	if needsSeeds {
		n.startSeedCalls("announce", n.sendAnnouncements)
		n.startSharedSeedAnnouncements()
	}
}

func (n *Node) sendAnnouncements(endpoint rpc.Endpoint) error {
	request := n.getGroupAnnouncements()
	request.Seeds = n.exchangeSeeds(nil)
	reply, err := rpc.Call(endpoint, wire.Announce, request, nil)
	if err == nil {
		n.mergeAnnouncements(reply.Message)
		n.exchangeSeeds(reply.Message.Seeds)
	}
	return err
}

// startSeedCalls runs call in the background for each seed, until it has included responsiveSeedCount seeds whose
// previous call neither failed nor is still running.
func (n *Node) startSeedCalls(taskName string, call func(rpc.Endpoint) error) {
	for index, responsiveCount := 0, 0; index < len(n.config.Seeds) && responsiveCount < responsiveSeedCount; index++ {
		if n.startSeedCall(&n.discovery.seeds[index], n.config.Seeds[index], taskName, call) {
			responsiveCount++
		}
	}
}

// startSeedCall runs call in the background, and reports whether the previous call has succeeded.
func (n *Node) startSeedCall(seed *seedState, address, taskName string, call func(rpc.Endpoint) error) bool {
	isResponsive := !seed.isCalling.Load() && !seed.hasFailed.Load()
	n.startTask(&seed.isCalling, taskName, func() error {
		err := n.callOnce(address, seedTimeout, call)
		seed.hasFailed.Store(err != nil)
		return err
	})
	return isResponsive
}

// callOnce runs call on a connection to the node at address, which may be of any group, and closes that connection.
func (n *Node) callOnce(address string, timeout time.Duration, call func(rpc.Endpoint) error) error {
	peer := n.pool.NewPeer(address)
	defer peer.Close()
	return call(rpc.Endpoint{Peer: peer, Target: wire.Target{Cluster: n.Snapshot().Target.Cluster}, Timeout: timeout})
}

func (n *Node) syncDirectory(endpoint rpc.Endpoint) error {
	_, err := rpc.SyncDirectory(endpoint, n.replica)
	return err
}

// gossipDirectory syncs the directory with a random member of another group, or with the seeds if that one fails.
func (n *Node) gossipDirectory() error {
	current := n.Snapshot()
	address, exists := current.Directory.SelectAddress(n.config.Runtime.Random(), current.Target.Group)
	if !exists {
		return nil
	}
	err := n.callOnce(address, rpc.DefaultTimeout, n.syncDirectory)
	if err != nil {
		n.startSeedCalls("gossip", n.syncDirectory)
	}
	return err
}
