package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// runLargeWatchSchedule runs steps on one group with room for a few MiB.
func runLargeWatchSchedule(t *testing.T, steps func(s *schedule, writer *client)) {
	t.Parallel()
	config := newTestConfig()
	config.storage.MinSegmentBytes = 4 << 20
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(1)
		steps(s, s.connectClient())
	})
}

// putNames writes nameCount names with prefix, 64 at a time.
func (s *schedule) putNames(writer *client, prefix string, nameCount, paddingBytes int) {
	var puts []*operation
	for index := range nameCount {
		puts = append(puts, &operation{
			kind: coordinator.KindPut, name: fmt.Sprint(prefix, index), paddingBytes: paddingBytes,
		})
	}
	for chunk := range slices.Chunk(puts, 64) {
		s.requireSuccess(writer, chunk)
	}
}

func (s *schedule) expectWatchError(w *watcher, expected error, text string) {
	s.t.Helper()
	w.resume()
	if !errors.Is(w.err, expected) || !strings.Contains(w.err.Error(), text) {
		s.t.Fatalf("the watch has the error %v, expected %v with %q", w.err, expected, text)
	}
}

// The hints exceed what a node keeps for a client, so its streams end and the listings need several credits.
func TestPausedWatchClientDelaysNoWriteAndMissesNone(t *testing.T) {
	runLargeWatchSchedule(t, func(s *schedule, writer *client) {
		engine := s.connectEngine()
		w := s.syncWatcher(engine, allNames)
		engine.client.Pause()
		s.putNames(writer, strings.Repeat("x", register.MaxNameBytes-4), 2200, 0)
		s.RunFor(settleDuration)
		engine.client.Resume()
		s.expectComplete(w, 3*time.Second)
		if stats := engine.Stats(); stats.StreamRestartCount != quorum.MemberCount {
			s.t.Errorf("stats = %+v, expected one restart of each stream", stats)
		}
	})
}

func TestSlowWatcherGetsLatestVersions(t *testing.T) {
	runLargeWatchSchedule(t, func(s *schedule, writer *client) {
		const nameCount, roundCount = 3, 20
		engine := s.connectEngine()
		slow, fast := s.syncWatcher(engine, allNames), s.syncWatcher(engine, allNames)
		slow.pause()
		for range roundCount {
			s.putNames(writer, "driver/", nameCount, 0)
			s.RunFor(eventDelay)
		}
		slow.resume()
		s.expectComplete(slow, 0)
		if len(slow.events) != nameCount || len(fast.events) != nameCount*roundCount {
			s.t.Errorf("the watchers have %d and %d events, expected %d and %d",
				len(slow.events), len(fast.events), nameCount, nameCount*roundCount)
		}
	})
}

func TestWatchSnapshotMayExceedLimitButChangesMayNot(t *testing.T) {
	runLargeWatchSchedule(t, func(s *schedule, writer *client) {
		const maxBytes, nameCount, valueBytes = 4 << 20, 200, 30 << 10
		s.putNames(writer, "driver/", nameCount, valueBytes)
		engine := s.connectClient().startWatchEngine(watch.Config{MaxPendingBytes: maxBytes})
		slow := engine.startWatcher(allNames)
		slow.pause()
		s.RunFor(time.Second)
		slow.resume()
		s.waitUntil("the synced marker", slow.isSynced)

		fast := s.syncWatcher(engine, allNames)
		slow.pause()
		slow.expectsError = true
		s.putNames(writer, "driver/", nameCount, valueBytes)
		s.RunFor(eventDelay)
		s.putNames(writer, "driver/", 1, 0)
		s.expectComplete(fast, eventDelay)
		s.expectWatchError(slow, watch.ErrLimit, "the limit is 4194304")
	})
}

