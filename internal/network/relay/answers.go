package relay

import (
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// findMirror returns the mirror that may answer for node, or nil. node may be nil.
//
// The mirror of a paused node would still be correct, but it misses every new store. If it kept answering, coordinators
// would keep querying that member, and reads of recently written names would need a second round trip. They prefer
// other members once its queries go unanswered.
func findMirror(node *nodeConn, now time.Duration) *mirror.Reader {
	if node == nil || node.isSilent(now) {
		return nil
	}
	return node.mirror.Load()
}

// answerFromMirror queues the reply of node to an ordinary query frame, if the node's mirror can give it. It leaves
// expiring records to the node if the sender runs release 0.4.0, which would drop their deadlines (R33).
func (r senderHandler) answerFromMirror(
	sender *senderConn, node *nodeConn, request *wire.RequestHeader, body []byte,
) (isAnswered bool) {
	if request.Kind != wire.KindQuery {
		return false
	}
	reader := findMirror(node, r.runtime.Now())
	if reader == nil {
		return false
	}
	session := r.mirrors.AcquireSession(sender.id.index)
	defer session.Release()
	session.Add(reader, 0, &wire.Section{StampHash: request.StampHash, WriteBytes: request.WriteBytes, Body: body},
		request.Flags)
	answers, answered := session.Answer()
	if answered == 0 {
		return false
	}
	if request.Flags&wire.FlagKnowsExpiry == 0 {
		if _, hiddenCount := wire.HideExpiry(answers); hiddenCount > 0 {
			return false
		}
	}
	sender.sendReply(&wire.ReplyHeader{
		Kind: request.Kind, Flags: wire.FlagExpectedStamp, Status: wire.StatusOK, ID: request.ID,
		Clock: platform.ReadUnixMicroseconds(r.runtime),
	}, answers)
	r.answerCount.Add(1)
	return true
}

// answerSections queues one combined reply for the sections of a host query that mirrors can answer, and returns them.
// nodes holds the receiver of each section, or nil.
func (r senderHandler) answerSections(
	sender *senderConn, header *wire.RequestHeader, sections []wire.Section, nodes []*nodeConn,
) wire.SectionSet {
	session := r.mirrors.AcquireSession(sender.id.index)
	defer session.Release()
	now := r.runtime.Now()
	for index, node := range nodes {
		if reader := findMirror(node, now); reader != nil {
			session.Add(reader, index, &sections[index], header.Flags)
		}
	}
	bodies, answered := session.Answer()
	if answered != 0 {
		clock := platform.ReadUnixMicroseconds(r.runtime)
		sender.replyHeader = wire.AppendCombinedHeader(sender.replyHeader[:0], header.Kind, header.ID, clock, answered)
		sender.conn.Send(sender.replyHeader, bodies)
		r.answerCount.Add(uint64(answered.Count()))
	}
	return answered
}
