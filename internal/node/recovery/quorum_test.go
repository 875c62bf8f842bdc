package recovery

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/node/replication"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const startTime = time.Hour

// newTestRound returns a round of member 0. members has one letter per member: S has answered while serving, T with a
// trusted disk and U with an untrusted one, R refuses connections, and N has not answered.
func newTestRound(members string) *round {
	a := &attempt{
		Config: Config{GracePeriod: DefaultGracePeriod}, start: &replica.Snapshot{IsTrusted: members[0] == 'T'},
	}
	r := a.newRound(nil)
	for _, peer := range r.sources {
		peer.lastReplyTime = startTime
		switch letter := members[peer.index]; letter {
		case 'S':
			peer.answer = &probeReply{Message: wire.ProbeReply{IsTrusted: true}}
			peer.answer.Message.State = wire.StateServing
		case 'T', 'U':
			peer.answer = &probeReply{Message: wire.ProbeReply{IsTrusted: letter == 'T'}}
		case 'R':
			peer.failure = platform.ErrConnectionRefused
		}
	}
	return r
}

// reportSilence makes members 1 and 2 describe their heartbeats to member 4.
func reportSilence(first, second wire.Silence) func(*round, time.Duration) {
	return func(r *round, _ time.Duration) {
		r.contacts[1].lastProbe.Silence[4], r.contacts[2].lastProbe.Silence[4] = first, second
	}
}

// replyInStep3 makes member 4 reply continuously during a transfer, and calls update with its source.
func replyInStep3(update func(peer *source, now time.Duration)) func(*round, time.Duration) {
	return func(r *round, now time.Duration) {
		r.receiver, r.contacts[4].lastReplyTime = replication.NewReceiver(nil), now
		update(r.sources[3], now)
	}
}

func TestCheckQuorum(t *testing.T) {
	const never = 10 * DefaultGracePeriod
	longSilence := wire.Silence{Duration: DefaultGracePeriod, HasContact: true}
	for name, testCase := range map[string]struct {
		members string
		// update runs before each check.
		update func(r *round, now time.Duration)
		// expectedDelay is the time after which the round is complete.
		expectedDelay time.Duration
	}{
		"three serving peers":       {members: "USSSN"},
		"two serving peers":         {members: "USSRR", expectedDelay: never},
		"two trusted disks":         {members: "TTUUU", expectedDelay: never},
		"others untrusted or dead":  {members: "TTSUR"},
		"silent peer":               {members: "TSSRN", expectedDelay: DefaultGracePeriod},
		"peer silent toward others": {"TSSRN", reportSilence(longSilence, longSilence), 200 * time.Millisecond},
		"witness without contact":   {"TSSRN", reportSilence(longSilence, wire.Silence{}), 200 * time.Millisecond},
		"witness in contact": {
			"TSSRN", reportSilence(longSilence, wire.Silence{HasContact: true}), DefaultGracePeriod,
		},
		"slow peer in step 1": {
			"TSSRN", func(r *round, now time.Duration) { r.contacts[4].lastReplyTime = now }, DefaultGracePeriod,
		},
		"peer that keeps transferring": {"TSSRN", replyInStep3(func(*source, time.Duration) {}), never},
		"peer that transfers after a failure": {"TSSRN", replyInStep3(func(peer *source, now time.Duration) {
			peer.hasFailed, peer.lastChunkTime = true, now
		}), never},
		"peer that has sent everything and does not count": {"TSSRT", replyInStep3(func(peer *source, _ time.Duration) {
			peer.hasSentRecords, peer.hasSentDirectory, peer.round.observed[4].CommitSequence = true, true, 1
		}), DefaultGracePeriod},
		"peer that answers only probes": {
			"TSSRN", replyInStep3(func(peer *source, _ time.Duration) { peer.hasFailed = true }), DefaultGracePeriod,
		},
		"peer that has replied only to this node": {"TSSRN", func(r *round, now time.Duration) {
			reportSilence(longSilence, longSilence)(r, now)
			r.contacts[4].hasReplied = true
		}, DefaultGracePeriod},
		"superseded incarnation": {
			"USSSR", func(r *round, _ time.Duration) { r.sources[0].answer.Stamp.View[3] = register.Tag{Counter: 2} }, never,
		},
		"rolled-back peer": {"TTTRR", func(r *round, _ time.Duration) { r.observed[2].CommitSequence = 1 }, never},
	} {
		r, delay := newTestRound(testCase.members), time.Duration(0)
		for ; delay < never; delay += checkInterval {
			if testCase.update != nil {
				testCase.update(r, startTime+delay)
			}
			if r.checkQuorum(r.start, startTime+delay) {
				break
			}
		}
		if delay != testCase.expectedDelay {
			t.Errorf("%s: round of %s ends after %v, expected %v", name, testCase.members, delay, testCase.expectedDelay)
		}
	}
}
