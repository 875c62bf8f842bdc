package loadgen

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

// pollingTarget is a memoryTarget whose watches deliver the changes of each interval.
type pollingTarget struct {
	*memoryTarget
	interval time.Duration
	// editEvents changes each batch, of which the snapshot has the index 0, or ends the watch.
	editEvents func(batchIndex int, events []quoreg.Event) ([]quoreg.Event, error)
}

func (p pollingTarget) Watch(
	ctx context.Context, _ int, selection target.Selection, handle func([]quoreg.Event),
) error {
	deliveredCounts := map[string]int{}
	for batchIndex := 0; ctx.Err() == nil; batchIndex++ {
		var events []quoreg.Event
		p.mutex.Lock()
		for _, name := range slices.Sorted(maps.Keys(p.values)) {
			isSelected := slices.Contains(selection.Names, name) ||
				(selection.Names == nil && strings.HasPrefix(name, selection.Prefix))
			if isSelected && p.writeCounts[name] != deliveredCounts[name] {
				deliveredCounts[name] = p.writeCounts[name]
				events = append(events, quoreg.Event{Kind: quoreg.EventPut, Name: name, Value: p.values[name]})
			}
		}
		p.mutex.Unlock()
		events, err := p.editEvents(batchIndex, events)
		if err != nil {
			return err
		}
		if batchIndex == 0 {
			events = slices.Concat([]quoreg.Event{{Kind: quoreg.EventSnapshot}}, events,
				[]quoreg.Event{{Kind: quoreg.EventSynced}})
		}
		handle(events)
		time.Sleep(p.interval)
	}
	return ctx.Err()
}

func keepEvents(_ int, events []quoreg.Event) ([]quoreg.Event, error) { return events, nil }

// runWatchedLoad writes each of 400 records once per second for 2 s.
func runWatchedLoad(t *testing.T, store pollingTarget, watchers Watchers) (result *report.Report) {
	synctest.Test(t, func(t *testing.T) {
		dataset := NewDataset(400)
		dataset.RegionCount = 4
		var generator *Generator
		generator, store.memoryTarget = preloadMemory(t, dataset)
		foreignName := dataset.NamePrefix + "of an earlier run"
		store.values[foreignName], store.writeCounts[foreignName] = nil, 1
		load := newTestLoad(1600, 2*time.Second)
		load.Watchers = watchers
		result = startRun(t, generator, store, load).Wait()
		result.Verdict = generator.Verify(t.Context(), store)
		result.Judge(0)
	})
	return result
}

func TestWatchersReportEventsAndLag(t *testing.T) {
	for interval, expected := range map[time.Duration]report.Status{
		23 * time.Millisecond: report.StatusPass, 83 * time.Millisecond: report.StatusFail,
	} {
		result := runWatchedLoad(t, pollingTarget{interval: interval, editEvents: keepEvents},
			Watchers{AllCount: 1, RegionCount: 8, NameCount: 200})
		milliseconds := report.ToMilliseconds(interval)
		for kind, expectedCount := range map[report.WatchKind]uint64{
			report.WatchAll: 800, report.WatchRegion: 1600, report.WatchNames: 400,
		} {
			events := result.Total.GetEvents(kind)
			expectInRange(t, string(kind)+" lags", events.Count, expectedCount-8, expectedCount+8)
			expectInRange(t, string(kind)+" events", events.CompletedCount, expectedCount*9/10, expectedCount+8)
			expectInRange(t, string(kind)+" p50", events.GetQuantile(0.5), 0.3*milliseconds, 0.7*milliseconds)
			expectInRange(t, string(kind)+" p99", events.GetQuantile(0.99), 0.8*milliseconds, 1.05*milliseconds)
		}
		if last := result.Judgements[len(result.Judgements)-1]; last.Criterion != "Watch lag" ||
			last.Status != expected || !result.Verdict.IsCorrect {
			t.Errorf("interval %v: verdicts = %v, expected correct answers and a watch lag of %s", interval,
				result.Judgements, expected)
		}
	}
}

