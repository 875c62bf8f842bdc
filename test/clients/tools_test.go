//go:build clients

package clients

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// pipeWrites sends writeCount SETs for nameCount names through valkey-cli --pipe.
func pipeWrites(t *testing.T, address string, writeCount, nameCount int) {
	t.Helper()
	var pipeline strings.Builder
	for index := range writeCount {
		name := fmt.Sprint("driver/", index%nameCount)
		pipeline.WriteString(resptest.EncodeCommand("SET", name, fmt.Sprintf("%100d", index)))
	}
	output := runProgram(t, pipeline.String(), valkeyCLIPath, "-u", "redis://"+address, "--pipe")
	expectTexts(t, output, fmt.Sprintf("errors: 0, replies: %d", writeCount))
}

func expectTexts(t *testing.T, output string, expectedTexts ...string) {
	t.Helper()
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			t.Errorf("expected %q in the output:\n%s", expected, output)
		}
	}
}

func TestLongPipeGetsNoError(t *testing.T) {
	address := startGateway(t)
	pipeWrites(t, address, 1_000_000, 250_000)
	expectTexts(t, resptest.Dial(t, address).RunCommand("MGET", "driver/0", "driver/249999"), " 750000\r", " 999999\r")
}

func TestF31ScanWithNumericCursors(t *testing.T) {
	address := startGateway(t)
	pipeWrites(t, address, 5000, 5000)
	for _, script := range [][]string{
		{"node", copyNodeScript(t, "testdata/scan_node_redis_4.mjs"), address},
		{"php", "testdata/scan_phpredis.php", address},
	} {
		if actual, expected := runProgram(t, "", script...), "5000 names, 5000 distinct\n"; actual != expected {
			t.Errorf("%q printed %q, expected %q", script, actual, expected)
		}
	}
}

func TestF32ToolsSeeTheKeyspace(t *testing.T) {
	address := startGateway(t, "--slowlog-threshold", "1us")
	pipeWrites(t, address, 2000, 2000)
	client := resptest.Dial(t, address)
	client.RunCommand("SET", "driver/7", strings.Repeat("v", 5000))
	testkit.WaitUntil(t, "DBSIZE is 2000", func() bool { return client.RunCommand("DBSIZE") == ":2000\r\n" })
	expectTexts(t, runProgram(t, "", valkeyCLIPath, "-u", "redis://"+address, "--bigkeys"),
		"Sampled 2000 keys", `"driver/7"`, "has 5000 bytes")

	exporter := localcluster.Server{HTTPAddress: reserveAddress(t)}
	startListener(t, exporter.HTTPAddress, "prometheus-redis-exporter",
		"-redis.addr", "redis://"+address, "-web.listen-address", exporter.HTTPAddress)
	metrics, err := exporter.FetchHTTP(t.Context(), "/metrics")
	testkit.RequireNoError(t, err)
	expectTexts(t, metrics, "redis_up 1\n", `redis_exporter_last_scrape_error{err=""} 0`,
		`redis_db_keys{db="db0"} 2000`, `redis_commands_total{cmd="set"} 2001`, "\nredis_slowlog_last_id ")
}

func TestSlowLogNamesPhasesAndMember(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{
		GatewayCount: 1, GatewayFlags: []string{"--timeout", "30s"},
	})
	for _, node := range cluster.Nodes[:3] {
		testkit.RequireNoError(t, node.Pause())
	}
	writer := resptest.Dial(t, cluster.Gateways[0].Address)
	writer.SendBytes("SET driver/1 1\n")
	_, _ = cluster.Gateways[0].FetchHTTP(t.Context(), "/readyz") // It fails after 500 ms, for which the SET waits too.
	testkit.RequireNoError(t, cluster.Nodes[0].Resume())
	writer.ExpectReplies("+OK")

	client := redis.NewClient(&redis.Options{Addr: cluster.Gateways[0].Address})
	defer client.Close()
	entries, err := client.SlowLogGet(t.Context(), 10).Result()
	expected := regexp.MustCompile(`^SET driver/1 \(queue_us=\d+ query_us=\d{6,} store_us=[1-9]\d* ` +
		"slowest_member=" + regexp.QuoteMeta(cluster.Nodes[0].Address))
	if len(entries) != 1 || !expected.MatchString(strings.Join(entries[0].Args, " ")) {
		t.Errorf("SlowLogGet = %+v, %v, expected one entry that matches %s", entries, err, expected)
	}
}

func TestClusterModeClients(t *testing.T) {
	ctx, address := t.Context(), startGateway(t)
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{address}, ReadOnly: true})
	defer client.Close()
	testkit.RequireNoError(t, client.Set(ctx, "a", "1", 0).Err())
	if actual, err := client.Get(ctx, "a").Result(); actual != "1" {
		t.Errorf("Get(a) = %q, %v, expected 1", actual, err)
	}
	shards, err := client.ClusterShards(ctx).Result()
	if len(shards) != 1 || shards[0].Slots[0].End != 16383 || shards[0].Nodes[0].ID != client.ClusterMyID(ctx).Val() {
		t.Errorf("ClusterShards = %+v, %v, expected one shard with all slots at this node", shards, err)
	}
	expectTexts(t, client.ClusterNodes(ctx).Val()+client.ClusterInfo(ctx).Val(), address+"@", "cluster_state:ok")
	for _, python := range []string{pythonPath, debianPythonPath} {
		expectTexts(t, runProgram(t, "", python, "testdata/check_cluster_mode.py", address), "redis-py passed")
	}
	expectTexts(t, runProgram(t, "", "node", copyNodeScript(t, "testdata/check_cluster_mode.mjs"), address),
		"ioredis passed", "node-redis passed", "glide passed")
}

func TestRueidis(t *testing.T) {
	ctx, addresses := t.Context(), []string{startGateway(t)}
	_, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: addresses})
	expectTexts(t, fmt.Sprint(err), "DisableCache")
	for _, isStandalone := range []bool{false, true} {
		client, err := rueidis.NewClient(rueidis.ClientOption{
			InitAddress: addresses, DisableCache: true, ForceSingleClient: isStandalone,
		})
		testkit.RequireNoError(t, err)
		defer client.Close()
		expected := fmt.Sprint(isStandalone)
		testkit.RequireNoError(t, client.Do(ctx, client.B().Set().Key("a").Value(expected).Build()).Error())
		values, err := rueidis.MGet(client, ctx, []string{"a", "b"})
		testkit.RequireNoError(t, err)
		present, absent := values["a"], values["b"]
		if actual, _ := present.ToString(); actual != expected || !absent.IsNil() {
			t.Errorf("MGet(a, b) with ForceSingleClient=%t = %v, expected %q and nil", isStandalone, values, expected)
		}
	}
}
