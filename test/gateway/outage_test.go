package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const largeNameCount = 9000

func TestF135ReadsOfFailedGroupDoNotDelayOtherReads(t *testing.T) {
	// The waiting names exceed the 300,000 for which large commands have memory.
	checkReadDuringOutage(t, 6*time.Second, stalledReads{connectionCount: 35, nameCount: largeNameCount})
}

func TestF135SmallReadsOfFailedGroupDoNotDelayLargeOnes(t *testing.T) {
	// Small commands need no probe, and together with the large ones they hold over 300,000 names.
	checkReadDuringOutage(t, 9*time.Second,
		stalledReads{connectionCount: 27, nameCount: largeNameCount},
		stalledReads{connectionCount: 1200, nameCount: 45})
}

// stalledReads is one MGET for a failed group on each of several connections.
type stalledReads struct{ connectionCount, nameCount int }

func checkReadDuringOutage(t *testing.T, timeout time.Duration, loads ...stalledReads) {
	cluster := localcluster.StartForTest(t,
		localcluster.Options{GroupCount: 2, GatewayCount: 1, GatewayFlags: []string{"--timeout", timeout.String()}})
	address := cluster.Gateways[0].Address
	client := resptest.Dial(t, address)
	var failedLocation string
	names := map[bool]string{} // The key is true for the name in the group of the first node.
	for index := 0; len(names) < 2; index++ {
		name := fmt.Sprint(index)
		client.RunCommand("SET", name, "1")
		location := client.RunCommand("QUOREG.LOOKUP", name)
		isFailed := strings.Contains(location, `"`+cluster.Nodes[0].Address+`"`)
		names[isFailed] = name
		if isFailed {
			failedLocation = location
		}
	}
	for _, node := range cluster.Nodes {
		if strings.Contains(failedLocation, `"`+node.Address+`"`) {
			testkit.RequireNoError(t, node.Pause())
		}
	}
	for _, load := range loads {
		for range load.connectionCount {
			resptest.Dial(t, address).SendBytes("MGET" + strings.Repeat(" "+names[true], load.nameCount) + "\n")
		}
		time.Sleep(time.Second)
	}
	startTime := time.Now()
	reply := client.RunCommand(strings.Fields("MGET" + strings.Repeat(" "+names[false], largeNameCount))...)
	if elapsed := time.Since(startTime); elapsed > timeout/3 || reply[0] != '*' {
		t.Errorf("MGET of a healthy name = %.80q after %v, expected its values within %v", reply, elapsed, timeout/3)
	}
}
