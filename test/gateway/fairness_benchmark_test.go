package gateway

import (
	"bufio"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var (
	nodeCoresFlag    = flag.String("node-cores", "", "CPU list of the nodes of BenchmarkFairness, for taskset")
	gatewayCoresFlag = flag.String("gateway-cores", "", "CPU list of its gateway, required with -node-cores")
	loadUserFlag     = flag.String("load-user", "greedy", "user of its load: greedy, or default like the probes")
	probeNamesFlag   = flag.Int("probe-name-count", 1, "names per read probe of BenchmarkFairness")
)

const loadDuration = 4 * time.Second

// greedyLoad is traffic that is limited only by the gateway.
type greedyLoad struct {
	name, command                           string
	connectionCount, commandCount, keyCount int // A request has commandCount commands of keyCount names.
	valueBytes                              int
	isOpenLoop                              bool // isOpenLoop is true if requests do not wait for replies.
}

// BenchmarkFairness reports the names per second of a greedy load, alone and beside probes, and the latency of those
// probes. Their measurement includes the start of the load.
func BenchmarkFairness(b *testing.B) {
	for _, load := range []greedyLoad{
		{"OnePipelineGet", "GET", 1, 500, 1, 100, true},
		{"OnePipelineSet", "SET", 1, 500, 1, 100, true},
		{"DeepGet", "GET", 16, 500, 1, 100, true},
		{"DeepSet", "SET", 16, 500, 1, 100, true},
		{"ManyPipelinesGet", "GET", 1000, 500, 1, 100, false},
		{"ManyPipelinesSet", "SET", 1000, 500, 1, 100, false},
		{"ManyDeepGet", "GET", 200, 500, 1, 100, true},
		{"ManySinglesGet", "GET", 8000, 1, 1, 100, false},
		{"ManySinglesSet", "SET", 8000, 1, 1, 100, false},
		{"ManyMget20", "MGET", 4000, 1, 20, 100, false},
		{"Mget10000", "MGET", 32, 1, 9999, 100, false},
		{"LargeGet", "GET", 32, 16, 1, 256 << 10, false},
		{"LargeMget", "MGET", 32, 1, 50, 256 << 10, false},
		{"LargeSet", "SET", 32, 1, 1, 1 << 20, false},
		{"ManyLargeSet", "SET", 128, 1, 1, 1 << 20, false},
		{"DeepLargeSet", "SET", 8, 1, 1, 1 << 20, true},
		{"Ping", "PING", 200, 5000, 0, 0, true},
	} {
		b.Run(load.name, func(b *testing.B) {
			for b.Loop() {
				load.measureFairness(b)
			}
		})
	}
}

func (l greedyLoad) measureFairness(b *testing.B) {
	usersPath := filepath.Join(b.TempDir(), "users")
	testkit.RequireNoError(b,
		os.WriteFile(usersPath, []byte("user greedy on >p ~* +@all\nuser default on >p ~* +@all\n"), 0o600))
	options := localcluster.Options{GatewayCount: 1, GatewayFlags: []string{"--users-file", usersPath}}
	if *nodeCoresFlag != "" {
		options.CommandPrefix = []string{"sh", "-c", fmt.Sprintf(
			`[ "$1" = gateway ] && cores=%s || cores=%s; exec taskset -c $cores "$0" "$@"`,
			*gatewayCoresFlag, *nodeCoresFlag)}
	}
	cluster := localcluster.StartForTest(b, options)
	defer cluster.Close()
	connectClients := func(count int) (clients []*resptest.Client) {
		for range count {
			client := resptest.Dial(b, cluster.Gateways[0].Address)
			// Unread input would otherwise exhaust the kernel's memory for TCP.
			testkit.RequireNoError(b, client.Conn.(*net.TCPConn).SetWriteBuffer(256<<10))
			client.RunCommand("AUTH", *loadUserFlag, "p")
			clients = append(clients, client)
		}
		return clients
	}
	requests := l.encodeRequests()
	l.storeValues(connectClients(1)[0])

	for _, label := range []string{"alone", "shared"} {
		clients := connectClients(l.connectionCount)
		startTime := time.Now().Add(time.Second)
		waitForLoad := l.startLoad(b, clients, requests, startTime)
		if label == "shared" {
			probes := runProbes(b, cluster, startTime)
			for _, percentile := range []float64{50, 99, 100} {
				for kind, series := range map[string]report.Series{"read": probes.Reads, "write": probes.Writes} {
					b.ReportMetric(float64(series.GetQuantile(percentile/100)), fmt.Sprintf("%s-p%v-ms", kind, percentile))
				}
			}
		}
		answeredCount, refusedCount := waitForLoad()
		b.ReportMetric(float64(answeredCount)/loadDuration.Seconds(), label+"-names/s")
		b.ReportMetric(float64(refusedCount)/loadDuration.Seconds(), label+"-refused/s")
	}
}

func (l greedyLoad) countNames() int {
	return min(100_000, (128<<20)/max(l.valueBytes, 1))
}

// encodeRequests returns at least one request per connection. Together they use each name, and write none twice.
func (l greedyLoad) encodeRequests() (requests [][]byte) {
	value, nameIndex := strings.Repeat("v", l.valueBytes), 0
	for len(requests) < l.connectionCount || (l.keyCount > 0 && nameIndex < l.countNames()) {
		var request []byte
		for range l.commandCount {
			arguments := []string{l.command}
			for range l.keyCount {
				if l.command == "SET" {
					arguments = append(arguments, fmt.Sprint("greedy/", nameIndex), value)
				} else {
					arguments = append(arguments, fmt.Sprint("greedy/", nameIndex%l.countNames()))
				}
				nameIndex++
			}
			request = resp.AppendBulkArray(request, arguments...)
		}
		requests = append(requests, request)
	}
	return requests
}

func (l greedyLoad) storeValues(client *resptest.Client) {
	l.command, l.connectionCount, l.commandCount, l.keyCount = "SET", 1, max((100<<10)/max(l.valueBytes, 100), 1), 1
	for _, request := range l.encodeRequests() {
		client.SendBytes(string(request))
		client.ExpectReplies(slices.Repeat([]string{resp.OK}, l.commandCount)...)
	}
}

// startLoad returns a function that waits for the end of the load, and counts its answered and refused names. No two
// clients write the same name.
func (l greedyLoad) startLoad(
	b *testing.B, clients []*resptest.Client, requests [][]byte, startTime time.Time,
) (waitForLoad func() (answeredCount, refusedCount int64)) {
	var tasks sync.WaitGroup
	var answered, refused atomic.Int64
	ctx, cancel := context.WithDeadline(b.Context(), startTime.Add(loadDuration))
	for clientIndex, client := range clients {
		context.AfterFunc(ctx, func() { client.Close() })
		sendRequest := func() bool {
			_, err := client.Write(requests[clientIndex+len(clients)*rand.N(len(requests)/len(clients))])
			return err == nil
		}
		tasks.Go(func() {
			time.Sleep(time.Until(startTime))
			if l.isOpenLoop {
				tasks.Go(func() {
					for sendRequest() {
					}
				})
			}
			reader := bufio.NewReaderSize(client, min(l.commandCount*max(l.keyCount, 1)*(l.valueBytes+100), 64<<10))
			for l.isOpenLoop || sendRequest() {
				for range l.commandCount {
					switch kind, err := skipReply(reader); {
					case err != nil || ctx.Err() != nil:
						return
					case kind == '-':
						refused.Add(int64(max(l.keyCount, 1)))
					default:
						answered.Add(int64(max(l.keyCount, 1)))
					}
				}
			}
		})
	}
	return func() (int64, int64) {
		defer cancel()
		tasks.Wait()
		return answered.Load(), refused.Load()
	}
}

// skipReply returns the first byte of the next reply.
func skipReply(reader *bufio.Reader) (kind byte, err error) {
	line, err := reader.ReadSlice('\n')
	if err != nil {
		return 0, err
	}
	if kind = line[0]; kind != '*' && kind != '$' {
		return kind, nil
	}
	length, err := strconv.Atoi(string(line[1 : len(line)-2]))
	if kind == '$' && length >= 0 {
		_, err = reader.Discard(length + 2)
	}
	for ; kind == '*' && length > 0 && err == nil; length-- {
		_, err = skipReply(reader)
	}
	return kind, err
}

// runProbes runs 500 reads and 500 writes per second as the default user. They have their own process, because the
// goroutines of the load would delay them.
func runProbes(b *testing.B, cluster *localcluster.Cluster, startTime time.Time) (total report.Traffic) {
	arguments := []string{
		"bench", "run", "--json", "--gateways", cluster.Gateways[0].Address, "--password", "p",
		"--records", "2000", "--readers", "50", "--writers", "50", "--write-batch-size", "1",
		"--rate", fmt.Sprint(500 + 500**probeNamesFlag), "--reads-per-write", fmt.Sprint(*probeNamesFlag),
		"--mode", "groups", "--group-size", fmt.Sprint(*probeNamesFlag),
		"--warmup", "200ms", "--duration", loadDuration.String(), "--start-at", startTime.Format(time.RFC3339Nano),
	}
	output, err := exec.CommandContext(b.Context(), cluster.Binary, arguments...).Output()
	var result report.Report
	if decodeErr := json.Unmarshal(output, &result); decodeErr != nil || result.Verdict.ViolationCount > 0 {
		b.Fatalf("quoreg %q = %.300q, %v, expected a report without violations", arguments, output, err)
	}
	return result.Total.Traffic
}
