package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

func (n *testNode) getProgress() wire.Progress {
	synctest.Wait()
	return wire.Progress{CommitSequence: n.store.CommitSequence(), LogSequence: n.store.LogSequence()}
}

// openForProgress returns the progress that a start finds on the disk.
func (n *testNode) openForProgress() wire.Progress {
	n.Helper()
	n.requireSuccess(n.open())
	return wire.Progress{CommitSequence: n.store.StartSequence(), LogSequence: n.store.LogSequence()}
}

// restartSteps each follow a crash. None of them changes the progress of the disk.
var restartSteps = map[string]func(*testNode){
	"no start": func(*testNode) {},
	"start that ends the generation": func(n *testNode) {
		n.requireSuccess(n.open())
		n.store.Start()
		time.Sleep(time.Second)
	},
	"detachment": func(n *testNode) {
		n.requireSuccess(n.open())
		n.store.Start()
		n.requireSuccess(n.store.Close())
	},
}

func TestRollbackOfOneStoreLowersTheProgress(t *testing.T) {
	for storeName, commit := range map[string]func(*testNode){
		"logged store": func(n *testNode) { n.requireLogged("name", 10) },
		"direct store": func(n *testNode) { n.requireSuccess(n.commitRequests(n.makeRecord("name", 0, 10))) },
		"store after a new attachment": func(n *testNode) {
			n.connect()
			n.host.attach(n)
		},
	} {
		for restartName, restart := range restartSteps {
			t.Run(storeName+"/"+restartName, func(t *testing.T) {
				runOnHost(t, 1, func(host *testHost) {
					node := host.nodes[0]
					time.Sleep(2 * logMarkDelay)
					node.requireLogged("earlier", 10)
					time.Sleep(2 * logTickInterval)
					image := host.disk.TakeSnapshot()
					commit(node)
					reported := node.getProgress()
					node.groupKey.Store(0)
					host.losePower()
					host.disk.Rollback(image)
					restart(node)
					if held := node.openForProgress(); !held.Less(reported) {
						t.Errorf("progress is %+v after the rollback, expected less than the reported %+v", held, reported)
					}
				})
			})
		}
	}
}

func TestRollbackToTheStartOfAnAttachmentLowersTheProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost(t, 1, 1)
		node := host.nodes[0]
		host.start()
		record := node.makeRecord("name", 0, 10)
		node.commitLogged(record)
		detachedImage := host.disk.TakeSnapshot()
		host.runCyclesUntil("the attachment", func() bool {
			node.commitLogged(record) // It changes nothing, and only asks for the log.
			return node.store.getUsage().isAttached
		}, node)
		attachedImage := host.disk.TakeSnapshot()
		node.requireLogged("name", 10)
		reported := node.getProgress()
		host.losePower()
		for _, rollBack := range []func(){
			func() { host.disk.Rollback(attachedImage) }, func() { host.disk.Rollback(detachedImage) },
		} {
			rollBack()
			if held := node.openForProgress(); !held.Less(reported) {
				t.Errorf("progress is %+v after the rollback, expected less than the reported %+v", held, reported)
			}
		}
	})
}

func TestOldOrMissingMarkerDoesNotLowerTheProgress(t *testing.T) {
	const markerPath = testHostDirectory + "/node-0/" + commitMarkerFileName
	for changeName, prepare := range map[string]func(*testHost) (change func()){
		"no change":      func(*testHost) func() { return func() {} },
		"old marker":     func(host *testHost) func() { return host.saveFiles(markerPath) },
		"old log marker": func(host *testHost) func() { return host.saveFiles(testLogMarkerPath) },
		"missing marker": func(host *testHost) func() {
			return func() { host.nodes[0].requireSuccess(host.disk.RemoveFile(markerPath)) }
		},
	} {
		for restartName, restart := range restartSteps {
			t.Run(changeName+"/"+restartName, func(t *testing.T) {
				for _, isChangedFirst := range []bool{true, false} {
					runOnHost(t, 1, func(host *testHost) {
						node, change := host.nodes[0], prepare(host)
						node.rewriteNames(10, 0)
						reported := node.getProgress()
						node.groupKey.Store(0)
						if host.losePower(); isChangedFirst {
							change()
						}
						restart(node)
						if node.crash(); !isChangedFirst {
							change()
						}
						if held := node.openForProgress(); held.Less(reported) {
							t.Errorf("progress is %+v without a loss, expected at least the reported %+v", held, reported)
						}
					})
				}
			})
		}
	}
}

// A peer of release 0.4.0 records only the commit sequence.
func TestFrequentMarksLetTheCommitSequenceShowARollback(t *testing.T) {
	runOnHost(t, 1, func(host *testHost) {
		node := host.nodes[0]
		node.store.SetFrequentMarks(true)
		node.rewriteNames(20, logTickInterval/2)
		image := host.disk.TakeSnapshot()
		node.requireLogged("name", 10)
		time.Sleep(logTickInterval + testCycleInterval)
		reported := node.store.MarkedSequence()
		if time.Sleep(4 * logMarkDelay); node.store.MarkedSequence() != reported {
			t.Errorf("MarkedSequence() = %d on an idle store, expected it to stay %d", node.store.MarkedSequence(), reported)
		}
		host.disk.Rollback(image)
		if held := node.openForProgress(); held.CommitSequence >= reported {
			t.Errorf("progress is %+v after the rollback, expected less than the reported %d", held, reported)
		}
	})
}
