package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/hostlog"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// The tests follow the order of the parts of R32.

func TestLaterRequestWaitsForTheStagedBatch(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		staged := node.stage(node.makeRecord("user", 0, 10))
		var wasStagedDone, isDone atomic.Bool
		node.requireSuccess(node.store.Commit(node.makeRecord("fence", register.FlagSystem, 10), func(error) {
			wasStagedDone.Store(staged.isDone())
			isDone.Store(true)
		}))
		time.Sleep(maxRelayWait / 2)
		host.runCyclesUntil("the later request", isDone.Load, node)
		if !wasStagedDone.Load() {
			t.Error("a later request ended before the staged batch, expected the order of the calls")
		}
	})
}

func TestNodeCommitsItsBatchOnceIfTheRelayIsLate(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		late := node.stage(node.makeRecord("late", 0, 10))
		time.Sleep(logTickInterval / 2)
		if late.isDone() || node.readAllRecords()["late"] != nil {
			t.Fatal("a batch is visible or acknowledged before the relay has written it")
		}
		if time.Sleep(2 * logTickInterval); !late.isDone() {
			t.Fatal("a batch still waits for a silent relay, expected a commit to the segments")
		}
		next := node.stage(node.makeRecord("next", 0, 10))
		if synctest.Wait(); !next.isDone() {
			t.Fatal("the next batch waits for the silent relay as well")
		}
		host.runCycle(node)
		host.runCycle(node)
		node.requireSuccess(errors.Join(node.finish(late), node.finish(next)))
		if count := late.callbackCount.Load(); count != 1 {
			t.Errorf("the late batch had %d callbacks, expected 1", count)
		}
		node.requireLogged("resumed", 10)
		host.losePower()
		host.start()
	})
}

func TestDirectRequestOrDisconnectionEndsTheWaitForTheRelay(t *testing.T) {
	for name, interrupt := range map[string]func(*testNode){
		"direct request": func(node *testNode) {
			node.requireSuccess(node.store.Commit(node.makeRecord("direct", 0, 10), func(error) {}))
		},
		"disconnection": func(node *testNode) { node.store.DisconnectLog() },
	} {
		t.Run(name, func(t *testing.T) {
			runOnHost(t, 1, func(host *testHost) {
				staged := host.nodes[0].stage(host.nodes[0].makeRecord("staged", 0, 10))
				interrupt(host.nodes[0])
				if time.Sleep(2 * maxRelayWait); !staged.isDone() {
					t.Errorf("the batch still waits for the relay after %v, expected a commit to the segments", 2*maxRelayWait)
				}
			})
		})
	}
}

// pausableRuntime has a clock that jumps, as it does for a process that has been paused.
type pausableRuntime struct {
	testkit.VirtualClockRuntime
	pausedDuration *atomic.Int64
}

func (r pausableRuntime) Now() time.Duration {
	return r.VirtualClockRuntime.Now() + time.Duration(r.pausedDuration.Load())
}

func TestPauseOfANodeCausesNoEvacuation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, pausedDuration := newTestHost(t, 1, 1), new(atomic.Int64)
		node := host.nodes[0]
		node.runtime = pausableRuntime{pausedDuration: pausedDuration}
		host.start()
		host.attach(node)
		node.rewriteNames(20, 50*time.Millisecond)
		expectedBytes := node.store.getUsage().loggedBytes
		pausedDuration.Store(int64(time.Hour))
		if time.Sleep(time.Second); node.store.getUsage().loggedBytes != expectedBytes {
			t.Errorf("the log has %d bytes of the node after a pause, expected %d as before",
				node.store.getUsage().loggedBytes, expectedBytes)
		}
	})
}

// Replay combines no records unless it has all sweeps, so the entry must hold the result of the merge (R28).
func TestStagedBatchIncludesItsCombinedRecords(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		const raisedMark = 1 << 40
		node := host.nodes[0]
		node.commitLogged(node.makeRecord("name", 0, 10).WithMark(raisedMark))
		expected := node.requireLogged("name", 20).WithMark(raisedMark)
		host.losePower()
		node.requireSuccess(node.open())
		node.store.Table().FinishReplay(false)
		if actual := node.readAllRecords()["name"]; !bytes.Equal(actual, expected) {
			t.Errorf("replayed tag=%v and mark=%d, expected the combined record", actual.Tag(), actual.Mark())
		}
	})
}

