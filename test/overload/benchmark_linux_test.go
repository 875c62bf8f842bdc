package overload

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var (
	factors        = flag.String("factors", "2,10", "offered loads, in multiples of the peak")
	clientCount    = flag.Int("clients", 1, "Go clients, or connections to the gateway")
	usesGateway    = flag.Bool("gateway", false, "send the load through one gateway")
	usesPool       = flag.Bool("pool", false, "with -gateway, send each command on an idle connection, or fail it")
	pipelineLength = flag.Int("pipeline-length", 4096, "unanswered commands at which a connection fails further ones")
	nodeCoreCount  = flag.Int("node-cores", 2, "cores of the cluster, from 1 to 3")
	groupCount     = flag.Int("groups", 1, "groups of the cluster")
	linkMbit       = flag.Int("link-mbit", 0, "bandwidth that all connections of the nodes share; 0 is unlimited")
	valueBytes     = flag.Int("value-bytes", 4096, "size of each value")
	writePercent   = flag.Int("write-percent", 50, "share of the writes")
	duration       = flag.Duration("overload-duration", 8*time.Second, "duration of each overload")
)

const (
	namespaceVariable = "QUOREG_OVERLOAD_NAMESPACE"
	// onsetDuration includes the timeout of 2 s, until which twice the capacity is a burst that the cluster can serve.
	onsetDuration = 3 * time.Second
	normalFactor  = 0.5
)

// TestMain runs benchmarks in a network namespace of their own, whose loopback interface they may slow down.
func TestMain(m *testing.M) {
	flag.Parse()
	if flag.Lookup("test.bench").Value.String() == "" || os.Getenv(namespaceVariable) != "" {
		os.Exit(m.Run())
	}
	child := exec.Command("/proc/self/exe", os.Args[1:]...)
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), namespaceVariable+"=1"), os.Stdout, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := child.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "benchmark in a network namespace:", err)
		os.Exit(1)
	}
}

func runCommand(b *testing.B, line string) {
	b.Helper()
	words := strings.Fields(line)
	if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		b.Fatalf("%s: %v: %s", line, err, output)
	}
}

// startCluster pins the nodes to the first cores of the process, and the gateway and the process to the others.
func startCluster(b *testing.B) *localcluster.Cluster {
	b.Helper()
	var allowed unix.CPUSet
	testkit.RequireNoError(b, unix.SchedGetaffinity(0, &allowed))
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if len(cores) < 4 {
		b.Skipf("the process has %d cores, expected at least 4", len(cores))
	}
	runCommand(b, "ip link set lo up")
	runCommand(b, fmt.Sprintf("taskset -a -p -c %s %d", strings.Join(cores[*nodeCoreCount:], ","), os.Getpid()))
	options := localcluster.Options{GroupCount: *groupCount, ConfigureNode: func(_ int, node *localcluster.Server) {
		node.Arguments = slices.Insert(node.Arguments, 0, "taskset", "-c", strings.Join(cores[:*nodeCoreCount], ","))
	}}
	if *usesGateway {
		options.GatewayCount = 1
	}
	return localcluster.StartForTest(b, options)
}

// limitLink sends the packets from and to the nodes through one queue that holds a second of traffic.
func limitLink(b *testing.B, cluster *localcluster.Cluster) {
	b.Helper()
	runCommand(b, "ip link set lo mtu 9000")
	runCommand(b, "tc qdisc add dev lo root handle 1: htb")
	runCommand(b, fmt.Sprintf("tc class add dev lo parent 1: classid 1:1 htb rate %dmbit burst 128k cburst 128k",
		*linkMbit))
	runCommand(b, fmt.Sprintf("tc qdisc add dev lo parent 1:1 bfifo limit %d", *linkMbit*1_000_000/8))
	for _, node := range cluster.Nodes {
		_, port, _ := strings.Cut(node.Address, ":")
		for _, field := range []string{"sport", "dport"} {
			runCommand(b, fmt.Sprintf("tc filter add dev lo parent 1: u32 match ip %s %s 0xffff flowid 1:1", field, port))
		}
	}
}

// BenchmarkOverload measures the peak with closed loops. It then offers half of it, each overload, and half again.
func BenchmarkOverload(b *testing.B) {
	cluster := startCluster(b)
	load := newLoad(b, cluster)
	if *linkMbit > 0 {
		limitLink(b, cluster)
	}
	var peak float64
	for _, callCount := range []int{64, 256, 1024} {
		peak = max(peak, load.runClosedLoop(callCount, 1500*time.Millisecond))
	}
	b.ReportMetric(peak, "peak-ops/s")
	for text := range strings.SplitSeq(*factors, ",") {
		factor, err := strconv.ParseFloat(text, 64)
		testkit.RequireNoError(b, err)
		phases := []*phase{
			{name: "before", rate: normalFactor * peak, duration: time.Second},
			{name: "onset", rate: factor * peak, duration: onsetDuration},
			{name: "overload", rate: factor * peak, duration: *duration - onsetDuration},
			{name: "end", rate: normalFactor * peak, duration: time.Second},
			{name: "after", rate: normalFactor * peak, duration: 2 * time.Second},
		}
		load.runOpenLoop(phases)
		for _, ended := range phases {
			fmt.Printf("%4sx %s\n", text, ended.describe(peak))
		}
		b.ReportMetric(100*phases[2].computeGoodput()/peak, text+"x-goodput-%")
		b.ReportMetric(phases[2].computePercentile(99).Seconds()*1e3, text+"x-p99-ms")
		b.ReportMetric(phases[4].computePercentile(99).Seconds()*1e3, text+"x-p99-after-ms")
	}
}
