package gateway

import "time"

// deferredWrite is the first access of a run of plain writes that waits until a close could have arrived (R24).
type deferredWrite struct {
	first    *access
	deadline time.Duration
	// startTime is 0 until the end of the turn that has added the write, because that turn may yet read the socket.
	startTime time.Duration
}

func (s *scheduler) deferWrite(first *access, deadline time.Duration) {
	first.isRunnable = false
	s.deferredWrites = append(s.deferredWrites, deferredWrite{first: first, deadline: deadline})
}

// startDeferredWrites follows the reads of a turn. It starts the writes that have waited for the input that the socket
// had held back when they were deferred. They are not deferred for later input, which may never end.
func (s *scheduler) startDeferredWrites() {
	socket := s.calls.socket
	for index := len(s.deferredWrites) - 1; index >= 0 && s.deferredWrites[index].startTime == 0; index-- {
		s.deferredWrites[index].startTime = max(time.Duration(socket.deferralEndTime.Load()), s.clock.now)
	}
	for len(s.deferredWrites) > 0 {
		next := s.deferredWrites[0]
		if next.startTime > s.clock.now && !socket.isPeerClosed.Load() {
			s.clock.scheduleTurn(next.startTime)
			break
		}
		s.startRun(next.first, next.deadline).isRetry = true
		s.deferredWrites = s.deferredWrites[1:]
	}
	if len(s.deferredWrites) == 0 {
		s.deferredWrites = nil
	}
	s.calls.submitCalls()
}
