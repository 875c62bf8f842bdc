//go:build clients

package clients

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestValkeyCLI(t *testing.T) {
	url := "redis://" + startGateway(t)
	runCLI := func(stdin string, arguments ...string) string {
		return runProgram(t, stdin, append([]string{valkeyCLIPath, "-u", url}, arguments...)...)
	}
	var pipeline strings.Builder
	var expectedNames []string
	for index := range 5000 {
		expectedNames = append(expectedNames, fmt.Sprintf("driver/%04d", index))
		pipeline.WriteString(resptest.EncodeCommand("SET", expectedNames[index], "position"))
	}
	for _, testCase := range []struct{ stdin, arguments, expected string }{
		{"", "SET a 1", "OK\n"},
		{"", "-3 --no-raw MGET a b", "1) \"1\"\n2) (nil)\n"},
		{"DEL a\nPING\nSET b 2\n", "", "1\nPONG\nOK\n"},
		{"", "INFO server", "server_name:quoreg"},
		{pipeline.String(), "--pipe", "errors: 0, replies: 5000"},
	} {
		actual := runCLI(testCase.stdin, strings.Fields(testCase.arguments)...)
		if !strings.Contains(actual, testCase.expected) {
			t.Errorf("valkey-cli %s printed %q, expected %q", testCase.arguments, actual, testCase.expected)
		}
	}
	actualNames := slices.Sorted(strings.FieldsSeq(runCLI("", "--scan", "--pattern", "driver/*")))
	if !slices.Equal(actualNames, expectedNames) {
		t.Errorf("--scan printed %d names, expected each of %d once", len(actualNames), len(expectedNames))
	}
}

func TestValkeyBenchmark(t *testing.T) {
	url := "redis://" + startGateway(t)
	for _, pipelineDepth := range []string{"1", "16"} {
		command := newCommand(t, toolDirectory+"/bin/valkey-benchmark",
			"-u", url, "-t", "set,get", "-n", "20000", "-P", pipelineDepth)
		command.Stderr = nil
		output, err := command.CombinedOutput()
		if err != nil || strings.Count(string(output), "requests completed") != 2 ||
			strings.Contains(string(output), "WARNING") {
			t.Errorf("valkey-benchmark -P %s: error=%v, expected 2 completed tests and no warning:\n%s",
				pipelineDepth, err, output)
		}
	}
}

func TestGoRedis(t *testing.T) {
	for _, options := range []*redis.Options{
		{Addr: startGateway(t)},
		{Addr: startGateway(t, "--password", password), Password: password},
	} {
		ctx, client := t.Context(), redis.NewClient(options)
		defer client.Close()
		const value = "\x00\xff\r\n"
		pipeline := client.Pipeline()
		pipeline.Set(ctx, "a", value, 0)
		values, commands := pipeline.MGet(ctx, "a", "b"), pipeline.Command(ctx)
		_, err := pipeline.Exec(ctx)
		testkit.RequireNoError(t, err)
		if actual := values.Val(); len(actual) != 2 || actual[0] != value || actual[1] != nil {
			t.Errorf("MGet(a, b) = %q, expected %q and nil", actual, value)
		}
		if actual := commands.Val()["get"]; actual == nil || !actual.ReadOnly {
			t.Errorf("Command()[get] = %+v, expected a read-only command", actual)
		}
		transaction := client.TxPipeline()
		transaction.Set(ctx, "b", "1", 0)
		if _, err := transaction.Exec(ctx); !redis.HasErrorPrefix(err, "MULTI is not supported") {
			t.Errorf("TxPipeline error = %v, expected the refusal of MULTI", err)
		}
		if actual, err := client.Get(ctx, "b").Result(); !errors.Is(err, redis.Nil) {
			t.Errorf("Get(b) after a refused transaction = %q, %v, expected redis.Nil", actual, err)
		}
		if names := listNames(t, client, "*"); !slices.Equal(names, []string{"a"}) {
			t.Errorf("Scan = %q, expected only a", names)
		}
	}
}

// Each script checks one gateway with default settings, and another with TLS and a password.
func TestPythonAndNodeClients(t *testing.T) {
	secureCluster := localcluster.StartForTest(t, localcluster.Options{
		GatewayCount: 1, TLS: true, GatewayFlags: []string{"--password", password},
	})
	arguments := []string{
		"redis://" + startGateway(t),
		"rediss://:" + password + "@" + secureCluster.Gateways[0].Address,
		secureCluster.GetTLSFiles("client").CA,
	}
	for expected, script := range map[string][]string{
		"redis-py passed\n":                   {pythonPath, "testdata/check_redis_py.py"},
		"ioredis passed\nnode-redis passed\n": {"node", copyNodeScript(t, "testdata/check_node_clients.mjs")},
	} {
		if actual := runProgram(t, "", slices.Concat(script, arguments)...); actual != expected {
			t.Errorf("%q printed %q, expected %q", script, actual, expected)
		}
	}
}
