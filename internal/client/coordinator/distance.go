package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// computeNearLimit returns the longest round trip that is no worse than that of the nearest quorum, apart from noise.
// It sorts roundTrips.
func computeNearLimit(roundTrips []time.Duration) time.Duration {
	if len(roundTrips) <= quorum.Size {
		return never
	}
	slices.Sort(roundTrips)
	nearest := roundTrips[quorum.Size-1]
	return nearest + min(max(nearest/2, minRoundTripTolerance), maxRoundTripTolerance)
}

// sortByDistance reorders the member indexes in order: first those in Config.Zone, then the other near
// ones, and then the distant ones by their round trip. Equal members keep the order on which all coordinators agree.
func (t *memberTable) sortByDistance(order []int) {
	var roundTrips, costs [quorum.MemberCount]time.Duration
	for position, memberIndex := range order {
		costs[memberIndex] = t.timed.byIndex[memberIndex].roundTrip.average
		roundTrips[position] = costs[memberIndex]
	}
	nearLimit := computeNearLimit(roundTrips[:len(order)])
	for _, memberIndex := range order {
		switch {
		case costs[memberIndex] > nearLimit:
		case t.isInOwnZone(memberIndex):
			costs[memberIndex] = -1
		default:
			costs[memberIndex] = 0
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(costs[a], costs[b]) })
}

func (t *memberTable) isInOwnZone(memberIndex int) bool {
	return t.config.Zone != "" && t.config.Zone == t.description.Members[memberIndex].Zone
}
