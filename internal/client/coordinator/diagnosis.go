package coordinator

import "time"

// roundTripMeter times one query of a member at a time, whether or not a batch still waits for its reply.
type roundTripMeter struct {
	// sequence is the sequence number of the timed query. It is 0 while no query is timed.
	sequence                      uint64
	sendTime, sampleTime, average time.Duration
}

func (r *roundTripMeter) needsProbe(now time.Duration) bool {
	return r.sendTime == 0 || now-r.sendTime >= probeInterval
}

func (r *roundTripMeter) recordRequest(sequence uint64, now time.Duration) {
	if r.sequence == 0 || r.needsProbe(now) {
		r.sequence, r.sendTime = sequence, now
	}
}

// recordReply weights a sample by the time since the previous one, so the average covers about a second at any rate.
func (r *roundTripMeter) recordReply(sequence uint64, now time.Duration) {
	if sequence != r.sequence || sequence == 0 {
		return
	}
	weight := min((now - r.sampleTime).Seconds(), 1)
	if r.sampleTime == 0 {
		weight = 1
	}
	r.average += time.Duration(weight * float64(now-r.sendTime-r.average))
	r.sequence, r.sampleTime = 0, now
}

// slowMemberDetector compares the round trips of the members, and sets member.isSlow.
type slowMemberDetector struct {
	*loopContext
	groups *groupTable
	// isReporting enables the log records and the statistics. It is set for the first loop, which is always active.
	isReporting bool
	// diagnosisTime is the time at which diagnoseMembers is next due.
	diagnosisTime time.Duration
}

// diagnoseMembers logs the members that have become slow or have recovered.
func (d *slowMemberDetector) diagnoseMembers() {
	d.diagnosisTime = d.now + diagnosisInterval
	fastest := maxRetryDelay
	for m := range d.groups.listMembers {
		if m.roundTrip.sampleTime != 0 {
			fastest = min(fastest, m.roundTrip.average)
		}
	}
	for m := range d.groups.listMembers {
		// Without shards, no request would show that the member has recovered.
		if !d.groups.sets[m.id.setIndex].groups[m.id.sectionIndex].members.description.hasShards {
			m.isSlow, m.roundTrip = false, roundTripMeter{}
			continue
		}
		limit := slowRoundTrip + slowFactor*fastest
		if m.isSlow {
			limit /= 2
		}
		isSlow := m.roundTrip.average > limit || m.hasOutage()
		if isSlow != m.isSlow && d.isReporting {
			m.logDiagnosis(isSlow)
		}
		m.isSlow = isSlow
	}
}

// logDiagnosis writes in the background, because a full log pipe must not stop the loop.
func (m *member) logDiagnosis(isSlow bool) {
	config, failure := m.config, m.getFailure()
	logger := config.Logger.With("address", m.address, "group", m.target.Group, "round_trip", m.roundTrip.average)
	config.Runtime.Go(func() {
		switch {
		case !isSlow:
			logger.Info("member has recovered")
		case failure != nil:
			logger.Warn("member is slow", "error", failure)
		default:
			logger.Warn("member is slow")
		}
	})
}
