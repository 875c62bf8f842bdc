package node

import (
	"errors"
	"fmt"
	"sync"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

var errOutputFull = wire.StatusOverloaded.Refuse("its unsent replies are at their limit")

// request is a received frame that awaits its reply.
type request struct {
	node   *Node
	conn   platform.Conn
	header wire.RequestHeader
	// lacksSpace makes the reply carry FlagNearLimit even if the node is not yet near a limit.
	lacksSpace bool
	// hasCeilings makes a reply with StatusOK carry FlagHasCeilings.
	hasCeilings bool
	// hasReachedQuota reports a quota as a space limit, to a sender that knows no ceilings.
	hasReachedQuota bool
}

// HandleFrame implements platform.Handler. It returns an error only for a malformed frame.
func (n *Node) HandleFrame(conn platform.Conn, frame []byte) error {
	header, body, err := wire.ParseRequest(frame)
	if errors.Is(err, wire.ErrVersion) {
		// Every release reads the version from the first byte of a reply, and reports it together with its own.
		conn.Send((&wire.ReplyHeader{Status: wire.StatusRefused}).Append(nil), []byte(err.Error()))
		conn.Flush()
	}
	if err != nil {
		return err
	}
	r := request{node: n, conn: conn, header: header}
	if err = n.checkTarget(header); err == nil {
		err = n.handleRequest(r, body)
	}
	if err != nil && !errors.Is(err, wire.ErrMalformed) {
		r.refuse(err)
		return nil
	}
	return err
}

// HandleClose implements platform.Handler.
func (n *Node) HandleClose(conn platform.Conn, _ error) { n.subscriptions.HandleClose(conn) }

// checkTarget applies R14.
func (n *Node) checkTarget(header wire.RequestHeader) error {
	current := n.Snapshot()
	needsMembership := header.Target != wire.Target{} ||
		(header.Kind != wire.GetStatus.Kind && header.Kind != wire.Join.Kind && header.Kind != wire.DiscardCopy.Kind)
	switch {
	case needsMembership && current.State == wire.StateUninitialized:
		return wire.StatusUninitialized.Refuse("it joins a cluster through init, group add or replace")
	case current.State == wire.StateServing && header.Target.Cluster != current.Target.Cluster &&
		current.Metadata.Manifest.Ancestry.Succeeds(header.Target.Cluster):
		return wire.StatusRebuilt.Refuse(fmt.Sprintf("its successor is %v; connect again", current.Target.Cluster))
	case !header.Target.Matches(current.Target):
		return wire.StatusWrongTarget.Refuse(
			fmt.Sprintf("request is for %+v, node is %+v", header.Target, current.Target),
		)
	}
	return nil
}

// handleRequest returns nil if it has sent the reply or will send it later.
func (n *Node) handleRequest(r request, body []byte) error {
	switch r.header.Kind {
	case wire.KindQuery:
		return n.handleQuery(r, body)
	case wire.KindStore:
		return n.handleStore(r, body)
	case wire.KindWatch:
		return n.subscriptions.HandleRequest(r.conn, r.header, body)
	case wire.GetStatus.Kind:
		return handleControl(r, body, wire.GetStatus, n.handleGetStatus)
	case wire.GetManifest.Kind:
		return handleControl(r, body, wire.GetManifest, n.handleGetManifest)
	case wire.ExchangeDirectory.Kind:
		return handleControl(r, body, wire.ExchangeDirectory, n.handleExchange)
	case wire.Join.Kind:
		return handleControl(r, body, wire.Join, n.handleJoin)
	case wire.Rebuild.Kind:
		return handleControl(r, body, wire.Rebuild, n.handleRebuild)
	case wire.Probe.Kind:
		return handleControl(r, body, wire.Probe, n.handleProbe)
	case wire.Transfer.Kind:
		return handleControl(r, body, wire.Transfer, n.handleTransfer)
	case wire.Announce.Kind:
		return handleControl(r, body, wire.Announce, n.handleAnnounce)
	case wire.AnnounceSpare.Kind:
		return handleControl(r, body, wire.AnnounceSpare, n.handleAnnounceSpare)
	case wire.DiscardCopy.Kind:
		return handleControl(r, body, wire.DiscardCopy, n.handleDiscardCopy)
	case wire.Forward.Kind:
		return handleControl(r, body, wire.Forward, n.handleForward)
	case wire.Move.Kind:
		return handleControl(r, body, wire.Move, n.handleMove)
	case wire.MeasurePrefixes.Kind:
		return handleControl(r, body, wire.MeasurePrefixes, n.handleMeasurePrefixes)
	case wire.ReportQuotas.Kind:
		return handleControl(r, body, wire.ReportQuotas, n.handleReportQuotas)
	case wire.RefreshQuotas.Kind:
		return handleControl(r, body, wire.RefreshQuotas, n.handleRefreshQuotas)
	case wire.GetHotNames.Kind:
		return handleControl(r, body, wire.GetHotNames, n.handleGetHotNames)
	}
	return fmt.Errorf("request kind %d is unknown to version %s", r.header.Kind, n.config.Version)
}

// checkServing returns an error unless a reply based on current may count in a quorum.
func (n *Node) checkServing(current *replica.Snapshot) error {
	if state := n.getState(current); state != wire.StateServing {
		return wire.StatusNotServing.Refuse("it is " + string(state))
	}
	if n.isDraining.Load() {
		return wire.StatusNotServing.Refuse("it is shutting down")
	}
	return nil
}

// headerBufferPool saves an allocation per reply: an argument of an interface method cannot be on the stack.
var headerBufferPool = sync.Pool{New: func() any { return new([wire.ReplyHeaderBytes]byte) }}

// reply sends body. snapshot is the state under which the node accepted the request: the reply carries that
// incarnation, and the view as it is now (R15).
func (r request) reply(snapshot *replica.Snapshot, status wire.Status, body []byte) {
	header := wire.ReplyHeader{Kind: r.header.Kind, Status: status, ID: r.header.ID}
	header.Clock = platform.ReadUnixMicroseconds(r.node.config.Runtime)
	current := r.node.Snapshot()
	isStampExpected := snapshot == current && r.header.StampHash != 0 && r.header.StampHash == current.StampHash
	switch {
	case status == wire.StatusOK && isStampExpected:
		header.Flags = wire.FlagExpectedStamp
	case status != wire.StatusWrongTarget:
		header.Stamp.Incarnation, header.Stamp.View = snapshot.Stamp.Incarnation, current.Stamp.View
	}
	if r.lacksSpace {
		header.Flags |= wire.FlagNearLimit
	} else if r.hasReachedQuota || r.node.replica.Store.IsNearLimit() {
		header.Flags |= wire.FlagNearLimit | wire.FlagHasCapacity
	}
	if r.hasCeilings && status == wire.StatusOK {
		header.Flags |= wire.FlagHasCeilings
	}
	buffer, _ := headerBufferPool.Get().(*[wire.ReplyHeaderBytes]byte)
	if !r.conn.Send(header.Append(buffer[:0]), body) {
		r.node.queueDropCount.Add(1)
		if status == wire.StatusOK && (header.Kind == wire.KindQuery || header.Kind == wire.Transfer.Kind) {
			r.refuse(errOutputFull) // These requests change nothing. If the refusal is dropped too, a barrier shows it.
		}
	}
	headerBufferPool.Put(buffer)
}

func (r request) refuse(err error) {
	refusal, isRefusal := errors.AsType[*wire.RefusalError](err)
	if !isRefusal {
		refusal = &wire.RefusalError{Status: wire.StatusRefused, Message: err.Error()}
		if errors.Is(err, register.ErrOverloaded) {
			refusal.Status = wire.StatusOverloaded
		} else if errors.Is(err, register.ErrNoSpace) {
			refusal.Status = wire.StatusNoSpace
		}
	}
	r.node.refusalCount.Add(1)
	r.reply(r.node.Snapshot(), refusal.Status, []byte(refusal.Message))
}

// deferReply returns a commit callback that sends the reply through respond, or a refusal if anything failed.
func (r request) deferReply(respond func() error) func(error) {
	return func(err error) {
		if err == nil {
			err = respond()
		}
		if err != nil {
			r.refuse(err)
		}
		r.conn.Flush()
	}
}
