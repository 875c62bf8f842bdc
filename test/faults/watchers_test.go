package faults

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/history"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	// firstWatcherID distinguishes the watchers from the callers in the report of a violation.
	firstWatcherID = 1000
	// rejoinInterval is the time for which a late joiner follows a watch after its snapshot.
	rejoinInterval = 2 * time.Second
)

// watcherSet records the watches of a workload.
type watcherSet struct {
	*workload
	ctx      context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	watchers []*recordedWatcher
	// mayLoseGateways is set while a gateway restarts, which ends its watches.
	mayLoseGateways atomic.Bool
}

// recordedWatcher subscribes again whenever its watch ends.
type recordedWatcher struct {
	store     target.Watchable
	selection target.Selection
	// rejoins ends each watch after rejoinInterval, so that snapshots are taken during the faults.
	rejoins bool

	mutex   sync.Mutex
	watches []history.Watch
	// lastEvents and isSynced describe the last of watches.
	lastEvents map[string]history.Event
	isSynced   bool
}

// startWatchers follows all names, a prefix and single names, each through a Go client and through a gateway.
func (w *workload) startWatchers(gatewayAddresses []string) *watcherSet {
	set := &watcherSet{workload: w}
	set.ctx, set.cancel = context.WithCancel(w.t.Context())
	w.t.Cleanup(set.stopWatchers)
	selections := []target.Selection{{}, {Prefix: w.prefix + "1"}, {Names: w.names[:workloadNameCount/4]}}
	for index, selection := range selections {
		gateway := target.RESP{Addresses: gatewayAddresses[index:][:1], TLS: w.cluster.GatewayTLS}
		for _, store := range []target.Watchable{target.Clients{w.clients[index]}, gateway} {
			set.startWatcher(&recordedWatcher{store: store, selection: selection})
			if index == 0 { // It shares the subscription of the previous watcher.
				selection := target.Selection{Prefix: w.prefix}
				set.startWatcher(&recordedWatcher{store: store, selection: selection, rejoins: true})
			}
		}
	}
	return set
}

func (s *watcherSet) startWatcher(watcher *recordedWatcher) {
	clientID := firstWatcherID + len(s.watchers)
	s.watchers = append(s.watchers, watcher)
	s.tasks.Go(func() {
		for ; s.ctx.Err() == nil; time.Sleep(scanInterval) {
			s.runWatch(watcher, clientID)
		}
	})
}

func (s *watcherSet) stopWatchers() {
	s.cancel()
	s.tasks.Wait()
}

func (s *watcherSet) readClock() int64 { return int64(time.Since(s.startedAt)) }

func (w *recordedWatcher) isSelected(name string) bool {
	if len(w.selection.Names) > 0 {
		return slices.Contains(w.selection.Names, name)
	}
	return strings.HasPrefix(name, w.selection.Prefix)
}

func (w *recordedWatcher) appendEvent(event history.Event) {
	watch := &w.watches[len(w.watches)-1]
	watch.Events = append(watch.Events, event)
}

func (s *watcherSet) runWatch(w *recordedWatcher, clientID int) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	w.mutex.Lock()
	w.watches = append(w.watches, history.Watch{ClientID: clientID, IsSelected: w.isSelected})
	w.lastEvents, w.isSynced = map[string]history.Event{}, false
	w.mutex.Unlock()
	startTime := s.readClock()
	err := w.store.Watch(ctx, 0, w.selection, func(events []quoreg.Event) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for _, event := range events {
			switch event.Kind {
			case quoreg.EventSnapshot:
			case quoreg.EventSynced:
				w.isSynced = true
				w.appendEvent(history.Event{Kind: history.EventComplete, Since: startTime, Time: s.readClock()})
				if w.rejoins {
					time.AfterFunc(rejoinInterval, cancel)
				}
			default:
				recorded := s.convertEvent(event)
				w.lastEvents[recorded.Name] = recorded
				w.appendEvent(recorded)
			}
		}
	})
	if _, isGateway := w.store.(target.RESP); ctx.Err() == nil && (!isGateway || !s.mayLoseGateways.Load()) {
		s.t.Errorf("watch %d ended with %v at %v, expected it to continue", clientID, err, time.Since(s.startedAt))
	}
}

func (s *watcherSet) convertEvent(event quoreg.Event) history.Event {
	recorded := history.Event{Kind: history.EventPut, Name: strings.Clone(event.Name), Time: s.readClock()}
	if event.Kind == quoreg.EventDelete {
		recorded.Kind = history.EventDelete
	}
	if valueID := s.decodeValue(event.Name, event.Value); valueID != 0 {
		recorded.Value = strconv.FormatUint(valueID, 10)
	}
	if !event.Timestamp.IsZero() {
		recorded.Timestamp = uint64(event.Timestamp.UnixMicro())
	}
	return recorded
}