func TestWatchLimitsEndOnlyTheLargestWatcher(t *testing.T) {
	for text, config := range map[string]watch.Config{
		"pending events of all watchers": {MaxTotalPendingBytes: 20_000}, "watched names": {MaxTableBytes: 20_000},
	} {
		t.Run(text, func(t *testing.T) {
			runLargeWatchSchedule(t, func(s *schedule, writer *client) {
				engine := s.connectClient().startWatchEngine(config)
				large := s.syncWatcher(engine, watch.Selector{Name: "rider/", IsPrefix: true})
				small := s.syncWatcher(engine, watch.Selector{Name: "driver/", IsPrefix: true})
				large.expectsError = true
				large.pause()
				small.pause()
				s.putNames(writer, "driver/", 10, 0)
				s.putNames(writer, "rider/", 200, 0)
				s.putNames(writer, "driver/", 20, 0)
				s.RunFor(2 * wire.WatchHeartbeatInterval)
				s.expectWatchError(large, watch.ErrLimit, text)
				small.resume()
				s.expectComplete(small, 0)
			})
		})
	}
}

func TestWatchersShareLargeValue(t *testing.T) {
	runLargeWatchSchedule(t, func(s *schedule, writer *client) {
		const valueBytes = 30 << 10
		engine := s.connectClient().startWatchEngine(watch.Config{MaxTotalPendingBytes: 2 * valueBytes})
		var watchers []*watcher
		for range 5 {
			watchers = append(watchers, s.syncWatcher(engine, allNames))
			watchers[len(watchers)-1].pause()
		}
		for range 3 {
			s.putNames(writer, "driver/", 1, valueBytes)
			s.RunFor(time.Second)
		}
		for _, w := range watchers {
			w.resume()
			s.expectEventKinds(w, watch.EventPut)
		}
		if pendingBytes := engine.Stats().PendingBytes; pendingBytes != 0 {
			s.t.Errorf("PendingBytes = %d, expected 0", pendingBytes)
		}
	})
}

func TestClosedWatchersLeaveNoState(t *testing.T) {
	runLargeWatchSchedule(t, func(s *schedule, writer *client) {
		s.putNames(writer, "driver/", 100, 0)
		engine := s.connectEngine()
		all, one := s.syncWatcher(engine, allNames), s.syncWatcher(engine, testSelector, watch.Selector{Name: "absent"})
		all.pause()
		s.putNames(writer, "driver/", 100, 0)
		s.RunFor(eventDelay)
		all.stop()
		one.Remove(watch.Selector{Name: "absent"})
		s.RunFor(eventDelay)
		initial := engine.Stats()
		s.putNames(writer, "driver/", 100, 0)
		s.expectComplete(one, eventDelay)
		if stats := engine.Stats(); stats.NameCount != 1 || stats.HintCount-initial.HintCount != quorum.MemberCount {
			s.t.Errorf("stats = %+v after %d hints, expected one name and its 5 hints", stats, initial.HintCount)
		}
		one.stop()
		s.RunFor(10 * time.Second)
		stats := engine.Stats()
		if stats.WatcherCount+stats.SelectorCount+stats.TableBytes+stats.PendingBytes+stats.StreamCount > 0 {
			s.t.Errorf("stats = %+v, expected no watcher, memory or stream", stats)
		}
	})
}

func TestWatchOfOtherGroupsContinuesWithoutQuorum(t *testing.T) {
	runOneSeed(t, 2, func(s *schedule) {
		writer, engine := s.connectClient(), s.connectEngine()
		s.requireSuccess(writer, newOperations(coordinator.KindPut, s.listNamePerShard()))
		applyToAll((*machine).crash, s.groups[0][:quorum.Size]...)
		w, names := engine.startWatcher(allNames), s.listNamesOfGroup(s.groups[1])
		s.RunFor(time.Second)
		s.requireSuccess(writer, newOperations(coordinator.KindPut, names))
		s.RunFor(eventDelay)
		if len(w.events) != 2*len(names) || w.isSynced() || engine.Stats().StalledGroupCount != 1 {
			s.t.Errorf("the watcher has %d events, %d synced markers and %+v, expected %d, none and one stalled group",
				len(w.events), w.syncedCount, engine.Stats(), 2*len(names))
		}
		applyToAll((*machine).start, s.groups[0]...)
		s.waitUntil("the synced marker", w.isSynced)
	})
}