// runRandomLoad commits until a store fails. It rewrites some names rarely, so that evacuations copy them.
func (h *testHost) runRandomLoad(stepCount int) {
	for range stepCount {
		var requests []*pendingRequest
		for _, node := range h.nodes {
			requests = append(requests, node.stage(node.makeRandomRecord()))
		}
		var err error
		for index, node := range h.nodes {
			err = errors.Join(err, node.finish(requests[index]))
		}
		if err != nil {
			return
		}
		time.Sleep(40 * time.Millisecond)
	}
}

func TestFaultAtEveryFileOperationOfAHostLosesNothing(t *testing.T) {
	faults := map[string]func(*testHost) error{
		"power loss":  func(host *testHost) error { host.disk.LosePower(); return nil },
		"relay crash": func(host *testHost) error { host.unmountRelay(); return nil },
		"node crash":  func(host *testHost) error { host.nodes[0].unmount(); return nil },
		"I/O error":   func(*testHost) error { return syscall.EIO },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for changeIndex, isReached := int64(0), true; isReached && !t.Failed(); changeIndex++ {
				synctest.Test(t, func(t *testing.T) { isReached = runHostUntilFault(t, changeIndex, inject) })
			}
		})
	}
}

// runHostUntilFault runs the attachment, load, a restart with its detachment, and a clean stop. It calls inject before
// the change of the disk at changeIndex, and then loses power.
func runHostUntilFault(t *testing.T, changeIndex int64, inject func(*testHost) error) (isReached bool) {
	host := newTestHost(t, uint64(changeIndex), 2)
	host.options.MaxBytes = 16 * testLogFileBytes
	for _, node := range host.nodes {
		node.options.HostLog.Retention = 300 * time.Millisecond
	}
	host.start()
	var changeCount atomic.Int64
	host.setHook(func(kind vfstest.OperationKind, _ string) error {
		isChange := kind == vfstest.OperationSync || kind == vfstest.OperationSyncDirectory || kind == vfstest.OperationWrite
		if isChange && changeCount.Add(1) == changeIndex+1 {
			return inject(host)
		}
		return nil
	})
	host.runRandomLoad(25)
	if restarted := host.nodes[1]; changeCount.Load() <= changeIndex && restarted.open() == nil {
		restarted.store.Start()
		restarted.connect()
		host.runRandomLoad(5)
		restarted.closeStore()
	}
	host.setHook(nil)
	if isReached = changeCount.Load() > changeIndex; !isReached && host.writer.Stats().EntryCount < 20 {
		t.Errorf("the log has taken %d entries, expected at least 20", host.writer.Stats().EntryCount)
	}
	host.losePower()
	host.start()
	return isReached
}

func TestDamageToAnEntryIsEvidenceOnlyForItsNode(t *testing.T) {
	for damagedIndex := range 3 {
		runOnHost(t, 2, func(host *testHost) {
			victim, other := host.nodes[0], host.nodes[1]
			var records []register.Record
			for index := range 3 {
				records = append(records, victim.requireLogged(fmt.Sprint("name/", index), 100))
				other.requireLogged(fmt.Sprint("other/", index), 100)
			}
			host.losePower()
			host.damageRecord(records[damagedIndex])
			if err := victim.requireDamage(); errors.Is(err, ErrCopy) {
				t.Errorf("Damage() = %v, expected evidence of a loss", err)
			}
			if lostCount := victim.countLostRecords(); lostCount != 1 {
				t.Errorf("damage to entry %d has lost %d records, expected only its own", damagedIndex, lostCount)
			}
			host.startRelay()
			other.restart()
			victim.store.Start()
			victim.requireSuccess(victim.store.RemoveDamage())
			delete(victim.acknowledged, string(records[damagedIndex].Name()))
			victim.restart()
		})
	}
}

