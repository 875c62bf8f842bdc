package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// eventDelay is the time within which a connected watcher gets a completed write.
const eventDelay = 50 * time.Millisecond

var (
	allNames     = watch.Selector{IsPrefix: true}
	testSelector = watch.Selector{Name: testName}
	isWatchFrame = hasKind(wire.KindWatch)
)

func (s *schedule) connectEngine() *watchEngine {
	s.t.Helper()
	return s.connectClient().startWatchEngine(watch.Config{})
}

// syncWatcher returns a new watcher after its snapshot.
func (s *schedule) syncWatcher(engine *watchEngine, selectors ...watch.Selector) *watcher {
	s.t.Helper()
	started := engine.startWatcher(selectors...)
	s.waitUntil("the synced marker", started.isSynced)
	s.RunFor(settleDuration)
	return started
}

// expectComplete adds the state of w after delay to the history, which must then explain it.
func (s *schedule) expectComplete(w *watcher, delay time.Duration) {
	startTime := s.recorder.advanceClock()
	s.RunFor(delay)
	w.recordState(startTime)
}

func (s *schedule) expectEventKinds(w *watcher, expected ...watch.EventKind) {
	s.t.Helper()
	var kinds []watch.EventKind
	for _, event := range w.events {
		kinds = append(kinds, event.Kind)
	}
	if !slices.Equal(kinds, expected) {
		s.t.Fatalf("events = %v, expected %v", kinds, expected)
	}
}

func involves(address string) packetFilter {
	return func(packet *network.Packet) bool { return packet.Source == address || packet.Destination == address }
}

// holdRepairs keeps the members from copying each other's records.
func (s *schedule) holdRepairs() *network.Rule {
	return s.holdPackets(hasKind(wire.Transfer.Kind), func(packet *network.Packet) bool {
		return s.byAddress[packet.Source] != nil && s.byAddress[packet.Destination] != nil
	})
}

func TestWatchNeedsAnyThreeMembers(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		writer, w := s.connectClient(), s.syncWatcher(s.connectEngine(), allNames)
		members := s.groups[0]
		for index, stored := range members {
			// The store reaches one member whose hints arrive, and two whose hints do not.
			hidden := []*machine{members[(index+1)%quorum.MemberCount], members[(index+2)%quorum.MemberCount]}
			hints := s.holdPackets(isWatchFrame, isFrom(listAddresses(hidden)...))
			s.runThrough(writer, coordinator.KindPut, append(hidden, stored)...)
			s.expectComplete(w, eventDelay)
			hints.Release()

			applyToAll(func(m *machine) { m.host.Pause() }, hidden...)
			s.runOperation(writer, coordinator.KindPut, testName)
			s.expectComplete(w, eventDelay)
			applyToAll(func(m *machine) { m.host.Resume() }, hidden...)
			s.RunFor(settleDuration)
		}
	})
}

func TestWatchReadsOnceForFiveHintsAndAllWatchers(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		writer, engine := s.connectClient(), s.connectEngine()
		watchers := []*watcher{
			s.syncWatcher(engine, allNames), s.syncWatcher(engine, allNames), s.syncWatcher(engine, testSelector),
		}
		initial := engine.Stats()
		s.runOperation(writer, coordinator.KindPut, testName)
		s.RunFor(2 * time.Second)
		stats := engine.Stats()
		hintCount, readCount := stats.HintCount-initial.HintCount, stats.ReadCount-initial.ReadCount
		if hintCount != quorum.MemberCount || readCount != 1 || stats.StreamCount != quorum.MemberCount {
			s.t.Errorf("a write cost %d hints and %d reads on %d streams, expected 5, 1 and 5",
				hintCount, readCount, stats.StreamCount)
		}
		for _, w := range watchers {
			s.expectEventKinds(w, watch.EventPut)
		}
	})
}

