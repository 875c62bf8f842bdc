package relay

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// senderConn is the connection of one coordinator.
type senderConn struct {
	output
	id senderID
	// envelope precedes each of its requests.
	envelope []byte
	// batchFrameCount is the number of requests of the current read that were queued for a node, and batchUrgency is
	// what they have added to the urgency of their nodes.
	batchFrameCount int
	batchUrgency    urgency
	// replyHeader is that of the relay's own last reply to the current read, or empty.
	replyHeader []byte
	// sections, nodes and requestHeader are reusable memory.
	sections      []wire.Section
	nodes         []*nodeConn
	requestHeader []byte
	// holdDuration is what the current read has asked for, or 0.
	holdDuration time.Duration
}

// sendReply queues a reply of the relay itself, which the end of the read flushes.
func (s *senderConn) sendReply(header *wire.ReplyHeader, body []byte) {
	s.replyHeader = header.Append(s.replyHeader[:0])
	s.conn.Send(s.replyHeader, body)
}

// senderHandler forwards requests.
type senderHandler struct{ *Relay }

func (r senderHandler) HandleFrame(conn platform.Conn, frame []byte) error {
	header, body, err := wire.ParseRequest(frame)
	if err != nil {
		return err
	}
	if len(frame) > maxFrameBytes {
		return fmt.Errorf("%w: length is %d bytes, a relay's limit is %d", wire.ErrMalformed, len(frame), maxFrameBytes)
	}
	sender := r.senders.get(conn)
	if sender == nil {
		if sender, err = r.addSender(conn); err != nil {
			return err
		}
	}
	if header.Flags&wire.FlagFlushEnd != 0 {
		sender.holdDuration = min(wire.ParseFlushEnd(body), maxHoldDuration)
		return nil
	}
	if header.Kind.IsHostKind() {
		if timed, isTimed := conn.(platform.TimedConn); isTimed && timed.MeasureInputDelay() > maxRequestAge {
			r.requests.dropCount.Add(1)
			return nil
		}
		return r.handleHostFrame(sender, &header, body)
	}
	node := r.routes.Load().findNode(header.Target)
	if node == nil {
		r.refuseRequest(sender, header)
		return nil
	}
	if r.answerFromMirror(sender, node, &header, body) {
		return nil
	}
	if header.Kind == wire.KindStore {
		return r.forwardStore(node, &header, body, storePart{origin: &storeOrigin{sender: sender, id: header.ID}})
	}
	r.forwardRequest(sender, node, sender.envelope, frame)
	return nil
}

func (r senderHandler) forwardRequest(sender *senderConn, node *nodeConn, header, body []byte) {
	sender.batchUrgency |= node.queueFrame(header, body, &r.requests)
	sender.batchFrameCount++
}

// forwardStore validates body before it is merged, because a truncated record would absorb the bytes of the next
// sender.
func (r senderHandler) forwardStore(node *nodeConn, header *wire.RequestHeader, body []byte, part storePart) error {
	store, err := wire.ParseStore(body)
	if err != nil {
		return err
	}
	sender := part.origin.sender
	part.recordCount = int32(store.RecordCount)
	sender.batchUrgency |= node.queueStore(*header, &store, part, &r.requests)
	sender.batchFrameCount++
	return nil
}

