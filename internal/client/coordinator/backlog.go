package coordinator

import (
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

// backlog lists the requests of one kind that the members on one host of a hostSet have not answered, in the order in
// which they were sent. It includes those whose batch has ended, because they still occupy the network and the member.
type backlog struct {
	requests []sentRequest
}

type sentRequest struct {
	// lastSequence is that of the loop at sendTime. A barrier with a higher sequence follows the request.
	sequence, lastSequence uint64
	sendTime               time.Duration
	// unanswered is never empty.
	unanswered wire.SectionSet
}

// recordRequest merges two requests in the middle of a full backlog. The reply to the later one implies the other.
func (l *backlog) recordRequest(added sentRequest) {
	if count := len(l.requests); count > 0 {
		if last := &l.requests[count-1]; last.sequence == added.sequence && last.sendTime == added.sendTime &&
			last.lastSequence == added.lastSequence {
			last.unanswered |= added.unanswered
			return
		}
	}
	if len(l.requests) == maxBacklogLength {
		const middle = maxBacklogLength / 2
		l.requests[middle+1].unanswered |= l.requests[middle].unanswered
		l.requests = slices.Delete(l.requests, middle, middle+1)
	}
	l.requests = append(l.requests, added)
}

// recordReply returns the round trip of the request with sequence, or 0. It also removes the earlier requests of the
// answered sections, because a member answers in order.
func (l *backlog) recordReply(sequence uint64, answered wire.SectionSet, now time.Duration) (roundTrip time.Duration) {
	for index := range l.requests {
		if sent := &l.requests[index]; sent.sequence == sequence && sent.unanswered&answered != 0 {
			roundTrip = now - sent.sendTime
			l.removeFirst(index+1, answered)
			break
		}
	}
	return roundTrip
}

// recordBarrierReply removes the requests of sections that preceded the barrier with sequence.
func (l *backlog) recordBarrierReply(sequence uint64, sections wire.SectionSet) {
	count := 0
	for count < len(l.requests) && l.requests[count].lastSequence < sequence {
		count++
	}
	l.removeFirst(count, sections)
}

// removeAll removes the requests of sections.
func (l *backlog) removeAll(sections wire.SectionSet) { l.removeFirst(len(l.requests), sections) }

// removeFirst removes sections from the first count requests.
func (l *backlog) removeFirst(count int, sections wire.SectionSet) {
	keptCount := 0
	for _, sent := range l.requests[:count] {
		sent.unanswered &^= sections
		if sent.unanswered != 0 {
			l.requests[keptCount] = sent
			keptCount++
		}
	}
	l.requests = append(l.requests[:keptCount], l.requests[count:]...)
}

// getAge returns the age of the oldest unanswered request of section if that exceeds minAge, and otherwise 0.
func (l *backlog) getAge(section wire.SectionSet, minAge, now time.Duration) time.Duration {
	for index := range l.requests {
		if sent := &l.requests[index]; now-sent.sendTime <= minAge {
			break
		} else if sent.unanswered&section != 0 {
			return now - sent.sendTime
		}
	}
	return 0
}

// getLateSections returns the sections with an unanswered request that is older than maxAge.
func (l *backlog) getLateSections(maxAge, now time.Duration) (late wire.SectionSet) {
	for index := 0; index < len(l.requests) && now-l.requests[index].sendTime > maxAge; index++ {
		late |= l.requests[index].unanswered
	}
	return late
}
