//go:build knownissues

package knownissues_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF135SmallReadsOfFailedGroupDoNotDelayLargeOnes(t *testing.T) {
	// Small commands need no probe, so together with the large ones they hold over 300,000 names.
	const timeout, largeCommandCount, smallCommandCount, nameCount = 9 * time.Second, 27, 1200, 9000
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
	for _, load := range [][2]int{{largeCommandCount, nameCount}, {smallCommandCount, 45}} {
		for range load[0] {
			resptest.Dial(t, address).SendBytes("MGET" + strings.Repeat(" "+names[true], load[1]) + "\n")
		}
		time.Sleep(time.Second)
	}
	startTime := time.Now()
	reply := client.RunCommand(strings.Fields("MGET" + strings.Repeat(" "+names[false], nameCount))...)
	if elapsed := time.Since(startTime); elapsed > timeout/3 || reply[0] != '*' {
		t.Errorf("MGET of a healthy name = %.80q after %v, expected its values within %v", reply, elapsed, timeout/3)
	}
}
