package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// wrongClockOffset exceeds the minute by which a timestamp may be ahead of a clock (R23).
const wrongClockOffset = 65 * time.Second

// startTimestamped starts a PutAt or DeleteAt whose timestamp is ahead of the correct time by offset.
func (c *client) startTimestamped(kind coordinator.Kind, name string, offset time.Duration) *operation {
	started := &operation{kind: kind, name: name, timestamp: c.cluster.getTimestamp(offset)}
	c.submit(started)
	return started
}

func TestTwoWrongClocksDoNotDecideValidity(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		setters := []func(time.Duration){caller.setClockOffset}
		for _, member := range s.groups[0] {
			setters = append(setters, member.setClockOffset)
		}
		for index, setFirstOffset := range setters {
			for _, setSecondOffset := range setters[index:] {
				for _, offset := range []time.Duration{-wrongClockOffset, wrongClockOffset, 0} {
					setFirstOffset(offset)
					setSecondOffset(offset)
					s.expectResult(nil, caller.startTimestamped(coordinator.KindPutAt, testName, 0))
					s.expectResult(register.ErrInvalidArgument,
						caller.startTimestamped(coordinator.KindPutAt, testName, wrongClockOffset))
				}
			}
		}
	})
}

func TestValidityNeedsAThirdClock(t *testing.T) {
	for _, delay := range []time.Duration{30 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runSchedule(t, 1, func(s *schedule) {
				a, b, _, d, e := s.getMembers()
				caller := s.connectClient()
				s.runThrough(caller, coordinator.KindPut, s.groups[0][:quorum.Size]...)
				a.setClockOffset(-wrongClockOffset)
				b.setClockOffset(-wrongClockOffset)
				e.crash()
				putAt := caller.startTimestamped(coordinator.KindPutAt, testName, 0)
				for !putAt.hasEnded() && s.Err() == nil {
					replies := s.holdPackets(isFrom(d.address), hasFrame, isReply)
					s.RunFor(delay)
					replies.Release()
				}
				s.expectResult(nil, putAt)

				d.crash()
				putAt = caller.startTimestamped(coordinator.KindPutAt, testName, 0)
				s.expectResult(register.ErrUnavailable, putAt)
				if expected := "clocks disagree"; !strings.Contains(putAt.err.Error(), expected) {
					s.t.Errorf("error = %q, expected it to contain %q", putAt.err, expected)
				}
				s.runOperation(caller, coordinator.KindPut, testName)
			})
		})
	}
}
