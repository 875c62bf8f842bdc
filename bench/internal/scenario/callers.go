package scenario

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/testing/loadgen/target"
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
		err := e.addCallRate(fmt.Sprint("put_", callerCount), sessions, entries, putEntry)
		if err == nil {
			err = e.addCallRate(fmt.Sprint("get_", callerCount), sessions, entries, checkEntry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addCallRate divides entries among sessions, and adds the number of calls per second.
func (e *experiment) addCallRate(
	metricName string, sessions []target.Session, entries []quoreg.Entry, call func(target.Session, quoreg.Entry) error,
) error {
	var callers errgroup.Group
	startTime := time.Now()
	for index, session := range sessions {
		callers.Go(func() error {
			for _, entry := range entries[index*callsPerSession:][:callsPerSession] {
				if err := call(session, entry); err != nil {
					return fmt.Errorf("%s: %w", metricName, err)
				}
			}
			return nil
		})
	}
	err := callers.Wait()
	e.result.AddMetric(metricName, float64(len(entries))/time.Since(startTime).Seconds())
	return err
}