func TestMissingPartOfTheLogIsEvidence(t *testing.T) {
	for name, testCase := range map[string]struct {
		prefixes     []string
		keepsRecords bool
	}{
		"log":      {[]string{testLogDirectory}, false},
		"files":    {[]string{testLogDirectory + "/log-"}, false},
		"marker":   {[]string{testLogMarkerPath}, true},
		"manifest": {[]string{testHostDirectory + "/node-0/" + manifestFileName}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnHost(t, 1, func(host *testHost) {
				node := host.nodes[0]
				time.Sleep(2 * logMarkDelay)
				node.requireLogged("name", 100)
				host.losePower()
				for _, path := range host.disk.ListPaths() {
					if slices.ContainsFunc(testCase.prefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) }) {
						node.requireSuccess(host.disk.RemoveFile(path))
					}
				}
				host.startRelay() // It must not make the log look complete.
				synctest.Wait()
				if _ = node.requireDamage(); testCase.keepsRecords {
					node.checkAcknowledged()
				}
			})
		})
	}
}

func TestOldMarkerOfTheLogLosesNothing(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		restore := host.saveFiles(testLogMarkerPath)
		for index := range 40 {
			host.nodes[0].requireLogged(fmt.Sprint("name/", index), 100)
		}
		host.losePower()
		restore()
		host.start()
	})
}

func TestRollbackOfEitherTheLogOrTheDirectoryIsEvidence(t *testing.T) {
	for _, prefix := range []string{testLogDirectory, testHostDirectory + "/node-0", testHostDirectory + "/node-0/manifest"} {
		t.Run(prefix, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				host := newTestHost(t, 1, 1)
				node := host.nodes[0]
				host.start()
				node.requireSuccess(node.commitRequests(node.makeRecord("first", 0, 10)))
				restore := host.saveFiles(prefix)
				if host.attach(node); !strings.HasSuffix(prefix, manifestFileName) {
					restore = host.saveFiles(prefix)
				}
				node.requireSuccess(node.commitRequests(node.makeRecord("sweep", register.FlagSystem, 10)))
				node.requireLogged("name", 10)
				time.Sleep(2 * logMarkDelay)
				host.losePower()
				restore()
				_ = node.requireDamage()
			})
		})
	}
}

// The first start records the end of the generation. It is then the only evidence of the last acknowledged entry.
func TestRollbackOfTheLogBetweenTwoStartsIsEvidence(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		node.requireLogged("first", 10)
		restore := host.saveFiles(testLogDirectory)
		node.requireLogged("second", 10)
		node.groupKey.Store(0) // The node does not serve, so it leaves its records in the log.
		host.losePower()
		host.start()
		time.Sleep(time.Second)
		host.losePower()
		restore()
		_ = node.requireDamage()
	})
}

func TestFileIsReusedOnlyAfterTheReleaseIsDurable(t *testing.T) {
	runOnHost(t, 2, func(host *testHost) {
		victim, other := host.nodes[0], host.nodes[1]
		victim.requireLogged("name", 100)
		resumed := make(chan struct{})
		host.setHook(func(_ vfstest.OperationKind, path string) error {
			if strings.HasPrefix(path, victim.options.Directory+"/"+manifestFileName+temporarySuffix) {
				<-resumed
			}
			return nil
		})
		for range 2000 { // This outlasts the retention, and fills the log several times.
			other.commitLogged(other.makeRecord("other", 0, 100))
			time.Sleep(5 * time.Millisecond)
		}
		host.disk.LosePower()
		close(resumed)
		host.start()
	})
}

func TestStartIgnoresLaterEntriesOfThePreviousGeneration(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		for index := range 200 {
			node.commitLogged(node.makeRecord(fmt.Sprint("name/", index), 0, 4000))
		}
		node.stage(node.makeRecord("abandoned", 0, 10))
		resumed, written := make(chan struct{}), make(chan struct{})
		var isRelayPaused, isFenced atomic.Bool
		host.setHook(func(kind vfstest.OperationKind, path string) error {
			if kind == vfstest.OperationWrite && strings.HasPrefix(path, testLogDirectory) && !isRelayPaused.Swap(true) {
				<-resumed
			}
			if isFenced.Load() && strings.HasPrefix(path, node.options.Directory) {
				return syscall.EIO // The node's process ends with the commit of the fence.
			}
			return nil
		})
		go func() {
			host.writer.Commit()
			close(written)
		}()
		synctest.Wait()
		node.groupKey.Store(0)
		node.restart()
		node.requireSuccess(node.store.Commit(node.makeRecord("fence", register.FlagSystem, 1), func(err error) {
			isFenced.Store(err == nil)
		}))
		time.Sleep(time.Second)
		close(resumed)
		<-written
		host.losePower()
		host.setHook(nil)
		host.start()
		if stored := node.readAllRecords(); stored["fence"] == nil || stored["abandoned"] != nil {
			t.Errorf("replay has the fence: %t, and the abandoned record: %t, expected only the fence",
				stored["fence"] != nil, stored["abandoned"] != nil)
		}
	})
}

