package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/client/health"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// RefreshInterval is the time for which a group may be silent before, and between, calls to Client.StartRefresh.
const RefreshInterval = 200 * time.Millisecond

// ErrObsolete reports that the directory changed in a way that invalidates a Request.
var ErrObsolete = errors.New("directory changed")

// Request is a control request to a quorum of one group.
type Request[Result any] struct {
	Group   directory.GroupID
	Timeout time.Duration
	// IsHedged calls the three healthiest members at first, and the others only after a failure or a delay.
	IsHedged bool
	// IsBulk is for a CallMember that transmits a chunk of records. Timeout then bounds the time without progress.
	IsBulk bool
	// IsObsolete, if set, ends Gather with ErrObsolete as soon as it returns true.
	IsObsolete func(current *directory.Directory) bool
	// CheckFailures, if set, gets the members' last errors every RefreshInterval. An error of its own ends Gather.
	CheckFailures func(failures error) error
	// CallMember sends the request to one member. It is called concurrently, is repeated after a failure, and may
	// still run after Gather has returned.
	CallMember func(endpoint rpc.Endpoint) (Result, quorum.Stamp, error)
}

// NewRemovalCheck returns a Request.IsObsolete that reports the removal of group.
func NewRemovalCheck(group directory.GroupID) func(*directory.Directory) bool {
	return func(current *directory.Directory) bool { return current.GetGroupState(group) == directory.GroupRemoved }
}

// NewStatusRequest asks for the status of serving members of group, until that is removed.
func NewStatusRequest(group directory.GroupID, timeout time.Duration) Request[wire.NodeStatus] {
	return Request[wire.NodeStatus]{
		Group: group, Timeout: timeout, IsObsolete: NewRemovalCheck(group),
		CallMember: func(endpoint rpc.Endpoint) (wire.NodeStatus, quorum.Stamp, error) {
			reply, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
			if node := reply.Message; err == nil && node.State != wire.StateServing {
				err = wire.StatusNotServing.Refuse(node.Address + " is " + string(node.State))
			}
			return reply.Message, reply.Stamp, err
		},
	}
}

type memberReply[Result any] struct {
	memberIndex int
	result      Result
	stamp       quorum.Stamp
	err         error
}

// Gather returns the results of a quorum that satisfies R15, or register.ErrUnavailable when request.Timeout elapses
// or ctx ends.
func Gather[Result any](ctx context.Context, client *Client, request Request[Result]) ([]Result, error) {
	var (
		runtime     = client.Pool.Runtime
		startTime   = runtime.Now()
		refreshTime = startTime
		replies     = platform.NewInbox[memberReply[Result]](runtime)
		collector   quorum.Collector
		outstanding quorum.Set
		results     [quorum.MemberCount]Result
		failures    [quorum.MemberCount]error
		sendTimes   [quorum.MemberCount]time.Duration
		progress    gatherProgress
	)
	defer progress.hasEnded.Store(true)
	selected := quorum.AllMembers
	if request.IsHedged {
		selected = client.selectQuorum(request.Group)
	}
	preferred, hedgeDelay := selected, computeStepInterval(ctx, request.Timeout, pollInterval)
	for now := startTime; !collector.Counted().IsQuorum(); now = runtime.Now() {
		switch {
		case request.IsObsolete != nil && request.IsObsolete(client.Directory()):
			return nil, ErrObsolete
		case client.Pool.IsClosed():
			return nil, register.ErrClosed
		case ctx.Err() != nil || now-max(startTime, progress.getTime()) >= request.Timeout:
			client.refreshAfterTimeout(request.Group)
			elapsed := (now - startTime).Round(time.Millisecond)
			summary := fmt.Errorf("%w: no quorum of group %v after %v", register.ErrUnavailable, request.Group, elapsed)
			return nil, errors.Join(summary, ctx.Err(), errors.Join(failures[:]...))
		case now-refreshTime >= RefreshInterval:
			refreshTime = now
			client.StartRefresh(request.Group, client.listMemberPeers(request.Group))
			if request.CheckFailures != nil {
				if err := request.CheckFailures(errors.Join(failures[:]...)); err != nil {
					return nil, err
				}
			}
		}
		for memberIndex := range (selected &^ outstanding &^ collector.Counted()).All() {
			if now >= sendTimes[memberIndex] {
				outstanding |= quorum.SetOf(memberIndex)
				sendTimes[memberIndex] = now + min(max(now-startTime, pollInterval), RefreshInterval)
				endpoint := client.GetMemberEndpoint(request.Group, memberIndex)
				if request.IsBulk {
					progress.observeCall(runtime, &endpoint, request.Timeout)
				}
				runtime.Go(func() { replies.Put(fetchReply(client, request, endpoint)) })
			}
		}
		for _, reply := range replies.Take(hedgeDelay) {
			outstanding &^= quorum.SetOf(reply.memberIndex)
			failures[reply.memberIndex] = reply.err
			if reply.err == nil {
				results[reply.memberIndex] = reply.result
				collector.Add(reply.memberIndex, reply.stamp)
			}
		}
		if runtime.Now()-startTime >= hedgeDelay || !(outstanding | collector.Counted()).IsQuorum() {
			selected = quorum.AllMembers
		}
	}
	if request.IsHedged {
		client.recordReplies(request.Group, preferred, collector.Counted())
	}
	var counted []Result
	for memberIndex := range collector.Counted().All() {
		counted = append(counted, results[memberIndex])
	}
	return counted, nil
}