func TestWatchOfHashTagUsesOneGroup(t *testing.T) {
	config := newTestConfig()
	config.usesHashTags, config.shardCount = true, 8
	runSeed(t, 0, config, func(s *schedule) {
		s.formCluster(2)
		engine := s.connectEngine()
		w := s.syncWatcher(engine, watch.Selector{Name: "{lagos}/", IsPrefix: true})
		s.requireSuccess(engine.client, newOperations(coordinator.KindPut, []string{"{lagos}/1", "{lagos}-1", "{kano}/1"}))
		s.expectComplete(w, eventDelay)
		if stats := engine.Stats(); stats.StreamCount != quorum.MemberCount || stats.HintCount != quorum.MemberCount {
			s.t.Errorf("stats = %+v, expected 5 streams and 5 hints", stats)
		}
	})
}

func TestWatchFollowsMove(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		writer, engine := s.connectClient(), s.connectEngine()
		s.runOperation(writer, coordinator.KindPut, testName)
		w := s.syncWatcher(engine, testSelector)
		s.runCommand(newMove(shard, getGroupID(groups[1])))
		s.runOperation(writer, coordinator.KindDelete, testName)
		s.expectComplete(w, eventDelay)
		s.RunFor(10 * time.Second)
		s.expectEventKinds(w, watch.EventPut, watch.EventDelete)
		if streamCount := engine.Stats().StreamCount; streamCount != quorum.MemberCount {
			s.t.Errorf("the engine has %d streams, expected only the 5 of the new owner", streamCount)
		}
	})
}

func TestWatchListsWhatItHasMissed(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		writer := s.connectClient()
		s.runOperation(writer, coordinator.KindPut, "deleted")
		watchers := []*watcher{s.syncWatcher(s.connectEngine(), allNames), s.syncWatcher(s.connectEngine(), testSelector)}
		// It outlasts the nodes' own timeout, so that only the client can notice that the streams have ended.
		partition := s.holdPackets(func(packet *network.Packet) bool {
			return involves(watchers[0].engine.client.Address)(packet) || involves(watchers[1].engine.client.Address)(packet)
		})
		s.RunFor(30 * time.Second)
		s.runOperation(writer, coordinator.KindPut, testName)
		s.runOperation(writer, coordinator.KindDelete, "deleted")
		partition.Discard()
		for _, w := range watchers {
			s.expectComplete(w, watchSettleDuration)
		}
	})
}

func TestWatchNoticesLostFrame(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		writer, w := s.connectClient(), s.syncWatcher(s.connectEngine(), allNames)
		hints := s.holdPackets(isWatchFrame, isReply)
		s.runOperation(writer, coordinator.KindPut, testName)
		s.RunFor(settleDuration)
		hints.Discard()
		s.expectComplete(w, watchSettleDuration)
	})
}

func TestWatchSnapshotNeedsThreeListings(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, _, _ := s.getMembers()
		writer, engine := s.connectClient(), s.connectEngine()
		s.holdRepairs()
		// The first watcher subscribes, and the second shares its streams.
		for _, name := range []string{testName, "driver/2"} {
			hints := s.holdPackets(isWatchFrame, isFrom(a.address, b.address, c.address))
			others := s.holdPackets(isFrom(writer.Address), hasFrame, negate(isTo(a, b, c)))
			s.runOperation(writer, coordinator.KindPut, name)
			others.Discard()
			w := engine.startWatcher(allNames)
			s.RunFor(time.Second)
			hints.Release()
			s.waitUntil("the synced marker", w.isSynced)
		}
	})
}

func TestWatchSnapshotDoesNotCountFormerOwner(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		shard, groups := s.listGroupsFromOwner()
		engine := s.connectEngine()
		exchanges := s.holdPackets(isFrom(engine.client.Address), hasKind(wire.ExchangeDirectory.Kind))
		hints := s.holdPackets(isWatchFrame, isReply, isFrom(listAddresses(groups[1])...))
		s.runCommand(newMove(shard, getGroupID(groups[1])))
		s.runOperation(s.connectClient(), coordinator.KindPut, testName)
		// The listings of the other group would reveal the name, so only those of the former owner arrive at first.
		w := engine.startWatcher(watch.Selector{Name: "driver/", IsPrefix: true})
		s.RunFor(time.Second)
		hints.Release()
		s.RunFor(time.Second)
		exchanges.Release()
		s.waitUntil("the synced marker", w.isSynced)
	})
}