// handleHostFrame treats each section like the ordinary request that it stands for.
func (r senderHandler) handleHostFrame(sender *senderConn, header *wire.RequestHeader, body []byte) (err error) {
	if sender.sections, err = wire.AppendSections(sender.sections[:0], header, body); err != nil {
		return err
	}
	routes := r.routes.Load()
	sender.nodes = sender.nodes[:0]
	for index := range sender.sections {
		sender.nodes = append(sender.nodes, routes.findNode(sender.sections[index].GetTarget(header.Target.Cluster)))
	}
	var answered wire.SectionSet
	var origin *storeOrigin
	if header.Kind == wire.KindHostQuery {
		answered = r.answerSections(sender, header, sender.sections, sender.nodes)
	} else {
		origin = &storeOrigin{sender: sender, id: header.ID, isHost: true}
	}
	for index, node := range sender.nodes {
		if answered>>index&1 != 0 || sender.sections[index].IsOmitted() {
			continue
		}
		section := &sender.sections[index]
		switch request := section.ExpandHeader(header, index); {
		case node == nil:
			r.refuseRequest(sender, request)
		case origin == nil:
			sender.requestHeader = request.Append(append(sender.requestHeader[:0], sender.envelope...))
			r.forwardRequest(sender, node, sender.requestHeader, section.Body)
		default:
			err := r.forwardStore(node, &request, section.Body, storePart{origin: origin, sectionIndex: int32(index)})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (r senderHandler) refuseRequest(sender *senderConn, request wire.RequestHeader) {
	r.noRouteCount.Add(1)
	sender.sendReply(&wire.ReplyHeader{Kind: request.Kind, Status: wire.StatusNoRoute, ID: request.ID}, noRouteMessage)
}

var noRouteMessage = []byte("the member is not connected to this relay")

func (r senderHandler) HandleBatchEnd(conn platform.Conn) {
	sender := r.senders.get(conn)
	if sender == nil {
		return
	}
	// After a read that the relay has answered, the answers to the next one will probably carry the nodes' replies.
	var holdEndTime time.Duration
	if len(sender.replyHeader) > 0 && sender.holdDuration > 0 {
		holdEndTime = r.runtime.Now() + sender.holdDuration
	}
	if sender.holdEndTime.Swap(int64(holdEndTime)) != 0 || len(sender.replyHeader) > 0 {
		conn.Flush()
	}
	sender.replyHeader, sender.holdDuration = sender.replyHeader[:0], 0
	r.submitRequests(sender)
}

// submitRequests tells the cycle of the requests that sender has queued.
func (r senderHandler) submitRequests(sender *senderConn) {
	if sender.batchFrameCount > 0 {
		r.requests.frameCount.Add(uint64(sender.batchFrameCount))
	}
	r.cycle.addPending(sender.batchUrgency)
	sender.batchFrameCount, sender.batchUrgency = 0, 0
}

func (r senderHandler) addSender(conn platform.Conn) (*senderConn, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.freeIDs) == 0 {
		r.growSenderTable()
	}
	if len(r.freeIDs) == 0 {
		return nil, fmt.Errorf("the relay has reached its limit of %d connections", maxSenderCount)
	}
	id := r.freeIDs[len(r.freeIDs)-1]
	r.freeIDs = r.freeIDs[:len(r.freeIDs)-1]
	sender := &senderConn{output: output{conn: conn}, id: id, envelope: envelope{kindFrame, conn.Role(), id}.encode()}
	(*r.sendersByIndex.Load())[id.index].Store(sender)
	r.senders.add(conn, sender)
	return sender, nil
}

// growSenderTable doubles sendersByIndex, up to maxSenderCount. The caller holds r.mutex.
func (r senderHandler) growSenderTable() {
	previous := *r.sendersByIndex.Load()
	next := make([]atomic.Pointer[senderConn], min(2*len(previous), maxSenderCount))
	for index := range previous {
		next[index].Store(previous[index].Load())
	}
	for index := len(next) - 1; index >= len(previous); index-- {
		r.freeIDs = append(r.freeIDs, senderID{index: uint32(index)})
	}
	r.sendersByIndex.Store(&next)
}

func (r senderHandler) HandleClose(conn platform.Conn, _ error) {
	sender := r.senders.remove(conn)
	if sender == nil {
		return
	}
	r.submitRequests(sender) // A malformed frame ends a read without HandleBatchEnd.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	(*r.sendersByIndex.Load())[sender.id.index].Store(nil)
	r.freeIDs = append(r.freeIDs, senderID{index: sender.id.index, generation: sender.id.generation + 1})
}
