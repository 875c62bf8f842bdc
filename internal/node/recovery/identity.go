package recovery

import (
	"cmp"
	"errors"
	"time"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// The steps in this file keep a second process from taking an incarnation of a member that still runs (R20).

// DuplicateTimeout is the delay that a member's address adds to a recovery if it neither answers nor refuses.
const DuplicateTimeout = time.Second

// addressCheck is the result of asking the member's recorded address for its status.
type addressCheck struct {
	// duplicate is the status of another process that acts as the member, or nil.
	duplicate *wire.NodeStatus
	// isPaused reports that a process there has accepted the request, and has not answered.
	isPaused bool
}

// newRecordedPeer returns a Peer with a connection of its own, because a host name may have moved since the last one.
func (a *attempt) newRecordedPeer() *rpc.Peer {
	return rpc.NewPeer(a.Pool.Runtime, a.Pool.Network, a.Replica.Snapshot().GetRecordedAddress(), nil)
}

// findDuplicate returns the status of another process that acts as the member at its recorded address, or nil.
func (a *attempt) findDuplicate() *wire.NodeStatus {
	recorded := a.newRecordedPeer()
	defer recorded.Close()
	return a.checkDirectly(recorded).duplicate
}

func (a *attempt) checkDirectly(recorded *rpc.Peer) addressCheck {
	duplicate, err := a.fetchDuplicate(rpc.Endpoint{Peer: recorded, Timeout: DuplicateTimeout})
	return addressCheck{duplicate: duplicate, isPaused: errors.Is(err, rpc.ErrTimeout) && recorded.IsAcknowledged()}
}

// checkAddress asks recorded directly, and through each peer that has replied to the attempt, because a firewall may
// separate this node from it.
func (a *attempt) checkAddress(recorded *rpc.Peer) addressCheck {
	current, runtime := a.Replica.Snapshot(), a.Pool.Runtime
	results, pendingCount := platform.NewInbox[addressCheck](runtime), 0
	for memberIndex := range quorum.MemberCount {
		a.mutex.Lock()
		hasReplied := a.contacts[memberIndex].hasReplied
		a.mutex.Unlock()
		if !hasReplied {
			continue
		}
		pendingCount++
		runtime.Go(func() {
			duplicate, err := a.fetchDuplicate(rpc.Endpoint{
				Peer:   a.Pool.GetPeer(a.GetAddress(memberIndex)),
				Target: current.Target, ForwardAddress: current.GetRecordedAddress(),
			})
			results.Put(addressCheck{duplicate: duplicate, isPaused: errors.Is(err, wire.StatusOverloaded)})
		})
	}
	check := a.checkDirectly(recorded)
	for pendingCount > 0 && check.duplicate == nil {
		for _, result := range results.Take(platform.NoTimeout) {
			pendingCount--
			check.duplicate = cmp.Or(check.duplicate, result.duplicate)
			check.isPaused = check.isPaused || result.isPaused
		}
	}
	return check
}

// fetchDuplicate returns the status of the node at endpoint if it is another process that acts as the member.
func (a *attempt) fetchDuplicate(endpoint rpc.Endpoint) (duplicate *wire.NodeStatus, _ error) {
	reply, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
	if err == nil && reply.Message.IsDuplicate(a.start.Target, a.StartID) {
		duplicate = &reply.Message
	}
	return duplicate, err
}

// detectClone keeps a clone whose original answers from contacting any peer.
func (a *attempt) detectClone() error {
	if !a.start.IsTrusted {
		return nil
	}
	return a.distrustClone(a.findDuplicate())
}

// distrustClone marks the disk untrusted, and ends the attempt, if original runs on another trusted disk that is no
// older (R18). A block-level clone shows no other evidence. original may be nil.
func (a *attempt) distrustClone(original *wire.NodeStatus) error {
	current := a.Replica.Snapshot()
	if original == nil || !current.IsTrusted || !original.IsTrusted ||
		original.Incarnation.Less(current.Metadata.Incarnation) {
		return nil
	}
	a.Replica.Logger.Warn("disk is untrusted", "evidence", "another process runs as this member",
		"member_address", original.Address)
	err := a.Replica.UpdateMetadata(func(next *replica.Metadata) { next.IsTrusted, next.IsIntactCopy = false, true })
	return cmp.Or(err, ErrInterrupted)
}

// waitForCommand keeps an untrusted node from contacting its peers while the member has another address.
func (a *attempt) waitForCommand() error {
	return a.waitUntil("an untrusted disk at a new address needs replace, or group recover with --moved-nodes",
		func() bool { return !a.Replica.Snapshot().NeedsCommand })
}

// checkRecordedAddress is the last check before the node moves the member to its own address. A process that is paused
// at the recorded address may be the original of this disk, so only a command overrides it, or the record of another
// member that has moved there.
func (a *attempt) checkRecordedAddress() error {
	current := a.Replica.Snapshot()
	if current.NeedsCommand || (!current.MayReplace && current.GetRecordedAddress() == a.Replica.Member.Address) {
		return nil
	}
	// One connection serves many checks, so that they do not fill the accept queue of a paused process.
	recorded := a.newRecordedPeer()
	defer recorded.Close()
	var check addressCheck
	err := a.waitUntil("a process at the member's recorded address accepts connections and does not answer; "+
		"resume or stop it, or run replace", func() bool {
		// One check can miss a paused process, when its connection reaches a timeout such as that of a TLS handshake.
		wasPaused := check.isPaused
		check = a.checkAddress(recorded)
		return check.duplicate != nil || (!check.isPaused && !wasPaused) || current.HasCommand() ||
			a.Replica.Snapshot().IsRecordedAddressTaken()
	})
	switch {
	case err != nil || check.duplicate == nil:
		return err
	case current.MayReplace:
		return a.cancelReplacement()
	}
	return a.distrustClone(check.duplicate)
}

// cancelReplacement durably voids the authorization of a replacement whose old node answers again. The command may
// have failed long ago, and a node that was only paused or cut off has taken no higher incarnation.
func (a *attempt) cancelReplacement() error {
	current := a.Replica.Snapshot()
	a.Replica.Logger.Warn("replacement is canceled, because the old node answers",
		"member_address", current.GetRecordedAddress())
	err := a.Replica.UpdateMetadata(func(next *replica.Metadata) {
		next.IsReplacing, next.IsSelfAuthorized = false, false
		if !current.IsTrusted && current.HasCommand() && current.HasUnpublishedIncarnation() {
			next.Incarnation = register.Tag{} // The old node's incarnation then retires this node.
		}
	})
	return cmp.Or(err, ErrInterrupted)
}

// waitUntilReachable delays an untrusted node until the member's address is known to lead to this process. A copy, or a
// node that has been replaced, can advertise that address too. No peer contacts a node that is replaced during this
// wait, so it reads its member register again every logInterval.
func (a *attempt) waitUntilReachable() error {
	if current := a.Replica.Snapshot(); current.IsTrusted || current.MayReplace {
		return nil
	}
	var roundErr error
	err := a.waitUntil("no peer reaches this node at the member's address, which another node may have taken over",
		func() bool {
			if a.Pool.Runtime.Now()-a.roundEndTime >= logInterval {
				roundErr = a.newRound(nil).run()
			}
			return roundErr != nil || (a.IsReachable.Swap(false) && a.findDuplicate() == nil)
		})
	return cmp.Or(err, roundErr)
}

// waitUntil polls condition, and logs reason every logInterval.
func (a *attempt) waitUntil(reason string, condition func() bool) error {
	runtime := a.Pool.Runtime
	for lastLogTime := runtime.Now(); !condition(); platform.Sleep(runtime, checkInterval) {
		current := a.Replica.Snapshot()
		if a.IsInterrupted() || current.State != wire.StateRecovering {
			return ErrInterrupted
		}
		if now := runtime.Now(); now-lastLogTime >= logInterval {
			lastLogTime = now
			a.Replica.Logger.Warn(reason, "member_address", current.GetRecordedAddress())
		}
	}
	return nil
}