func TestWatchSnapshotDoesNotCountReplacedMember(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		old, b, c, d, e := s.getMembers()
		engine := s.connectEngine()
		stale := engine.client.Address
		s.holdPackets(involves(old.address), negate(involves(stale))) // It does not learn of its replacement.
		replacement := s.replace(old)
		s.holdRepairs()
		s.seeds = []string{b.address}
		s.runThrough(s.connectClient(), coordinator.KindPut, replacement, b, c)

		exchanges := s.holdPackets(isFrom(stale), hasKind(wire.ExchangeDirectory.Kind))
		others := s.holdPackets(isFrom(stale), negate(isTo(old, d, e)))
		w := engine.startWatcher(allNames)
		s.RunFor(time.Second)
		exchanges.Release()
		others.Release()
		s.waitUntil("the synced marker", w.isSynced)
	})
}

// The only hint arrives long before the write completes, at two members whose streams are missing.
func TestWatchKeepsHintUntilReadReachesIt(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		writer, engine := s.connectClient(), s.connectEngine()
		w := s.syncWatcher(engine, allNames)
		s.holdRepairs()
		s.holdPackets(isWatchFrame, isTo(b, c))
		s.holdPackets(isWatchFrame, isFrom(b.address, c.address))
		s.holdPackets(isFrom(engine.client.Address), hasKind(wire.KindQuery), isTo(a))
		s.holdPackets(hasKind(wire.KindStore), isTo(d, e))
		writer.timeout = livenessTimeout / 2
		put, stores := s.storeOnlyAt(writer, a)
		s.RunFor(3 * time.Second)
		s.expectEventKinds(w)
		stores.Release()
		s.expectResult(nil, put)
		s.expectComplete(w, time.Second)
	})
}

func TestWatchForgetsHintOfWipedMember(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, _, _, _, _ := s.getMembers()
		writer, engine := s.connectClient(), s.connectEngine()
		w := s.syncWatcher(engine, allNames)
		repairs := s.holdRepairs()
		s.holdPackets(isFrom(engine.client.Address), hasKind(wire.KindQuery), isTo(a))
		s.storeOnlyAt(writer, a)
		writer.Crash()
		restartWithDamage((*disk).Wipe, a)
		repairs.Discard()
		s.waitUntilServing(a)
		s.RunFor(3 * time.Second)
		initial := engine.Stats()
		s.RunFor(3 * time.Second)
		if stats := engine.Stats(); initial.ReadCount == 0 || stats.ReadCount > initial.ReadCount || stats.NameCount > 0 {
			s.t.Errorf("stats = %+v after %d reads, expected no further read and no name", stats, initial.ReadCount)
		}
		s.expectEventKinds(w)
	})
}

// The replies to the read of the first version arrive after a second version has been hinted.
func TestWatchReadsEachNameSequentially(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		writer, engine := s.connectClient(), s.connectEngine()
		w := s.syncWatcher(engine, allNames)
		s.runOperation(writer, coordinator.KindPut, testName)
		s.RunFor(eventDelay)
		answers := s.holdPackets(hasKind(wire.KindQuery), isReply, involves(engine.client.Address))
		s.runOperation(writer, coordinator.KindPut, testName)
		s.RunFor(eventDelay)
		answers.Deactivate()
		s.runOperation(writer, coordinator.KindPut, testName)
		later := engine.startWatcher(testSelector)
		s.RunFor(eventDelay)
		answers.Release()
		s.expectComplete(w, time.Second)
		s.waitUntil("the synced marker", later.isSynced)
	})
}