// fetchReply sends request to one member, and syncs the directory if the reply suggests that either side is stale.
func fetchReply[Result any](client *Client, request Request[Result], endpoint rpc.Endpoint) memberReply[Result] {
	reply := memberReply[Result]{memberIndex: endpoint.Target.MemberIndex}
	reply.result, reply.stamp, reply.err = request.CallMember(endpoint)
	_, isRefused := errors.AsType[*wire.RefusalError](reply.err)
	if isRefused || (reply.err == nil && reply.stamp.View != client.Directory().GetGroup(request.Group).View) {
		err := client.SyncNode(endpoint)
		if err == nil && errors.Is(reply.err, wire.StatusPlacementMismatch) {
			reply.result, reply.stamp, reply.err = request.CallMember(endpoint)
		}
	}
	return reply
}

// selectQuorum returns the three healthiest members of group. While all are healthy, those are the members that the
// queries of coordinators wake anyway.
func (c *Client) selectQuorum(group directory.GroupID) (members quorum.Set) {
	c.mutex.Lock()
	groupHealth := c.health[group]
	c.mutex.Unlock()
	order, _ := groupHealth.Rank(c.Pool.Runtime.Now(), pollInterval, health.GetFirstIndex(group))
	for _, memberIndex := range order[:quorum.Size] {
		members |= quorum.SetOf(memberIndex)
	}
	return members
}

// recordReplies updates the health of group after a request that went to preferred first, and that counted answered.
func (c *Client) recordReplies(group directory.GroupID, preferred, counted quorum.Set) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, groupHealth := c.Pool.Runtime.Now(), c.health[group]
	for memberIndex := range counted.All() {
		groupHealth[memberIndex].RecordReply(now, pollInterval)
	}
	for memberIndex := range (preferred &^ counted).All() {
		groupHealth[memberIndex].RecordOverdue(now, now-pollInterval)
	}
	c.health[group] = groupHealth
}

// SyncQuorum stores the cached directory at a quorum of serving members of group, and merges theirs into the cache.
// It returns ErrObsolete if the cache learns in the meantime that group has been removed.
func (c *Client) SyncQuorum(ctx context.Context, group directory.GroupID, timeout time.Duration) error {
	request := Request[wire.Empty]{Group: group, Timeout: timeout}
	if isRemoved := NewRemovalCheck(group); !isRemoved(c.Directory()) {
		request.IsObsolete = isRemoved
	}
	request.CallMember = func(endpoint rpc.Endpoint) (wire.Empty, quorum.Stamp, error) {
		reply, err := rpc.SyncDirectory(endpoint, c)
		if err == nil && reply.Message.State != wire.StateServing {
			err = fmt.Errorf("member %d is %s: %w",
				endpoint.Target.MemberIndex, reply.Message.State, wire.StatusNotServing)
		}
		return wire.Empty{}, reply.Stamp, err
	}
	_, err := Gather(ctx, c, request)
	return err
}
