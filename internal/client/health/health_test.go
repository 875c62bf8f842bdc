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
	if actual := group.Rank(now, expectedDelay, 3); actual != expected {
		t.Errorf("Rank after %v = %v, expected %v", now-startTime, actual, expected)
	}
}

func TestMemberWithAFaultRanksLastUntilItsScoreDecays(t *testing.T) {
	for name, recordFault := range map[string]func(*Member){
		"failure": (*Member).RecordFailure,
		"silence": func(m *Member) { m.RecordRequest(startTime - SilenceTimeout - expectedDelay) },
		"overdue": func(m *Member) { m.RecordOverdue(startTime) },
		"stale":   func(m *Member) { m.RecordAnswers(startTime, 10, 10) },
	} {
		t.Run(name, func(t *testing.T) {
			var group Group
			checkRank(t, &group, startTime, healthyOrder)
			for range 1000 {
				recordFault(&group[4])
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
	group[4].RecordOverdue(startTime)
	checkRank(t, &group, startTime, degradedOrder)
	group[4].RecordReply(startTime, expectedDelay)
	checkRank(t, &group, startTime, healthyOrder)
	for range 10_000 {
		group[4].RecordAnswers(startTime, 1000, 1)
	}
	checkRank(t, &group, startTime, healthyOrder)
}

func TestRankPrefersStaleToOverdueToFailedMembers(t *testing.T) {
	var group Group
	group[3].RecordFailure()
	group[4].RecordOverdue(startTime)
	for range 1000 {
		group[0].RecordAnswers(startTime, 1, 1)
	}
	checkRank(t, &group, startTime, [...]int{1, 2, 0, 4, 3})
}