func TestWatchDeliversDeletionThatWasReclaimed(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		writer, engine := s.connectClient(), s.connectEngine()
		s.runOperation(writer, coordinator.KindPut, testName)
		w := s.syncWatcher(engine, allNames)
		partition := s.holdPackets(involves(engine.client.Address))
		s.runOperation(writer, coordinator.KindDelete, testName)
		s.reclaimTombstones()
		partition.Discard()
		s.expectComplete(w, watchSettleDuration)
		if nameCount := engine.Stats().NameCount; nameCount > 0 {
			s.t.Errorf("the engine keeps %d names, expected none", nameCount)
		}
	})
}

// The hint of the Create is below the known tombstone, and the read after the sweep does not find the Create yet.
func TestWatchDeliversCreateBelowReclaimedDeletion(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		a, b, c, d, e := s.getMembers()
		writer, engine := s.connectClient(), s.connectEngine()
		w := s.syncWatcher(engine, allNames)
		s.runOperation(writer, coordinator.KindDelete, testName)
		s.RunFor(eventDelay)
		s.holdRepairs()
		s.holdPackets(isWatchFrame, isTo(b, c))
		s.holdPackets(isWatchFrame, isFrom(b.address, c.address))
		isQuery := hasKind(wire.KindQuery)
		s.holdPackets(isFrom(engine.client.Address), isQuery, isTo(a))
		queries := s.holdPackets(isFrom(engine.client.Address), isQuery)
		s.reclaimTombstones()

		s.holdPackets(isFrom(writer.Address), hasKind(wire.KindStore), isTo(d, e))
		stores := s.holdPackets(hasKind(wire.KindStore), isTo(b, c))
		writer.timeout = livenessTimeout / 2
		create := writer.startOperation(coordinator.KindCreate, testName)
		s.waitForPacket(stores)
		s.RunFor(eventDelay)
		queries.Discard()
		s.RunFor(5 * time.Second)
		stores.Release()
		s.expectResult(nil, create)
		s.expectComplete(w, time.Second)
		s.expectEventKinds(w, watch.EventDelete, watch.EventPut)
	})
}

// The cycle replaces the tombstone of the expiry with another one, and then sweeps that.
func TestWatchDeliversExpiryOnce(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.enableExpiry()
		w := s.syncWatcher(s.connectEngine(), testSelector)
		s.runWrite(s.connectClient(), withTTL(newPut(), testTTL))
		s.reclaimTombstones()
		s.RunFor(time.Second)
		if s.expectEventKinds(w, watch.EventPut, watch.EventDelete); !w.events[1].IsExpiry() {
			s.t.Errorf("the deletion has the tag %v, expected that of an expiry", w.events[1].Tag)
		}
	})
}

func TestWatchStartsAgainAfterRebuild(t *testing.T) {
	runRebuildSchedule(t, func(s *rebuildSchedule) {
		w := s.syncWatcher(s.connectEngine(), allNames)
		name := s.listNamesOfShard(s.getShard(s.lostNames[0]), 2)[1]
		others := s.holdPackets(isTo(s.lost[quorum.Size:]...), hasFrame)
		s.runOperation(s.caller, coordinator.KindPut, name)
		s.expectComplete(w, eventDelay)
		rebuild := s.loseDisks()
		others.Discard()
		if err := s.checkHistory(); err != nil {
			s.t.Fatal(err)
		}
		s.runCommand(rebuild)
		s.RunFor(watchSettleDuration)
		s.recorder.operations = slices.DeleteFunc(s.recorder.operations, func(o *operation) bool { return o.name == name })
		if state := w.states[name]; w.syncedCount != 2 || state.Kind != watch.EventDelete || state.snapshotCount != 2 {
			s.t.Fatalf("the watcher has %d synced markers and the event %v of the lost name, expected 2 and a deletion",
				w.syncedCount, state.Kind)
		}
		s.requireSuccess(s.caller, newOperations(coordinator.KindGet, s.lostNames))
		s.requireSuccess(s.caller, newOperations(coordinator.KindPut, s.listNamePerShard()))
		s.expectComplete(w, eventDelay)
	})
}
