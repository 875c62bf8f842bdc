package coordinator

import (
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// storeBacklog holds the stores that only the preferred quorum has been sent. The other two members get them in one
// frame per backlogInterval, which saves them most of their wakeups and syncs (journal/three-member-stores.md). To the
// protocol this is a delayed message. No operation waits for its reply.
type storeBacklog struct {
	preferred    quorum.Set
	sendTime     time.Duration
	fingerprints []uint64
	records      []byte
}

// addToBacklog copies the body of a store request. The backlog is empty or has the same preferred members.
func (q *groupQueue) addToBacklog(body []byte, preferred quorum.Set) {
	store, err := wire.ParseStore(body)
	if err != nil {
		panic(fmt.Sprintf("the coordinator encoded an invalid store for group %v: %v", q.group.ID, err))
	}
	l, backlog := q.loop, &q.backlog
	if len(backlog.records) == 0 {
		// Coordinators whose clocks agree send at the same time, so that a member commits all their frames together.
		// The group ID spreads those times over the interval.
		elapsedMicroseconds := (l.wallClock + uint64(q.group.ID)) % uint64(backlogInterval.Microseconds())
		backlog.sendTime = l.now + backlogInterval - time.Duration(elapsedMicroseconds)*time.Microsecond
		backlog.preferred = preferred
		l.retryTime = min(l.retryTime, backlog.getTimeout())
	}
	for index := range store.RecordCount {
		backlog.fingerprints = append(backlog.fingerprints, store.GetFingerprint(index))
	}
	backlog.records = append(backlog.records, store.Records...)
	if len(backlog.records) >= maxBatchBytes {
		q.sendBacklog(wire.FlagDeferred)
	}
}

// getTimeout returns the time at which the backlog is sent even if no flush includes its group.
func (b *storeBacklog) getTimeout() time.Duration {
	if len(b.records) == 0 {
		return never
	}
	return b.sendTime + backlogInterval/5
}

// sendBacklogIfDue also sends the backlog when a member that lacks it is about to get queries.
func (q *groupQueue) sendBacklogIfDue(preferred quorum.Set) {
	switch {
	case len(q.backlog.records) == 0:
	case preferred != q.backlog.preferred:
		q.sendBacklog(0)
	case q.loop.now >= q.backlog.sendTime:
		q.sendBacklog(wire.FlagDeferred)
	}
}

func (q *groupQueue) sendBacklog(flags wire.Flags) {
	l, backlog := q.loop, &q.backlog
	getFingerprint := func(index int) uint64 { return backlog.fingerprints[index] }
	l.backlogBody = wire.AppendStorePrefix(l.backlogBody[:0], len(backlog.fingerprints), getFingerprint)
	l.backlogBody = append(l.backlogBody, backlog.records...)
	for memberIndex := range (q.getBroadcastMembers() &^ backlog.preferred).All() {
		member := &q.links[memberIndex]
		store := request{kind: wire.KindStore, flags: flags, body: l.backlogBody, group: q.group}
		if member.health.IsAvoided(l.now) {
			store.flags &^= wire.FlagDeferred // A prompt reply shows that the member can be preferred again.
		}
		member.send(store, member.selectRelay(len(l.backlogBody)))
	}
	backlog.fingerprints, backlog.records = backlog.fingerprints[:0], backlog.records[:0]
}