// previousRelease answers a stream as release 0.4.0 answers any unknown kind.
type previousRelease struct{ platform.Handler }

func (p previousRelease) HandleFrame(conn platform.Conn, frame []byte) error {
	if header, _, err := wire.ParseRequest(frame); err == nil && header.Kind == wire.KindWatch {
		refusal := wire.ReplyHeader{Kind: header.Kind, ID: header.ID, Status: wire.StatusRefused}
		conn.Send(refusal.Append(nil), []byte("request kind 40 is unknown to version 0.4.0"))
		return nil
	}
	return p.Handler.HandleFrame(conn, frame)
}

func TestWatchNeedsThreeMembersOfThisRelease(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		rollBack := func(m *machine) { m.host.Listen(previousRelease{m.node}) }
		applyToAll(rollBack, a, b)
		engine := s.connectEngine()
		w := s.syncWatcher(engine, allNames)
		s.runOperation(engine.client, coordinator.KindPut, testName)
		s.expectComplete(w, eventDelay)

		w.expectsError = true
		c.restart()
		s.waitUntilServing(c)
		rollBack(c)
		s.RunFor(3 * time.Second)
		s.expectWatchError(w, watch.ErrUnsupported, "unknown to version 0.4.0")

		a.host.Listen(a.node)
		s.expectComplete(s.syncWatcher(engine, allNames), 0)
	})
}

func TestWatchOfANameIsNotSyncedWhileMembersRefuseStreams(t *testing.T) {
	runOneSeed(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		engine := s.connectEngine()
		s.runOperation(engine.client, coordinator.KindPut, testName)
		applyToAll(func(m *machine) { m.host.Listen(previousRelease{m.node}) }, a, b, c, d, e)
		w := engine.startWatcher(testSelector)
		w.expectsError = true
		s.RunFor(3 * time.Second)
		s.expectWatchError(w, watch.ErrUnsupported, "unknown to version 0.4.0")
		if w.syncedCount != 0 {
			s.t.Errorf("syncedCount = %d, expected 0", w.syncedCount)
		}
	})
}

func TestWatchFramesArePacedOnBusyStreamsOnly(t *testing.T) {
	const busyCount, quietName = 8, "quiet"
	runOneSeed(t, 1, func(s *schedule) {
		writer := s.connectClient()
		var engines []*watchEngine
		for range busyCount {
			engines = append(engines, s.connectEngine())
			s.syncWatcher(engines[len(engines)-1], testSelector)
		}
		quiet := s.connectEngine()
		s.syncWatcher(quiet, watch.Selector{Name: quietName})
		writeUntil := func(isDone func() bool) {
			for !isDone() {
				s.runOperation(writer, coordinator.KindPut, testName)
			}
		}
		startTime, initialCount := s.Now(), engines[0].Stats().FrameCount
		for round := range 10 {
			writeUntil(func() bool { return s.Now() >= startTime+time.Duration(round+1)*153*time.Millisecond })
			s.runOperation(writer, coordinator.KindPut, quietName)
			endTime := s.Now() + 20*time.Millisecond
			writeUntil(func() bool { return s.Now() >= endTime })
			if hintCount, expected := int(quiet.Stats().HintCount), (round+1)*quorum.MemberCount; hintCount != expected {
				s.t.Fatalf("the quiet streams have sent %d hints after 20 ms, expected %d", hintCount, expected)
			}
		}
		frameCount := engines[0].Stats().FrameCount - initialCount
		interval := (s.Now() - startTime) * quorum.MemberCount / time.Duration(frameCount)
		if interval < 25*time.Millisecond || interval > 40*time.Millisecond {
			s.t.Errorf("the frames of a busy stream are %v apart, expected 25 to 40 ms", interval)
		}
	})
}
