package health

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
)

const (
	startTime     = time.Hour
	expectedDelay = 5 * time.Millisecond
)

// These are the ranks from member 3, while member 4 is healthy and while it is not.
var healthyOrder, degradedOrder = [...]int{3, 4, 0, 1, 2}, [...]int{3, 0, 1, 2, 4}

func checkRank(t *testing.T, group *Group, now time.Duration, expected [quorum.MemberCount]int) {
	t.Helper()
	if actual, _ := group.Rank(now, expectedDelay, 3); actual != expected {
		t.Errorf("Rank after %v = %v, expected %v", now-startTime, actual, expected)
	}
}

func TestMemberWithAFaultRanksLastUntilItsScoreDecays(t *testing.T) {
	for name, recordFault := range map[string]func(m *Member, now time.Duration){
		"failure": func(m *Member, _ time.Duration) { m.RecordFailure() },
		"silence": (*Member).RecordRequest,
		"overdue": func(m *Member, now time.Duration) { m.RecordOverdue(now, now-expectedDelay) },
		"stale":   func(m *Member, now time.Duration) { m.RecordAnswers(now, 10, 10) },
	} {
		t.Run(name, func(t *testing.T) {
			var group Group
			checkRank(t, &group, startTime, healthyOrder)
			for now := startTime - time.Second; now <= startTime; now += time.Millisecond {
				recordFault(&group[4], now)
			}
			checkRank(t, &group, startTime, degradedOrder)
			group[4].RecordReply(startTime, expectedDelay)
			checkRank(t, &group, startTime, degradedOrder)
			checkRank(t, &group, startTime+maxScore, healthyOrder)
		})
	}
}

func TestOneLateReplyAndRareOldTagsAreTolerated(t *testing.T) {
	var group Group
	group[4].RecordOverdue(startTime, startTime-expectedDelay)
	checkRank(t, &group, startTime, degradedOrder)
	group[4].RecordReply(startTime, expectedDelay)
	checkRank(t, &group, startTime, healthyOrder)
	for now := startTime; now <= startTime+maxScore; now += time.Millisecond {
		group[4].RecordAnswers(now, 1000, 1)
	}
	checkRank(t, &group, startTime+maxScore, healthyOrder)
}

func TestRankPrefersStaleToOverdueToFailedMembers(t *testing.T) {
	var group Group
	group[3].RecordFailure()
	group[4].RecordOverdue(startTime, startTime-expectedDelay)
	for now := startTime - time.Second; now <= startTime; now += time.Millisecond {
		group[0].RecordAnswers(now, 1, 1)
	}
	checkRank(t, &group, startTime, [...]int{1, 2, 0, 4, 3})
}
