package coordinator

import "time"

// roundTripMeter times one query of a member at a time, whether or not a batch still waits for its reply.
type roundTripMeter struct {
	// sequence is that of the timed query, or 0.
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

// diagnoseMembers logs the members that have become slow or have recovered.
func (l *loop) diagnoseMembers() {
	l.diagnosisTime = l.now + diagnosisInterval
	fastest := maxRetryDelay
	for member := range l.listMembers {
		if member.roundTrip.sampleTime != 0 {
			fastest = min(fastest, member.roundTrip.average)
		}
	}
	for member := range l.listMembers {
		limit := slowRoundTrip + slowFactor*fastest
		if member.isSlow {
			limit /= 2
		}
		isSlow := member.roundTrip.average > limit || member.health.HasOutage(l.now, member.queue.getExpectedDelay())
		if isSlow != member.isSlow && l.index == 0 {
			member.logDiagnosis(isSlow)
		}
		member.isSlow = isSlow
	}
}

// logDiagnosis writes in the background, because a full log pipe must not stop the loop.
func (m *link) logDiagnosis(isSlow bool) {
	config, failure := m.queue.loop.config, m.getFailure()
	logger := config.Logger.With("address", m.getAddress(), "group", m.queue.group.ID,
		"round_trip", m.roundTrip.average)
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

// listMembers iterates over the links of the queues for small values.
func (l *loop) listMembers(yield func(*link) bool) {
	for _, queue := range l.openQueues {
		for memberIndex := range queue.links {
			if !queue.isBulk && !yield(&queue.links[memberIndex]) {
				return
			}
		}
	}
}
