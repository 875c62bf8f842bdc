package simulation

import (
	"errors"
	"testing"

	"github.com/korimo/quoreg/internal/client/coordinator"
)

func TestLocationCheckRejectsStaleAndFutureLocations(t *testing.T) {
	for name, changeLocation := range map[string]func(s *schedule, shard int, groups [][]*machine){
		"owner": func(s *schedule, shard int, groups [][]*machine) { s.runCommand(newMove(shard, getGroupID(groups[1]))) },
		"member": func(s *schedule, _ int, groups [][]*machine) {
			groups[0][0].decommission()
			s.replace(groups[0][0])
		},
	} {
		runSeed(t, 0, newTestConfig(), func(s *schedule) {
			s.formCluster(2)
			shard, groups := s.listGroupsFromOwner()
			caller := s.connectClient()
			before := s.runOperation(caller, coordinator.KindLookup, testName)
			changeLocation(s, shard, groups)
			after := s.runOperation(caller, coordinator.KindLookup, testName)

			stale := &operation{location: before.location, startTime: after.endTime + 1, endTime: after.endTime + 2}
			future := &operation{location: after.location, startTime: before.startTime, endTime: before.endTime}
			for _, operations := range [][]*operation{{before, after, stale}, {future}} {
				if err := s.versions.checkLocations(operations); !errors.Is(err, errWrongAnswer) {
					s.t.Errorf("%s: checkLocations(%v) = %v, expected a violation", name, operations, err)
				}
			}
		})
	}
}

func TestRecorderRejectsForeignAndDamagedValues(t *testing.T) {
	var log recorder
	put := &operation{kind: coordinator.KindPut, name: "a", paddingBytes: 10}
	log.recordStart(put, 1, log.advanceClock())
	value := put.encodeValue()
	for _, testCase := range []struct {
		name     string
		value    []byte
		expected error
	}{
		{name: "a", value: value},
		{name: "b", value: value, expected: errWrongAnswer},
		{name: "a", value: value[:len(value)-1], expected: errWrongAnswer},
		{name: "a", value: make([]byte, len(value)), expected: errWrongAnswer},
	} {
		err := log.recordEnd(&operation{kind: coordinator.KindGet, name: testCase.name}, &coordinator.Operation{Found: true, Value: testCase.value})
		if !errors.Is(err, testCase.expected) {
			t.Errorf("recordEnd(%q, %q) = %v, expected %v", testCase.name, testCase.value, err, testCase.expected)
		}
	}
}
