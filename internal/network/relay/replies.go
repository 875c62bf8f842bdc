package relay

import (
	"fmt"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// replyBatch returns the replies of one read, from one or several nodes, to their senders.
type replyBatch struct {
	*Relay
	frameCount int
	// acknowledged holds the host stores for which this batch has yet to send a combined reply.
	acknowledged []*storeOrigin
	// header, encodedHeader and parts are reusable memory.
	header        wire.ReplyHeader
	encodedHeader []byte
	parts         []storePart
}

// addFrame handles a frame of node that has a sender.
func (b *replyBatch) addFrame(node *nodeConn, frame []byte) error {
	header, content, err := parseEnvelope(frame)
	if err != nil {
		return err
	}
	node.silenceStartTime.Store(0)
	switch sender := b.findSender(header.sender); {
	case header.sender == mergerID:
		return b.splitStoreReply(node, content)
	case sender == nil: // The sender has disconnected.
	case header.kind == kindClose:
		sender.conn.Close()
	default:
		if _, err := b.header.Parse(content); err != nil || b.header.Kind != wire.KindStore {
			b.flusher.endHold(&sender.output)
		}
		b.sendReply(sender, nil, content)
	}
	return nil
}

// findSender returns nil if the connection with id has closed.
func (b *replyBatch) findSender(id senderID) *senderConn {
	if senders := *b.sendersByIndex.Load(); int(id.index) < len(senders) {
		if sender := senders[id.index].Load(); sender != nil && sender.id == id {
			return sender
		}
	}
	return nil
}

// splitStoreReply gives each part of a merged store the reply that it would have received by itself. The plain
// acknowledgements for the sections of one host frame are collected, also across nodes, and leave as one combined
// reply.
func (b *replyBatch) splitStoreReply(node *nodeConn, frame []byte) error {
	reply := &b.header
	body, err := reply.Parse(frame)
	if err != nil {
		return err
	}
	var recordCount int
	b.parts, recordCount = node.takeAnswered(b.parts[:0], reply)
	defer clear(b.parts)
	isOK := reply.Status == wire.StatusOK
	if isOK && len(b.parts) > 0 {
		if err := wire.ValidateStoreReply(body, recordCount); err != nil {
			return fmt.Errorf("reply to a merged store: %w", err)
		}
	}
	for _, part := range b.parts {
		origin, partBody := part.origin, body
		if isOK && len(body) > 0 {
			partBody, body = wire.CutStoreReply(body, int(part.recordCount))
		}
		if origin.isHost && isOK && reply.Flags == wire.FlagExpectedStamp && len(partBody) == 0 {
			if origin.acknowledged.Or(1<<part.sectionIndex) == 0 {
				b.acknowledged = append(b.acknowledged, origin)
			}
			continue
		}
		b.sendCombinedReplies() // The reply to a barrier must not overtake them.
		reply.ID = origin.id + uint64(part.sectionIndex)
		b.encodedHeader = reply.Append(b.encodedHeader[:0])
		b.sendReply(origin.sender, b.encodedHeader, partBody)
	}
	return nil
}

func (b *replyBatch) sendCombinedReplies() {
	if len(b.acknowledged) == 0 {
		return
	}
	clock := platform.ReadUnixMicroseconds(b.runtime)
	for _, origin := range b.acknowledged {
		covered := wire.SectionSet(origin.acknowledged.Swap(0))
		b.encodedHeader = wire.AppendCombinedHeader(b.encodedHeader[:0], wire.KindHostStore, origin.id, clock, covered)
		b.sendReply(origin.sender, b.encodedHeader, nil)
	}
	clear(b.acknowledged)
	b.acknowledged = b.acknowledged[:0]
}

func (b *replyBatch) sendReply(sender *senderConn, header, body []byte) {
	b.flusher.send(&sender.output, header, body)
	b.frameCount++
}

// flush ends the batch.
func (b *replyBatch) flush() {
	b.sendCombinedReplies()
	if b.frameCount > 0 {
		b.flusher.requestFlush(b.frameCount)
		b.frameCount = 0
	}
}