// The power fails between an entry and its marker, so nobody has acknowledged the entry.
func TestTornEntryWithoutAMarkerIsNoDamage(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		node.requireLogged("marked", 100)
		synctest.Wait()
		torn := node.makeRecord("torn", 0, 100)
		node.stage(torn)
		host.setHook(func(kind vfstest.OperationKind, path string) error {
			if kind == vfstest.OperationWrite && path == testLogMarkerPath {
				host.disk.LosePower()
			}
			return nil
		})
		host.writer.Commit()
		host.setHook(nil)
		host.losePower()
		host.damageRecord(torn)
		host.start()
	})
}

// Whatever a start has made visible must be durable (R1), although the relay never synced it.
func TestStartCopiesAnEntryWithoutAMarker(t *testing.T) {
	for seed := range uint64(16) {
		synctest.Test(t, func(t *testing.T) {
			host := newTestHost(t, seed, 1)
			node := host.nodes[0]
			host.start()
			host.attach(node)
			record := node.makeRecord("unmarked", 0, 10)
			node.stage(record)
			host.setHook(func(kind vfstest.OperationKind, path string) error {
				if kind == vfstest.OperationSync && strings.HasPrefix(path, testLogDirectory+"/log-") {
					node.unmount()
					host.unmountRelay()
				}
				return nil
			})
			host.writer.Commit()
			node.groupKey.Store(0)
			node.restart()
			node.requireSuccess(node.commitRequests(record)) // It changes nothing, and so needs no write.
			host.losePower()
			host.setHook(nil)
			host.start()
		})
	}
}

func TestStartCopiesNoRecordThatItsRecoveryReplaces(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		replaced := node.requireLogged("name", 100)
		groupKey := node.groupKey.Swap(0)
		host.losePower()
		host.start()
		time.Sleep(time.Second)
		node.requireSuccess(node.commitRequests(node.makeRecord("name", 0, 100)))
		node.groupKey.Store(groupKey)
		if time.Sleep(time.Second); node.store.IsAttached() {
			t.Error("a serving node still has its previous attachment")
		}
		for _, path := range host.disk.ListPaths() {
			if content, _ := host.disk.ReadFile(path); strings.Contains(path, segmentNamePrefix) && bytes.Contains(content, replaced) {
				t.Errorf("%s has a copy of a record that the recovery has replaced", path)
			}
		}
	})
}

func TestStartReadsOnlyTheEntriesOfItsNode(t *testing.T) {
	runOnHost(t, 2, func(host *testHost) {
		quiet, busy := host.nodes[0], host.nodes[1]
		for index := range 200 {
			busy.requireLogged("name", 4000)
			if index%50 == 0 {
				quiet.requireLogged(fmt.Sprint("name/", index), 10)
			}
		}
		host.losePower()
		var readBytes int
		quiet.options.FileSystem = readCounter{host.disk.Mount(), &readBytes}
		quiet.requireSuccess(quiet.openStore())
		quiet.checkAcknowledged()
		if writtenBytes := int(host.writer.Stats().WrittenBytes); readBytes > writtenBytes/2 {
			t.Errorf("replay read %d bytes of the log, expected less than half of its %d", readBytes, writtenBytes)
		}
	})
}

// readCounter counts the bytes that are read from the written part of the host log.
type readCounter struct {
	vfs.FileSystem
	byteCount *int
}

type countedFile struct {
	vfs.File
	byteCount *int
}

func (c readCounter) OpenCached(path string) (vfs.ReadOnlyFile, error) { return c.Open(path) }

func (c readCounter) Open(path string) (vfs.File, error) {
	file, err := c.FileSystem.Open(path)
	if err == nil && strings.HasPrefix(path, testLogDirectory) {
		file = countedFile{file, c.byteCount}
	}
	return file, err
}