// waitForDelivery returns when each watcher has, for each of names, the result of a read by reader or a newer version.
// It records that as an EventComplete, which the history then checks without trusting the timestamps.
func (s *watcherSet) waitForDelivery(reader *quoreg.Client, names []string) {
	s.t.Helper()
	since := s.readClock()
	var waits sync.WaitGroup
	for index, watcher := range s.watchers {
		missing := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			return watcher.rejoins || !watcher.isSelected(name)
		})
		waits.Go(func() {
			for deadline := time.Now().Add(progressTimeout); len(missing) > 0 && !s.t.Failed(); {
				results := reader.GetMany(s.t.Context(), missing)
				time.Sleep(burstInterval) // The watcher needs this time to reach the results.
				missing = s.removeDeliveredNames(watcher, missing, results, since)
				if len(missing) > 0 && time.Now().After(deadline) {
					s.t.Errorf("watch %d lacks the last writes of %q after %v", firstWatcherID+index, missing,
						progressTimeout)
				}
			}
		})
	}
	waits.Wait()
}

func (s *watcherSet) removeDeliveredNames(
	w *recordedWatcher, names []string, results []quoreg.Result, since int64,
) (missing []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, result := range results {
		last, hasEvent := w.lastEvents[names[index]]
		read := s.convertEvent(quoreg.Event{Name: names[index], Value: result.Value, Timestamp: result.Version})
		isFound := hasEvent && last.Kind == history.EventPut
		isDelivered := errors.Is(result.Err, quoreg.ErrNotFound) && !isFound
		if result.Err == nil {
			isDelivered = (isFound && last.Value == read.Value) ||
				(read.Timestamp != 0 && last.Timestamp > read.Timestamp)
		}
		if isDelivered && w.isSynced {
			w.appendEvent(history.Event{Kind: history.EventComplete, Name: names[index], Since: since, Time: read.Time})
		} else {
			missing = append(missing, names[index])
		}
	}
	return missing
}

// checkWatches stops the watchers, and checks their events together with operations.
func (s *watcherSet) checkWatches(operations []history.Operation) {
	s.stopWatchers()
	var watches []history.Watch
	for index, watcher := range s.watchers {
		counts := map[history.EventKind]int{}
		for _, watch := range watcher.watches {
			for _, event := range watch.Events {
				counts[event.Kind]++
			}
		}
		s.t.Logf("watch %d: subscriptions=%d values=%d deletions=%d completions=%d", firstWatcherID+index,
			len(watcher.watches), counts[history.EventPut], counts[history.EventDelete], counts[history.EventComplete])
		if len(counts) < 3 {
			s.t.Errorf("watch %d lacks a kind of event, expected values, deletions and completions",
				firstWatcherID+index)
		}
		watches = append(watches, watcher.watches...)
	}
	testkit.RequireNoError(s.t, history.CheckWithWatches(operations, watches, 10*progressTimeout))
	requireLostEventIsRejected(s.t, operations, watches[0])
}

// requireLostEventIsRejected shows that the check can fail: it removes the last value of one name from watch.
func requireLostEventIsRejected(t *testing.T, operations []history.Operation, watch history.Watch) {
	lastEvents := map[string]history.Event{}
	for _, event := range watch.Events {
		if event.Kind != history.EventComplete {
			lastEvents[event.Name] = event
		}
	}
	name := operations[slices.IndexFunc(operations, func(write history.Operation) bool {
		isAcknowledged := write.Kind == history.KindPut && write.Outcome == history.OutcomeSuccess
		return isAcknowledged && write.Value == lastEvents[write.Name].Value
	})].Name
	watch.IsSelected = func(other string) bool { return other == name }
	watch.Events = slices.DeleteFunc(slices.Clone(watch.Events), func(event history.Event) bool {
		return event.Name != name || event == lastEvents[name]
	})
	operations = slices.DeleteFunc(slices.Clone(operations), func(operation history.Operation) bool {
		return operation.Name != name
	})
	err := history.CheckWithWatches(operations, []history.Watch{watch}, progressTimeout)
	if !errors.Is(err, history.ErrNotLinearizable) {
		t.Errorf("check of a watch without the last value of %q = %v, expected ErrNotLinearizable", name, err)
	}
}
