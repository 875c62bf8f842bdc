package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/platform"
)

// virtualDeadline is a context that ends at a time of runtime. The code under test only polls it.
type virtualDeadline struct {
	context.Context
	runtime platform.Runtime
	endTime time.Duration
}

func (d virtualDeadline) Err() error {
	if d.runtime.Now() >= d.endTime {
		return context.DeadlineExceeded
	}
	return nil
}

// countScannedNames scans with timeout per page, and repeats a failed page. It returns -1 after 100 attempts.
func (s *schedule) countScannedNames(caller *client, request coordinator.ScanRequest, timeout time.Duration) int {
	result, hasEnded := -1, false
	caller.Go(func() {
		for attemptCount, nameCount := 0, 0; attemptCount < 100 && result < 0; attemptCount++ {
			ctx := virtualDeadline{context.Background(), caller, caller.Now() + timeout}
			if page, err := caller.coordinator.ScanPage(ctx, request); err == nil {
				request.Cursor, nameCount = page.NextCursor, nameCount+len(page.Entries)
				if request.Cursor == 0 {
					result = nameCount
				}
			}
		}
		hasEnded = true
	})
	s.waitUntil("the scan to end", func() bool { return hasEnded })
	return result
}

func TestF146ShortDeadlinesRefreshTheDirectory(t *testing.T) {
	const timeout = 50 * time.Millisecond
	runOneSeed(t, 2, func(s *schedule) {
		s.seeds = listAddresses(s.groups[1])
		reader, scanner, name := s.connectClient(), s.connectClient(), s.listNamesOfShard(0, 1)[0]
		put := s.runOperation(reader, coordinator.KindPut, name)
		s.runCommand(s.newGroupRemove(getGroupID(s.groups[0])))
		reader.timeout = timeout
		for range 10 {
			reader.startOperation(coordinator.KindGet, name)
			s.RunFor(2 * timeout)
		}
		s.expectValue(s.runOperation(reader, coordinator.KindGet, name), put)
		if actual := s.countScannedNames(scanner, coordinator.ScanRequest{}, timeout); actual != 1 {
			s.t.Errorf("the scan found %d names, expected 1", actual)
		}
	})
}

func TestF147DeadlineShortensAPageOfASelectiveScan(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.putValues(caller, append(listNames("driver", 100), "trip/1"), 2000)
		s.network.Conditions.Latency = 10 * time.Millisecond
		if actual := s.countScannedNames(caller, coordinator.ScanRequest{Prefix: "trip/"}, 90*time.Millisecond); actual != 1 {
			s.t.Errorf("the scan found %d names, expected 1", actual)
		}
	})
}
