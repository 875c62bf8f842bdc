package relay

import (
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// answerFromMirror queues the reply of node to a query, if its mirror has all the answers (R31).
func (r senderHandler) answerFromMirror(
	sender *senderConn, node *nodeConn, request *wire.RequestHeader, body []byte,
) (isAnswered bool) {
	reader := node.mirror.Load()
	// The mirror of a paused node misses its stores. Coordinators do better to find that member silent.
	if request.Kind != wire.KindQuery || reader == nil || node.isSilent(r.runtime) {
		return false
	}
	if sender.answers, isAnswered = reader.Answer(sender.answers, request, body); !isAnswered {
		return false
	}
	sender.sendReply(&wire.ReplyHeader{
		Kind: request.Kind, Flags: wire.FlagExpectedStamp, Status: wire.StatusOK, ID: request.ID,
		Clock: platform.ReadUnixMicroseconds(r.runtime),
	}, sender.answers)
	if cap(sender.answers) > maxRetainedAnswerBytes {
		sender.answers = nil
	}
	r.answerCount.Add(1)
	if r.runtime.Random()%SampleWeight == 0 {
		sender.batchUrgency |= node.queueFrame(sampleEnvelope, body, false, &r.requests)
	}
	return true
}

// answerSections queues one combined reply for the sections of a host query that mirrors can answer, and returns them.
// nodes holds the receiver of each section, or nil.
func (r senderHandler) answerSections(
	sender *senderConn, header *wire.RequestHeader, sections []wire.Section, nodes []*nodeConn,
) (answered wire.SectionSet) {
	var bodies []byte
	for index, node := range nodes {
		if node == nil || node.mirror.Load() == nil || node.isSilent(r.runtime) {
			continue
		}
		request, isAnswered := sections[index].ExpandHeader(header, index), false
		sender.answers, isAnswered = node.mirror.Load().Answer(sender.answers, &request, sections[index].Body)
		if isAnswered && len(bodies)+len(sender.answers) <= wire.MaxReplyValueBytes {
			bodies, answered = append(bodies, sender.answers...), answered|1<<index
			r.answerCount.Add(1)
		}
	}
	if answered != 0 {
		clock := platform.ReadUnixMicroseconds(r.runtime)
		sender.replyHeader = wire.AppendCombinedHeader(sender.replyHeader[:0], header.Kind, header.ID, clock, answered)
		sender.conn.Send(sender.replyHeader, bodies)
	}
	return answered
}

var sampleEnvelope = envelope{kind: kindSample}.encode()