func (f countedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := f.File.ReadAt(buffer, offset)
	*f.byteCount += len(bytes.TrimRight(buffer[:byteCount], "\x00"))
	return byteCount, err
}

func TestOnlyAnAttachedManifestHasTheNewVersion(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		node.requireLogged("name", 10)
		if version := node.readManifestVersion(); version <= FormatVersion {
			t.Errorf("attached manifest has version %d, expected one that release 0.4.0 refuses", version)
		}
		node.requireSuccess(node.store.Close())
		if version := node.readManifestVersion(); version != FormatVersion {
			t.Errorf("manifest has version %d after Close, expected %d", version, FormatVersion)
		}
		host.stopRelay()
		host.options.FileSystem = host.disk.Mount()
		attachedNames, err := hostlog.RemoveIfUnused(host.options)
		if files := host.listLogFiles(); err != nil || len(attachedNames)+len(files) > 0 {
			t.Errorf("RemoveIfUnused() = %v, %v and left %v, expected no files", attachedNames, err, files)
		}
		host.start()
	})
}

func TestLogOfACrashedNodeIsNotRemoved(t *testing.T) {
	runOnHost(t, 2, func(host *testHost) {
		host.nodes[0].requireSuccess(host.nodes[0].store.Close())
		host.losePower()
		host.options.FileSystem = host.disk.Mount()
		if names, err := hostlog.RemoveIfUnused(host.options); err != nil || !slices.Equal(names, []string{"node-1"}) {
			t.Errorf("RemoveIfUnused() = %v, %v, expected node-1", names, err)
		}
		host.start()
	})
}

func TestLogThatIsCopiedWithItsNodeIsAnIntactCopy(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		node.requireLogged("name", 10)
		host.losePower()
		host.disk.ReplaceWithCopy()
		if err := node.requireDamage(); !errors.Is(err, ErrCopy) {
			t.Errorf("Damage() = %v, expected ErrCopy", err)
		}
		node.checkAcknowledged()
	})
}

func TestLoggedRecordsFitInTheSegmentsOfAFullVolume(t *testing.T) {
	for name, end := range map[string]func(*testNode){
		"overwrites": func(node *testNode) {
			for index := range 500 {
				node.commitLogged(node.makeRecord(fmt.Sprint("name/", index%10), 0, 4000))
			}
			node.host.losePower()
		},
		"clean stop": func(node *testNode) {
			if err := node.store.Close(); err != nil {
				node.Fatalf("Close() = %v, expected space for the evacuation", err)
			}
		},
		"power loss": func(node *testNode) { node.host.losePower() },
	} {
		t.Run(name, func(t *testing.T) {
			for recordCount := 10; recordCount < 500 && !t.Failed(); recordCount += 37 {
				runOnHost(t, 1, func(host *testHost) {
					node := host.nodes[0]
					node.fillVolumeAfter(recordCount)
					end(node)
					host.stopRelay()
					node.requireSuccess(node.open())
					node.checkAcknowledged()
					node.store.Start()
					node.requireSuccess(node.commitWithTimeout(node.makeRecord("name/0", 0, 4000)))
				})
			}
		})
	}
}

// A start does not know which segments were being compacted. After a drop, it has to begin with the oldest one.
func TestRestartDuringCompactionOfAFullVolumeBlocksNoOverwrite(t *testing.T) {
	for recordCount := 300; recordCount < 500 && !t.Failed(); recordCount += 25 {
		runOnHost(t, 1, func(host *testHost) {
			node := host.nodes[0]
			node.fillVolumeAfter(recordCount)
			for index := range 400 {
				if index%20 == 0 {
					host.losePower()
					host.stopRelay()
					node.requireSuccess(node.open())
					if index%100 == 80 {
						node.store.Table().DropRange(register.HashRange{Last: math.MaxUint64}, 1)
					}
					node.store.Start()
				}
				node.requireSuccess(node.commitWithTimeout(node.makeRecord(fmt.Sprint("name/", index%10), 0, 4000)))
			}
		})
	}
}