func TestReportWithoutWatchersDoesNotMentionThem(t *testing.T) {
	result := runWatchedLoad(t, pollingTarget{}, Watchers{})
	var text strings.Builder
	result.WriteText(&text)
	err := json.NewEncoder(&text).Encode(result)
	output := strings.ToLower(text.String() + result.Seconds[0].FormatProgress())
	if err != nil || strings.Contains(output, "event") || strings.Contains(output, "lag") {
		t.Errorf("error = %v, output = %s", err, output)
	}
}

func TestFaultyWatchesFailTheRun(t *testing.T) {
	var oldEvent quoreg.Event
	for expected, editEvents := range map[string]func(int, []quoreg.Event) []quoreg.Event{
		"at the end of its snapshot": func(batchIndex int, events []quoreg.Event) []quoreg.Event {
			return slices.DeleteFunc(events, func(quoreg.Event) bool { return batchIndex == 0 })
		},
		"after the last write": func(batchIndex int, events []quoreg.Event) []quoreg.Event {
			return slices.DeleteFunc(events, func(quoreg.Event) bool { return batchIndex == 90 })
		},
		"backward event": func(batchIndex int, events []quoreg.Event) []quoreg.Event {
			switch batchIndex {
			case 0:
				oldEvent = events[len(events)-1]
			case 90:
				events = append(events, oldEvent)
			}
			return events
		},
		"stray event": func(_ int, events []quoreg.Event) []quoreg.Event {
			return append(events, quoreg.Event{Kind: quoreg.EventDelete, Name: "other"})
		},
	} {
		store := pollingTarget{interval: 20 * time.Millisecond}
		store.editEvents = func(batchIndex int, events []quoreg.Event) ([]quoreg.Event, error) {
			return editEvents(batchIndex, events), nil
		}
		if err := runWatchedLoad(t, store, Watchers{AllCount: 1}).Verdict.Err(); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("verdict = %v, expected %q", err, expected)
		}
	}
}

func TestWatcherSubscribesAgainAndCountsTheOutageAsLag(t *testing.T) {
	var hasFailed atomic.Bool
	store := pollingTarget{interval: 20 * time.Millisecond}
	store.editEvents = func(batchIndex int, events []quoreg.Event) ([]quoreg.Event, error) {
		if batchIndex == 50 && !hasFailed.Swap(true) {
			return nil, errors.New("connection reset")
		}
		return events, nil
	}
	result := runWatchedLoad(t, store, Watchers{AllCount: 1})
	events := result.Total.GetEvents(report.WatchAll)
	expectInRange(t, "failures", events.ErrorCount, 1, 1)
	expectInRange(t, "lags", events.Count, 792, 808)
	expectInRange(t, "p99", events.GetQuantile(0.99), 80, 125)
	if !result.Verdict.IsCorrect || result.FirstError != "watch: connection reset" {
		t.Errorf("verdict = %v, first error = %q", result.Verdict, result.FirstError)
	}
}

func TestWatchersFollowRealCluster(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GroupCount: 1, GatewayCount: 2, TLS: true})
	const bench = "bench --records=4000 --rate=4000 --duration=500ms --warmup=0s --hot-records=1 --timeout=30s " +
		"--max-backlog=30s --json --name-prefix=a[*/ --max-size-records=1 --watch-all=2 --watch-names=3250 "
	for _, flags := range []string{
		"--clients=2", "--readers=8 --gateways=" + strings.Join(localcluster.GetAddresses(cluster.Gateways), ","),
	} {
		var result report.Report
		output, err := cluster.RunCommand(t.Context(), strings.Fields(bench+flags)...)
		if err == nil {
			err = json.Unmarshal([]byte(output.Stdout), &result)
		}
		if err != nil || !result.Verdict.IsCorrect {
			t.Fatalf("%s: error = %v, verdict = %v", flags, err, result.Verdict)
		}
		expectInRange(t, flags+": kinds of watchers", len(result.Total.Events), 2, 2)
		for _, events := range result.Total.Events {
			expectInRange(t, flags+": failures", events.ErrorCount, 0, 0)
		}
	}
	for _, flag := range []string{"--watch-regions=1", "--watch-names=4001", "--watch-all=-1"} {
		if output, err := cluster.RunCommand(t.Context(), strings.Fields(bench+flag)...); output.ExitCode != 2 {
			t.Errorf("%s: exit code = %d (%v), expected 2", flag, output.ExitCode, err)
		}
	}
}
