package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestSummaryOfAThousandNodesFitsOneScreen(t *testing.T) {
	for _, testCase := range []struct {
		nodesPerHost, zoneCount int
		expected                []string
	}{
		{20, 5, []string{
			"zone-4\thost-49\t0 of 20\t-", "zone-1\thost-1, host-11 and 8 more\t200 of 200\told\t",
			"1000 nodes on 50 hosts in 5 zones. Groups with a quorum: 199 of 200.\n", "2 of 5\tno quorum",
			"Mixed versions: new on 20 nodes (host-0); old on 960 nodes",
		}},
		{1, 5, []string{"zone-0\thost-980, host-985 and 2 more\t0 of 4\t"}},
		{1, 1000, []string{"zone-980\thost-980\t0 of 1\t", "... and 985 more"}},
	} {
		var status admin.Status
		for index := range 1000 {
			hostIndex := index / testCase.nodesPerHost
			node := admin.NodeReport{
				State: wire.StateServing, Version: "old",
				Host: fmt.Sprint("host-", hostIndex), Zone: fmt.Sprint("zone-", hostIndex%testCase.zoneCount),
			}
			if index < 20 {
				node.Version = "new"
			} else if index >= 980 {
				node.State, node.Version = wire.StateUnreachable, ""
			}
			status.Nodes = append(status.Nodes, node)
		}
		for range 199 {
			status.Groups = append(status.Groups, admin.GroupReport{ServingMemberCount: 4, HasQuorum: true})
		}
		status.Groups = append(status.Groups, admin.GroupReport{ServingMemberCount: 2})
		var output strings.Builder
		printStatusSummary(&output, status)
		printMixedVersions(&output, status.Nodes)
		for _, expected := range testCase.expected {
			if actual := output.String(); !strings.Contains(actual, expected) || strings.Count(actual, "\n") > 40 {
				t.Errorf("summary:\n%s\nexpected at most 40 lines and %q", actual, expected)
			}
		}
	}
}

func TestSummaryListsOnlyNodesWithAProblem(t *testing.T) {
	var output strings.Builder
	printStatusSummary(&output, admin.Status{Nodes: []admin.NodeReport{
		{Address: "healthy:7400", State: wire.StateServing},
		{Address: "slow:7400", State: wire.StateServing, IsSlow: true},
	}})
	if actual := output.String(); strings.Contains(actual, "healthy:7400") || strings.Count(actual, "slow:7400") != 1 {
		t.Errorf("summary:\n%s\nexpected slow:7400 once, and no healthy:7400", actual)
	}
}