// fillVolumeAfter commits recordCount names faster than the node creates segments. Another program then takes all
// free space.
func (n *testNode) fillVolumeAfter(recordCount int) {
	n.host.setHook(func(kind vfstest.OperationKind, path string) error {
		if kind == vfstest.OperationCreate && strings.Contains(path, segmentNamePrefix) {
			time.Sleep(500 * time.Millisecond)
		}
		return nil
	})
	for index := 0; index < recordCount || n.store.getUsage().loggedBytes == 0; index++ {
		n.commitLogged(n.makeRecord(fmt.Sprint("name/", index), 0, 4000))
	}
	n.takeFreeSpace()
	n.host.setHook(func(kind vfstest.OperationKind, path string) error {
		if kind == vfstest.OperationRemove && strings.HasPrefix(path, testLogDirectory) {
			return syscall.EIO // The node gets no space back from the log.
		}
		return nil
	})
}

// rewriteNames commits batchCount batches, and returns how many of them the host log has taken.
func (n *testNode) rewriteNames(batchCount int, interval time.Duration) (loggedCount int) {
	for index := range batchCount {
		if n.commitLogged(n.makeRecord(fmt.Sprint("rewritten/", index%20), 0, 3000)) {
			loggedCount++
		}
		time.Sleep(interval)
	}
	return loggedCount
}

func TestSilentNodeKeepsItsEntriesAndDoesNotStopTheLog(t *testing.T) {
	for name, restartCount := range map[string]int{"same relay": 0, "later relays": 4} {
		t.Run(name, func(t *testing.T) {
			runOnHost(t, 2, func(host *testHost) {
				const batchCount = 5000
				silent, busy := host.nodes[0], host.nodes[1]
				for index := range 200 { // The node's entries are in about half of the log.
					silent.commitLogged(silent.makeRecord(fmt.Sprint("name/", index), 0, 100))
					busy.rewriteNames(1, 0)
				}
				silent.crash()
				for range restartCount {
					busy.rewriteNames(500, 5*time.Millisecond)
					host.startRelay()
					busy.connect()
					host.attach(busy)
				}
				if loggedCount := busy.rewriteNames(batchCount, 5*time.Millisecond); loggedCount < batchCount*99/100 {
					t.Errorf("the log took %d of %d batches, expected it to continue", loggedCount, batchCount)
				}
				if fileBytes := host.writer.Stats().FileBytes; fileBytes > host.options.MaxBytes {
					t.Errorf("the log has %d bytes, expected at most %d", fileBytes, host.options.MaxBytes)
				}
				silent.restart()
			})
		})
	}
}

func TestLogDiscardsTheEntriesOfAWipedDirectory(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		node.crash()
		for _, path := range host.disk.ListPaths() {
			if strings.HasPrefix(path, node.options.Directory) {
				node.requireSuccess(host.disk.RemoveFile(path))
			}
		}
		if time.Sleep(3 * testGracePeriod); len(host.listLogFiles()) > 0 {
			t.Errorf("the log keeps %v, expected no file for a wiped directory", host.listLogFiles())
		}
	})
}

func TestRenamedDirectoriesFindTheirEntries(t *testing.T) {
	runOnHost(t, 2, func(host *testHost) {
		first, second := host.nodes[0], host.nodes[1]
		first.requireLogged("first", 10)
		second.requireLogged("second", 10)
		host.losePower()
		first.options.HostLog.Name, second.options.HostLog.Name = "node-1", "node-0"
		readGeneration := host.options.ReadGeneration
		host.options.ReadGeneration = func(name string) (uint64, error) {
			return readGeneration(map[string]string{"node-0": "node-1", "node-1": "node-0"}[name])
		}
		host.startRelay()
		first.restart()
		first.rewriteNames(1000, 5*time.Millisecond)
		second.restart()
	})
}

// encodeForgedEntry returns a valid entry of the documented format, which a client could store as a value if it knew salt.
func encodeForgedEntry(salt, generation uint64, records []byte) []byte {
	header := appendUint64s(nil, salt, generation, 1<<40, uint64(len(records)), xxhash.Sum64(records), 0, 0, 0, 0, 0, 0)
	return append(appendUint64s(header, xxhash.Sum64(header)), records...)
}

