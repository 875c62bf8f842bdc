package admin

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/directory"
)

func TestDeriveGroupsSpreadsZonesAndHosts(t *testing.T) {
	for _, testCase := range []struct {
		nodeCount, hostCount, zoneCount int
		hostsSpanZones                  bool
	}{
		{nodeCount: 200, hostCount: 10, zoneCount: 5},
		{nodeCount: 15, hostCount: 15, zoneCount: 3},
		{nodeCount: 30, hostCount: 3, zoneCount: 3},
		{nodeCount: 10_000, hostCount: 1000, zoneCount: 3},
		{nodeCount: 1000, hostCount: 10, zoneCount: 3, hostsSpanZones: true},
		{nodeCount: 210, hostCount: 7, zoneCount: 5, hostsSpanZones: true},
	} {
		random, founders := rand.New(rand.NewPCG(1, 2)), make([]directory.Founder, testCase.nodeCount)
		for index := range founders {
			hostIndex := index % testCase.hostCount
			zoneIndex := hostIndex % testCase.zoneCount
			if testCase.hostsSpanZones {
				zoneIndex = index % testCase.zoneCount
			}
			member := directory.Member{
				Address: fmt.Sprintf("host%d.test:%d", hostIndex, index), Zone: fmt.Sprint("zone", zoneIndex),
			}
			founders[index] = directory.Founder{ID: directory.NodeID(random.Uint64()), Member: member}
		}
		groups, isAssigned := deriveGroups(founders), make(map[string]bool)
		for _, group := range listFounders(groups) {
			hosts := make(map[string]bool)
			for _, member := range group.Members {
				hosts[getHost(member)], isAssigned[member.Address] = true, true
			}
			if err, expected := checkColocation(group.Members), min(testCase.hostCount, 5); err != nil ||
				len(hosts) != expected {
				t.Fatalf("%+v: group %v has %d hosts and the error %v, expected %d and none",
					testCase, group, len(hosts), err, expected)
			}
		}
		if len(isAssigned) != testCase.nodeCount {
			t.Errorf("%+v: %d nodes are members, expected all", testCase, len(isAssigned))
		}
		if slices.Reverse(founders); !slices.Equal(deriveGroups(founders), groups) {
			t.Errorf("%+v: the groups depend on the order of the nodes", testCase)
		}
	}
}

func TestCheckColocationExemptsOnlyLoopback(t *testing.T) {
	for host, isAllowed := range map[string]bool{
		"127.0.0.1": true, "[::1]": true, "localhost": true, "192.0.2.1": false, "db.test": false,
	} {
		var members [5]directory.Member
		for index := range members {
			members[index] = directory.Member{Address: fmt.Sprintf("%s:%d", host, 7400+index)}
		}
		if err := checkColocation(members); (err == nil) != isAllowed {
			t.Errorf("checkColocation of 5 members on %s = %v, expected isAllowed=%v", host, err, isAllowed)
		}
	}
}
