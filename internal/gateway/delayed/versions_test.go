package delayed

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	testNameHash          = 0
	ownID, otherID uint64 = 1, 2
)

var futureTag = register.Tag{Counter: toMicroseconds(startTime + time.Minute)}

// storeVersion makes the connection with connectionID store futureTag, 1 ms from now.
func storeVersion(connectionID uint64) step {
	return func(s *scenario) {
		s.run(elapse(millisecond))
		s.monitor.versions.addVersion(testNameHash,
			knownVersion{tag: futureTag, observedTime: toMicroseconds(s.now), connectionID: connectionID})
	}
}

// createName makes the connection with connectionID create a name that has never existed, 1 ms from now.
func createName(connectionID uint64) step {
	return func(s *scenario) {
		var creator Tracker
		creator.Init(s.monitor, s, connectionID, Bound{})
		s.run(elapse(millisecond))
		check := creator.NewCheck(Age{})
		check.RecordResults([]abd.Operation{{Kind: abd.KindCreate}})
	}
}

func TestVersionAheadOfTheClockIsNoLaterWriteIfItIsOwnOrWasSeenBefore(t *testing.T) {
	findVersion := func(s *scenario) { s.check.IsEarlierVersion(testNameHash, futureTag) }
	storeOtherNames := func(s *scenario) {
		for nameHash := range uint64(2 * maxKnownVersionCount) {
			s.monitor.versions.addVersion(nameHash+1, knownVersion{})
		}
	}
	for _, testCase := range []struct {
		name     string
		steps    []step
		expected bool
	}{
		{"unknown version", []step{readWrite}, false},
		{"retry after a refusal", []step{readWrite, elapse(millisecond), findVersion, readWrite}, true},
		{"second query of the same write", []step{readWrite, elapse(millisecond), findVersion}, false},
		{"stored before the write was sent", []step{storeVersion(otherID), readWrite}, true},
		{"stored after the write was sent", []step{readWrite, storeVersion(otherID)}, false},
		{"stored by the same connection", []step{readWrite, storeVersion(ownID)}, true},
		{"evicted", []step{storeVersion(ownID), storeOtherNames, readWrite}, false},
	} {
		check := runScenario(testCase.steps...).check
		if actual := check.IsEarlierVersion(testNameHash, futureTag); actual != testCase.expected {
			t.Errorf("%s: IsEarlierVersion = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

func TestOnlyCountersThatCanBeMistakenAreRemembered(t *testing.T) {
	const earliestTime, now = 10, 20
	check := Check{Age: Age{Sent: Bound{EarliestTime: earliestTime}}}
	for _, testCase := range []struct {
		kind     abd.Kind
		counter  uint64
		expected bool
	}{
		{abd.KindPut, now, false}, {abd.KindPut, now + 1, true}, {abd.KindDelete, now + 1, true},
		{abd.KindPutAt, earliestTime, false}, {abd.KindPutAt, earliestTime + 1, true},
	} {
		if actual := check.mayLookLater(testCase.kind, testCase.counter, now); actual != testCase.expected {
			t.Errorf("mayLookLater(kind=%d, counter=%d) = %t, expected %t",
				testCase.kind, testCase.counter, actual, testCase.expected)
		}
	}
}

func TestDeleteYieldsToACreateThatMayBeLater(t *testing.T) {
	readDelete, delay := readWrite, elapse(MaxWriteDelay+1)
	holdWrite := func(s *scenario) { s.tracker.RecordHeldWrite() }
	waitForClose := func(s *scenario) { s.measureWait(readFIN) }
	for _, testCase := range []struct {
		name  string
		steps []step
		// These are the results if the name has an ordinary value, and if it has the version of a Create.
		forValue, forCreate bool
	}{
		{"delayed, and connected", []step{readDelete, delay}, false, false},
		{"prompt, and half-closed", []step{readDelete, receiveFIN, elapse(MaxWriteDelay)}, false, false},
		{"delayed, and closed", []step{readDelete, receiveFIN, delay}, true, true},
		{"behind a held write, and closed", []step{readDelete, holdWrite, receiveFIN}, true, true},
		{"behind a waiting write, and closed",
			[]step{readDelete, readFullWindow(20 * millisecond), waitForClose}, true, true},
		{"prompt, on a saturated link", []step{readDelete, readFullSegments, elapse(MaxWriteDelay)}, false, false},
		{"delayed, on a saturated link", []step{readDelete, readFullSegments, delay}, false, true},
		{"backlog, and an unknown Create", []step{readDelete, startBacklog}, false, true},
		{"backlog, and a later Create", []step{readDelete, startBacklog, createName(otherID)}, false, true},
		{"backlog, and an earlier Create", []step{createName(otherID), readDelete, startBacklog}, false, false},
		{"backlog, and the connection's own Create", []step{readDelete, startBacklog, createName(ownID)}, false, false},
	} {
		check := runScenario(testCase.steps...).check
		forValue := check.MayBeLaterCreate(testNameHash, register.Tag{}, false)
		forCreate := check.MayBeLaterCreate(testNameHash, register.Tag{}, true)
		if forValue != testCase.forValue || forCreate != testCase.forCreate {
			t.Errorf("%s: MayBeLaterCreate = %t for a value and %t for a Create, expected %t and %t",
				testCase.name, forValue, forCreate, testCase.forValue, testCase.forCreate)
		}
	}
}
