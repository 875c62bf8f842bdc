package namecount

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// slowSource ends each count with err after duration. Without a quorum, that is the timeout.
type slowSource struct {
	duration time.Duration
	err      error
}

func (s slowSource) CountNames(context.Context) (coordinator.NameCounts, error) {
	time.Sleep(s.duration)
	return coordinator.NameCounts{}, s.err
}

// lastEndedCounts holds each state of Counter.lastEnded.
var lastEndedCounts = map[string]*countRequest{"none": nil, "successful": {}, "failed": {err: register.ErrUnavailable}}

func TestCountBehindAFailingOneEndsAtItsOwnTimeout(t *testing.T) {
	const timeout = time.Second
	for name, lastEnded := range lastEndedCounts {
		synctest.Test(t, func(t *testing.T) {
			source := slowSource{duration: timeout, err: register.ErrUnavailable}
			counter := Counter{source: source, timeout: timeout, lastEnded: lastEnded}
			<-counter.scheduleCount().started
			startTime := time.Now()
			_, err := counter.CountNames()
			elapsed := time.Since(startTime)
			if !errors.Is(err, register.ErrUnavailable) || elapsed > timeout+MinCountInterval {
				t.Errorf("last count %s: CountNames = %v after %v, expected %v within the timeout",
					name, err, elapsed, register.ErrUnavailable)
			}
			<-counter.latest.done
		})
	}
}

func TestSlowCountsOfAHealthyClusterSucceed(t *testing.T) {
	const timeout = time.Second
	for name, lastEnded := range lastEndedCounts {
		synctest.Test(t, func(t *testing.T) {
			source := slowSource{duration: 3 * timeout}
			counter := Counter{source: source, timeout: timeout, lastEnded: lastEnded}
			var callers sync.WaitGroup
			for index := range 2 {
				callers.Go(func() {
					if _, err := counter.CountNames(); err != nil {
						t.Errorf("last count %s: count %d = %v, expected no error", name, index, err)
					}
				})
				synctest.Wait()
			}
			callers.Wait()
			<-counter.latest.done
		})
	}
}