func TestValueCannotImitateAnEntry(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		const saltOffset = 24
		node := host.nodes[0]
		path, _ := host.findInLog(node.requireLogged("name", 10))
		content, err := host.disk.ReadFile(path)
		node.requireSuccess(err)
		leakedSalt := binary.LittleEndian.Uint64(content[saltOffset:])
		node.rewriteNames(3000, 5*time.Millisecond) // The file of that salt is reused.
		generation, err := ReadLogGeneration(host.disk.Mount(), node.options.Directory)
		node.requireSuccess(err)
		forged := encodeForgedEntry(leakedSalt, generation, node.makeRecord("forged", 0, 10))
		for range 100 {
			node.counter++
			node.commitLogged(register.AppendRecord(nil, "carrier", register.Tag{Counter: node.counter}, 0, forged))
		}
		host.losePower()
		node.requireSuccess(host.disk.RemoveFile(testLogMarkerPath)) // Replay then searches all files.
		_ = node.requireDamage()
		if node.checkAcknowledged(); node.readAllRecords()["forged"] != nil {
			t.Error("replay has loaded an entry from a value")
		}
	})
}

func TestReplayRefusesSystemRecordsFromTheLog(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		node.store.mutex.Lock()
		node.store.log.staging.StageBatch(node.makeRecord("placement", register.FlagSystem, 10), 0)
		node.store.mutex.Unlock()
		host.writer.Commit()
		host.losePower()
		node.requireSuccess(node.open())
		if node.readAllRecords()["placement"] != nil {
			t.Error("replay has loaded a system record from the log")
		}
	})
}

func TestNodesDetachFromMemoryAfterAFailureOfTheLog(t *testing.T) {
	removeFiles := func(prefix string) func(*testHost) {
		return func(host *testHost) {
			for _, path := range host.disk.ListPaths() {
				if strings.HasPrefix(path, prefix) {
					testkit.RequireNoError(host, host.disk.RemoveFile(path))
				}
			}
		}
	}
	for name, fail := range map[string]func(*testHost){
		"removed files": removeFiles(testLogDirectory + "/log-"), "removed marker": removeFiles(testLogMarkerPath),
		"failed sync": func(host *testHost) {
			var hasFailed atomic.Bool
			host.setHook(func(kind vfstest.OperationKind, path string) error {
				if kind == vfstest.OperationSync && strings.HasPrefix(path, testLogDirectory) && !hasFailed.Swap(true) {
					return syscall.EIO
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnHost(t, 2, func(host *testHost) {
				busy, idle := host.nodes[0], host.nodes[1]
				fail(host)
				if busy.commitLogged(busy.makeRecord("name", 0, 10)) {
					t.Error("a batch was acknowledged from a failed log")
				}
				if time.Sleep(3 * logTickInterval); busy.store.IsAttached() || idle.store.IsAttached() {
					t.Error("a node is still attached to a failed log")
				}
				host.attach(host.nodes...)
				host.losePower()
				host.start()
			})
		})
	}
}

func TestIdleNodeDetachesFromARemovedLog(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		for _, path := range host.listLogFiles() {
			testkit.RequireNoError(t, host.disk.RemoveFile(path))
		}
		time.Sleep(2 * time.Second)
		host.losePower()
		host.start()
	})
}

func TestSecondRelayWritesNothing(t *testing.T) {
	runOnHost(t, 2, func(host *testHost) {
		kept, moved := host.nodes[0], host.nodes[1]
		first := host.writer
		defer first.Close()
		host.writer = nil
		host.startRelay()
		moved.connect()
		if loggedCount := moved.rewriteNames(100, 50*time.Millisecond); loggedCount > 0 {
			t.Errorf("the second relay took %d batches, expected none while the first has the lock", loggedCount)
		}
		host.stopRelay()
		host.writer, host.unmountRelay = first, func() {}
		kept.requireLogged("name", 10)
		host.losePower()
		host.start()
	})
}

func TestMembersOfOneGroupDoNotShareALog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost(t, 1, 2)
		first, second := host.nodes[0], host.nodes[1]
		second.groupKey.Store(first.groupKey.Load())
		host.start()
		host.attach(first)
		requireRefusal := func(situation string) {
			if second.rewriteNames(100, 50*time.Millisecond); second.store.IsAttached() {
				t.Fatalf("the second member has attached %s, expected one member per group", situation)
			}
		}
		requireRefusal("beside the first")
		first.crash()
		host.startRelay()
		second.connect()
		requireRefusal("beside the entries of the first")
		first.restart()
		host.attach(second)
	})
}

