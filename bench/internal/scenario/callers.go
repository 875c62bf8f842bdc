package scenario

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

// measureBlockingCallers measures the rates of a few callers that each wait for one reply before their next call.
func (e *experiment) measureBlockingCallers(ctx context.Context) error {
	var sessions []target.Session
	for _, callerCount := range []int{4, 16, 64} {
		for len(sessions) < callerCount {
			session, err := e.getTarget(e.result.Tuning).OpenSession(ctx, len(sessions))
			if err != nil {
				return err
			}
			defer session.Close()
			sessions = append(sessions, session)
		}
		entries := buildEntries(fmt.Sprint("callers/", callerCount, "/"), callsPerSession*callerCount)
		err := e.addCallRate(fmt.Sprint("put_", callerCount), callerCount, len(entries), func(index int) error {
			return putEntry(sessions[index%callerCount], entries[index])
		})
		if err != nil {
			return err
		}
		err = e.addCallRate(fmt.Sprint("get_", callerCount), callerCount, len(entries), func(index int) error {
			return checkEntry(sessions[index%callerCount], entries[index])
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addCallRate makes callCount calls, and adds their number per second. Calls whose indexes are equal modulo callerCount
// are consecutive.
func (e *experiment) addCallRate(metricName string, callerCount, callCount int, call func(index int) error) error {
	startTime := time.Now()
	var callers errgroup.Group
	for callerIndex := range callerCount {
		callers.Go(func() (err error) {
			for index := callerIndex; index < callCount && err == nil; index += callerCount {
				err = call(index)
			}
			return err
		})
	}
	if err := callers.Wait(); err != nil {
		return fmt.Errorf("%s: %w", metricName, err)
	}
	e.result.AddMetric(metricName, float64(callCount)/time.Since(startTime).Seconds())
	return nil
}
