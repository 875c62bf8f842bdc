package node

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// This file is the part of an automatic replacement that runs on a member (docs/internals/spares.md). The member only
// tells each spare about silent peers and about other spares. It decides nothing, and keeps nothing durably.

// spareTable holds the latest announcement of each spare.
type spareTable struct {
	mutex sync.Mutex
	// entries is sorted by the address of the report.
	entries []spareEntry
}

type spareEntry struct {
	wire.SpareAnnouncement
	receiveTime time.Duration
	// reachability belongs to the address and the start ID of the claim.
	reachability *reachability
}

type reachability struct{ isChecking, isReached atomic.Bool }

// removeExpired needs the mutex.
func (t *spareTable) removeExpired(now time.Duration) {
	t.entries = slices.DeleteFunc(t.entries, func(entry spareEntry) bool {
		return now-entry.receiveTime >= min(entry.Lifetime, maxSpareLifetime)
	})
}

// recordAnnouncement returns the reachability of the claim of received, and the claims of the other spares.
func (t *spareTable) recordAnnouncement(
	received wire.SpareAnnouncement, now time.Duration,
) (_ *reachability, otherClaims []wire.Claim, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpired(now)
	next := spareEntry{SpareAnnouncement: received, receiveTime: now, reachability: new(reachability)}
	index, isListed := slices.BinarySearchFunc(t.entries, received.Report.Address,
		func(entry spareEntry, address string) int { return strings.Compare(entry.Report.Address, address) })
	if isListed {
		if previous := t.entries[index]; previous.Claim.StartID == received.Claim.StartID {
			next.reachability = previous.reachability
		}
		t.entries = slices.Delete(t.entries, index, index+1)
	}
	for _, entry := range t.entries {
		if entry.Claim != (wire.Claim{}) {
			otherClaims = append(otherClaims, entry.Claim)
		}
	}
	if len(t.entries) == maxSpareCount {
		return nil, nil, wire.StatusOverloaded.Refuse(fmt.Sprintf("it lists %d spares", maxSpareCount))
	}
	if received.Report.NodeCount > 0 {
		t.entries = slices.Insert(t.entries, index, next)
	}
	return next.reachability, otherClaims, nil
}

func (t *spareTable) listReports(now time.Duration) (reports []wire.SpareReport) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeExpired(now)
	for _, entry := range t.entries {
		entry.Report.Age = now - entry.receiveTime
		reports = append(reports, entry.Report)
	}
	return reports
}

func (n *Node) handleAnnounceSpare(call controlCall[wire.SpareAnnouncement, wire.SpareReply]) error {
	report, claim, current := call.message.Report, call.message.Claim, call.snapshot
	textBytes := max(report.CountTextBytes(), len(claim.Address)+len(claim.Spare))
	if textBytes > wire.MaxSpareTextBytes {
		return fmt.Errorf("%w: the texts of a spare have %d bytes, the limit is %d",
			wire.ErrMalformed, textBytes, wire.MaxSpareTextBytes)
	}
	now := n.config.Runtime.Now()
	reachability, claims, err := n.spares.recordAnnouncement(call.message, now)
	if err != nil {
		return err
	}
	reply := wire.SpareReply{
		Status: n.buildStatus(current), DirectoryDigest: current.Directory.Digest(), View: current.Group.View,
		Claims: append(claims, n.discovery.listCommandClaims(current.Group.View, now)...),
	}
	reply.Status.Spares = nil
	for memberIndex := range n.peers {
		reply.Silence[memberIndex] = n.peers[memberIndex].getUnansweredDuration(reply.View[memberIndex], now)
	}
	if claim != (wire.Claim{}) {
		reply.Status.Secret, reply.HasReachedNode = current.Metadata.Secret, reachability.isReached.Load()
		if !reply.HasReachedNode {
			n.startTask(&reachability.isChecking, "reach spare", func() error {
				return n.reachSpare(claim, reachability)
			})
		}
	}
	return call.respond(reply, nil)
}

// reachSpare keeps a spare with a wrong --advertise, or behind a firewall, from becoming a member that nobody reaches.
func (n *Node) reachSpare(claim wire.Claim, result *reachability) error {
	peer := n.pool.NewPeer(claim.Address)
	defer peer.Close()
	reply, err := rpc.Call(rpc.Endpoint{Peer: peer}, wire.GetStatus, wire.Empty{}, nil)
	result.isReached.Store(err == nil && reply.Message.StartID == claim.StartID)
	return err
}