func TestRewrittenRecordsAreWrittenOnce(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		node.rewriteNames(3000, 10*time.Millisecond)
		for _, path := range host.disk.ListPaths() {
			content, err := host.disk.ReadFile(path)
			node.requireSuccess(err)
			if strings.HasPrefix(path, node.options.Directory) && bytes.Count(content, []byte("rewritten/")) > 20 {
				t.Errorf("%s has %d rewritten records, expected at most one of each name",
					path, bytes.Count(content, []byte("rewritten/")))
			}
		}
	})
}

func TestLargeBatchesAvoidTheLogWhileRecordsAreNotRewritten(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		commitLargeBatch := func() (isLogged bool) {
			var records []byte
			for index := range 10 {
				records = append(records, node.makeRecord(fmt.Sprint("large/", index), 0, 4000)...)
			}
			return node.commitLogged(records)
		}
		for index := range 200 {
			node.commitLogged(node.makeRecord(fmt.Sprint("name/", index), 0, 1000))
			time.Sleep(100 * time.Millisecond)
		}
		if commitLargeBatch() {
			t.Error("a large batch went to the log after an evacuation had copied everything, expected the segments")
		}
		if node.rewriteNames(3000, 10*time.Millisecond); !commitLargeBatch() {
			t.Error("a large batch went to the segments although records are rewritten again, expected the log")
		}
	})
}

func TestIdleHostKeepsNoLog(t *testing.T) {
	runOnHost(t, 2, func(host *testHost) {
		host.nodes[0].rewriteNames(100, 0)
		for range (idleRetentionCount*defaultLogRetention + time.Second) / logTickInterval {
			host.runCycle(host.nodes...)
			time.Sleep(logTickInterval)
		}
		if host.nodes[0].store.IsAttached() {
			t.Error("an idle node is still attached, or has attached again")
		}
		time.Sleep(2 * testGracePeriod)
		var operationCount atomic.Int64
		host.setHook(func(_ vfstest.OperationKind, path string) error {
			if strings.HasPrefix(path, testLogDirectory) {
				operationCount.Add(1)
			}
			return nil
		})
		if time.Sleep(time.Minute); host.nodes[0].store.IsAttached() || len(host.listLogFiles()) > 0 || operationCount.Load() > 0 {
			t.Errorf("an idle host has the files %v and made %d operations on the log, expected none",
				host.listLogFiles(), operationCount.Load())
		}
		host.attach(host.nodes...)
		host.losePower()
		host.start()
	})
}

func TestBackgroundRecordJoinsTheNextCycle(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		time.Sleep(2 * defaultLogRetention) // The mark and the evacuation of the first entry each write a batch.
		expected := node.getProgress()
		for range 100 {
			record := node.makeRecord(BackgroundRecordName, register.FlagSystem, 10)
			node.requireSuccess(node.store.CommitInBackground(record))
			host.runCycle(node)
			host.runCycle(node)
			node.acknowledged[BackgroundRecordName] = record
		}
		if actual := node.getProgress(); actual != expected {
			t.Errorf("progress is %+v after background records, expected %+v as before", actual, expected)
		}
		host.losePower()
		host.start()
		node.requireSuccess(node.store.Close())
		node.restart()
	})
}

func TestNodeAcknowledgesNothingFromTheLogWithoutItsDirectory(t *testing.T) {
	runOnHost(t, 2, func(host *testHost) {
		victim, other := host.nodes[0], host.nodes[1]
		synctest.Wait()
		for _, path := range host.disk.ListPaths() {
			if strings.HasPrefix(path, victim.options.Directory) {
				victim.requireSuccess(host.disk.RemoveFile(path))
			}
		}
		err := victim.finish(victim.stage(victim.makeRecord("name", 0, 10)))
		if !errors.Is(err, errDirectoryChanged) || victim.readAllRecords()["name"] != nil {
			t.Errorf("commit without a directory = %v, expected %v and no visible record", err, errDirectoryChanged)
		}
		other.requireLogged("name", 10)
	})
}
