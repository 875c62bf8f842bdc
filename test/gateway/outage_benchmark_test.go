package gateway

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var (
	connectionCountFlag = flag.Int("connection-count", 256, "loaded connections of BenchmarkF68")
	commandRateFlag     = flag.Int("command-rate", 20, "MGETs per second of each connection of BenchmarkF68")
	nameCountFlag       = flag.Int("name-count", 20, "names per MGET of BenchmarkF68")
)

const (
	probeInterval = 2 * time.Millisecond
	// The probes rotate among probeClientCount connections, so that a slow one does not delay the next.
	probeClientCount = 10
)

// BenchmarkF68 reports the latency of a GET of a healthy name, while the other connections of its gateway read from two
// groups, of which one loses its quorum. The control is the same GET through a gateway without load.
func BenchmarkF68(b *testing.B) {
	for b.Loop() {
		cluster := localcluster.StartForTest(b, localcluster.Options{GroupCount: 2, GatewayCount: 2})
		probe, control := connectProbeClients(b, cluster, 0), connectProbeClients(b, cluster, 1)
		probe[0].RunCommand("SET", "healthy", "value")
		pausedNodes := findOtherGroup(b, cluster, probe[0].RunCommand("QUOREG.LOOKUP", "healthy"))[:3]
		stopLoad := startReadLoad(b, cluster.Gateways[0].Address)
		reportPhase := func(phase string, duration time.Duration) {
			controlLatencies := make(chan []time.Duration)
			go func() { controlLatencies <- measureProbes(b, control, duration) }()
			reportLatencies(b, phase, measureProbes(b, probe, duration))
			reportLatencies(b, phase+"-control", <-controlLatencies)
		}
		measureProbes(b, control, time.Second)
		reportPhase("steady", 3*time.Second)
		for _, node := range pausedNodes {
			testkit.RequireNoError(b, node.Pause())
		}
		reportPhase("onset", 1900*time.Millisecond) // No command has timed out yet.
		reportPhase("outage", 5*time.Second)
		stopLoad()
		cluster.Close()
	}
}

func connectProbeClients(b *testing.B, cluster *localcluster.Cluster, gatewayIndex int) (clients []*resptest.Client) {
	for range probeClientCount {
		clients = append(clients, resptest.Dial(b, cluster.Gateways[gatewayIndex].Address))
	}
	return clients
}

// findOtherGroup returns the members of a group that location does not name.
func findOtherGroup(b testing.TB, cluster *localcluster.Cluster, location string) []*localcluster.Server {
	groups, err := cluster.GetGroups(b.Context())
	testkit.RequireNoError(b, err)
	for group, members := range groups {
		if !strings.Contains(location, group) {
			return members
		}
	}
	b.Fatalf("location %q names every group", location)
	return nil
}

// startReadLoad sends MGETs of random names at a fixed rate, and discards the replies.
func startReadLoad(b *testing.B, address string) (stopLoad func()) {
	commands := make([][]byte, 1024)
	for index := range commands {
		arguments := []string{"MGET"}
		for range *nameCountFlag {
			arguments = append(arguments, fmt.Sprint("driver/", rand.N(1_000_000)))
		}
		commands[index] = []byte(resptest.EncodeCommand(arguments...))
	}
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(b.Context())
	interval := time.Second / time.Duration(*commandRateFlag)
	for range *connectionCountFlag {
		conn, err := net.Dial("tcp", address)
		testkit.RequireNoError(b, err)
		context.AfterFunc(ctx, func() { conn.Close() })
		tasks.Go(func() { _, _ = io.Copy(io.Discard, conn) }) // It ends when conn is closed.
		tasks.Go(func() {
			for sendTime := time.Now().Add(rand.N(interval)); ; sendTime = sendTime.Add(interval) {
				time.Sleep(time.Until(sendTime))
				if _, err := conn.Write(commands[rand.N(len(commands))]); err != nil {
					return
				}
			}
		})
	}
	return func() {
		cancel()
		tasks.Wait()
	}
}

// measureProbes returns the latency of one GET per probeInterval, from its scheduled time.
func measureProbes(b *testing.B, clients []*resptest.Client, duration time.Duration) []time.Duration {
	latencies, startTime := make([]time.Duration, duration/probeInterval), time.Now()
	expected := resptest.EncodeBulk("value")
	var tasks sync.WaitGroup
	for clientIndex, client := range clients {
		tasks.Go(func() {
			for index := clientIndex; index < len(latencies); index += len(clients) {
				sendTime := startTime.Add(time.Duration(index) * probeInterval)
				time.Sleep(time.Until(sendTime))
				if actual := client.RunCommand("GET", "healthy"); actual != expected {
					b.Errorf("GET healthy = %q, expected %q", actual, expected)
				}
				latencies[index] = time.Since(sendTime)
			}
		})
	}
	tasks.Wait()
	return latencies
}

func reportLatencies(b *testing.B, label string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percentile := range []int{50, 99, 100} {
		latency := latencies[(len(latencies)-1)*percentile/100]
		b.ReportMetric(1000*latency.Seconds(), fmt.Sprintf("%s-p%d-ms", label, percentile))
	}
}
