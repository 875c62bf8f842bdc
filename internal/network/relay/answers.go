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
		r.flusher.send(&r.flusher.requests, &node.output, sampleEnvelope, body)
		sender.batchFrameCount++
	}
	return true
}

var sampleEnvelope = envelope{kind: kindSample}.encode()
