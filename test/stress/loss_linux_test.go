package stress

import (
	"flag"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/quorum"
)

var lossyClientCount = flag.Int("lossy-clients", 1, "number of Go clients in BenchmarkLossyNetwork")

// hostLosses holds the percentage of the packets that each host loses in each direction.
type hostLosses [quorum.MemberCount]int

// setLosses replaces the packet filter of the namespace.
func setLosses(b *testing.B, losses hostLosses) {
	rules := "flush ruleset\ntable inet faults {\nchain input {\ntype filter hook input priority 0;\n"
	for hostIndex, percent := range losses {
		for _, field := range []string{"saddr", "daddr"} {
			if percent > 0 {
				rules += fmt.Sprintf("ip %s %s numgen random mod 100 <= %d drop\n", field, formatHost(hostIndex), percent-1)
			}
		}
	}
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(rules + "}\n}\n")
	if output, err := command.CombinedOutput(); err != nil {
		b.Fatalf("nft: %v: %s", err, output)
	}
}

// BenchmarkLossyNetwork applies each stage of a case for stageDuration. A quorum is reachable in all of them.
func BenchmarkLossyNetwork(b *testing.B) {
	const faultSecond, stageDuration, callerCount = 2, 2 * time.Second, 4000
	c := startHostCluster(b)
	for _, lossCase := range []struct {
		name   string
		stages []hostLosses
	}{
		{"two-cut", []hostLosses{{100, 100}, {100, 100}}},
		{"all-lossy", []hostLosses{{5, 5, 5, 5, 5}, {5, 5, 5, 5, 5}}},
		{"one-cut-two-lossy", []hostLosses{{5, 5, 100}, {5, 5, 100}}},
		{"two-cut-three-lossy", []hostLosses{{100, 100, 5, 5, 5}, {100, 100, 5, 5, 5}}},
		{"moving", []hostLosses{{100, 100}, {2: 100, 3: 100}, {0: 100, 4: 100}, {0: 100, 1: 100}, {0: 100, 1: 100}, {3: 100, 4: 100}}},
	} {
		b.Run(lossCase.name, func(b *testing.B) {
			duration := (faultSecond+1)*time.Second + time.Duration(len(lossCase.stages))*stageDuration
			startTime, wait := c.startLoad(1, *lossyClientCount, callerCount / *lossyClientCount, duration)
			for index, losses := range append(lossCase.stages, hostLosses{}) {
				time.Sleep(time.Until(startTime.Add(faultSecond*time.Second + time.Duration(index)*stageDuration)))
				setLosses(b, losses)
			}
			result := wait()
			if testing.Verbose() {
				result.printSeconds(*lossyClientCount)
			}
			worstP99, errorCount := summarizeSeconds(result.Seconds[faultSecond:])
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(worstP99, "worst-p99-ms")
			b.ReportMetric(errorCount, "errors")
		})
	}
}
