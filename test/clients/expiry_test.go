//go:build clients

package clients

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// futureSeconds is in the year 2100, after the end of every generated TTL.
const futureSeconds = 4_102_444_800

// generateTime returns the argument of option. A valid one is in the past, or over an hour from now.
func (g commandGenerator) generateTime(option string) string {
	if g.IntN(6) == 0 {
		return g.chooseOne("0", "-1", "-0", "+5000000", "05000000", " 5000000", "5000000 ", "1.5", "1e9", "0x10", "",
			"x", "9223372036854775808", "-9223372036854775808", "5000000\x00")
	}
	switch strings.ToUpper(option) {
	case "EX":
		return g.chooseOne("5000", "90000", "9223372036854775", "9223372036854776")
	case "PX":
		return g.chooseOne("5000000", "90000000", "9223372036854775807")
	case "EXAT":
		return g.chooseOne("1", "1700000000", fmt.Sprint(futureSeconds+g.IntN(1000)), "9223372036854776")
	}
	return g.chooseOne("1", "1700000000000", fmt.Sprint(futureSeconds*1000+g.IntN(2000)))
}

func (g commandGenerator) generateExpiryCommand() []string {
	name, value := g.generateText("ab", 1+g.IntN(2)), g.generateValue()
	switch g.IntN(10) {
	case 0, 1, 2:
		arguments := []string{"SET", name, value}
		for range g.IntN(2) + g.IntN(3)/2 {
			option := g.chooseOne("EX", "PX", "EXAT", "PXAT", "ex", "Pxat")
			arguments = append(arguments, option, g.generateTime(option))
		}
		return arguments
	case 3:
		if g.IntN(2) == 0 {
			return []string{"SETEX", name, g.generateTime("EX"), value}
		}
		return []string{"psetex", name, g.generateTime("PX"), value}
	case 4:
		return strings.Fields(g.chooseOne("SET a 1 EX", "SET a 1 5", "SET a 1 EX 5 5", "SET a 1 EX 5 KEEPTTL",
			"SET a 1 KEEPTTL PX 5", "SET a 1 NX XX", "SET a 1 PERSIST", "SET a 1 EX x y", "SETEX a 5", "SETEX a 5 1 2",
			"PSETEX a", "TTL", "PTTL a b", "EXPIRETIME", "PEXPIRETIME a b"))
	case 5, 6:
		return []string{g.chooseOne("GET", "GET", "EXISTS", "STRLEN", "TYPE", "DEL"), name}
	}
	return []string{g.chooseOne("TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME"), name}
}

// areTimesClose allows for the different moments at which two servers have started or evaluated a TTL.
func areTimesClose(command, actual, expected string) bool {
	actualTime, actualErr := strconv.Atoi(strings.Trim(actual, ":\r\n"))
	expectedTime, expectedErr := strconv.Atoi(strings.Trim(expected, ":\r\n"))
	if strings.HasPrefix(command, "P") {
		actualTime, expectedTime = actualTime/1000, expectedTime/1000
	}
	hasTolerance := strings.HasSuffix(command, "TTL") || (strings.HasSuffix(command, "TIME") && expectedTime < futureSeconds)
	return actualErr == nil && expectedErr == nil && hasTolerance && expectedTime > 0 &&
		max(actualTime-expectedTime, expectedTime-actualTime) < 60
}

func TestExpiryRepliesEqualValkey(t *testing.T) {
	gateway, valkey := resptest.Dial(t, startGateway(t, "--timeout", "30s")), resptest.Dial(t, startValkey(t))
	generator := commandGenerator{rand.New(rand.NewPCG(1, 0))}
	for pipelineIndex := range 300 {
		commands := [][]string{{"HELLO", fmt.Sprint(2 + pipelineIndex%2)}}
		for range 1 << generator.IntN(8) {
			commands = append(commands, generator.generateExpiryCommand())
		}
		var pipeline strings.Builder
		for _, command := range commands {
			pipeline.WriteString(resptest.EncodeCommand(command...))
		}
		gateway.SendBytes(pipeline.String())
		valkey.SendBytes(pipeline.String())
		for index, command := range commands {
			actual, expected := gateway.ReadReply(), valkey.ReadReply()
			if index > 0 && actual != expected && !areTimesClose(command[0], actual, expected) {
				t.Fatalf("reply to %.40q = %.200q, expected Valkey's %.200q", command, actual, expected)
			}
		}
	}
}

func TestGoRedisSetsAndReadsExpiries(t *testing.T) {
	ctx, client := t.Context(), redis.NewClient(&redis.Options{Addr: startGateway(t)})
	defer client.Close()
	deadline := time.Unix(futureSeconds, 0)
	testkit.RequireNoError(t, errors.Join(
		client.Set(ctx, "short", "1", 20*time.Millisecond).Err(), client.Set(ctx, "hour", "1", time.Hour).Err(),
		client.SetArgs(ctx, "fixed", "1", redis.SetArgs{ExpireAt: deadline}).Err()))
	if actual, err := client.TTL(ctx, "hour").Result(); err != nil || actual < 50*time.Minute || actual > time.Hour {
		t.Errorf("TTL(hour) = %v, %v, expected about an hour", actual, err)
	}
	if actual, err := client.PExpireTime(ctx, "fixed").Result(); err != nil || actual != futureSeconds*time.Second {
		t.Errorf("PExpireTime(fixed) = %v, %v, expected %d s", actual, err, futureSeconds)
	}
	testkit.WaitUntil(t, "DBSIZE omits the unread name", func() bool { return client.DBSize(ctx).Val() == 2 })
	testkit.RequireNoError(t, client.Set(ctx, "permanent", "1", 0).Err())
	testkit.WaitUntil(t, "INFO counts the deadlines", func() bool {
		return strings.Contains(client.Info(ctx, "keyspace").Val(), "db0:keys=3,expires=2,")
	})
	if actual, err := client.Get(ctx, "short").Result(); !errors.Is(err, redis.Nil) {
		t.Errorf("Get(short) = %q, %v, expected redis.Nil", actual, err)
	}
	if err := client.Set(ctx, "hour", "2", redis.KeepTTL).Err(); !redis.HasErrorPrefix(err, "SET with KEEPTTL") {
		t.Errorf("Set with KeepTTL = %v, expected its refusal", err)
	}
}

func TestPythonAndNodeClientsSetAndReadExpiries(t *testing.T) {
	url := "redis://" + startGateway(t)
	for expected, script := range map[string][]string{
		"redis-py passed\n":                   {pythonPath, "testdata/check_expiry.py", url},
		"ioredis passed\nnode-redis passed\n": {"node", copyNodeScript(t, "testdata/check_expiry.mjs"), url},
	} {
		if actual := runProgram(t, "", script...); actual != expected {
			t.Errorf("%q printed %q, expected %q", script, actual, expected)
		}
	}
}

// checkDeadline compares the reply to PEXPIRETIME, which overflows the result of the client's own method.
func checkDeadline(t *testing.T, client *redis.Client, name string, expected, tolerance int64) {
	t.Helper()
	actual, err := client.Do(t.Context(), "PEXPIRETIME", name).Int64()
	if err != nil || actual < expected || actual > expected+tolerance {
		t.Errorf("PEXPIRETIME %s = %d, %v, expected %d with a tolerance of %d", name, actual, err, expected, tolerance)
	}
}

func TestImportAndExportKeepDeadlines(t *testing.T) {
	m := startMigration(t, localcluster.Options{GatewayCount: 1})
	source, target := m.startSource(), m.startSource()
	gateway := redis.NewClient(&redis.Options{Addr: m.Gateways[0].Address})
	defer gateway.Close()
	deadlines := map[string]int64{
		"permanent": -1, "session": futureSeconds*1000 + 1, "hash": futureSeconds*1000 + 2, "distant": 1e15,
	}
	m.runRedisCommand(source, "HSET", "hash", "status", "free")
	m.runRedisCommand(source, "MSET", "permanent", "1", "session", "2", "distant", "3")
	for _, name := range []string{"session", "hash", "distant"} {
		m.runRedisCommand(source, "PEXPIREAT", name, deadlines[name])
	}
	sourceURL, targetURL := formatSourceURL("redis", source), formatSourceURL("redis", target)
	m.requireImport(0, "Imported 1 of 1 record.\nSkipped 3 keys", sourceURL, "--skip=expiring", "--convert=hash")
	m.requireImport(0, "Imported 4 of 4", sourceURL, "--convert=hash")
	m.requireImport(0, "4 equal", sourceURL, "--convert=hash", "--verify")
	m.requireCommand(0, "Exported 4 records.\nDeleted 0 keys.\n", "export", targetURL, "--delete-missing")
	for name, expected := range deadlines {
		checkDeadline(t, gateway, name, expected, 0)
		checkDeadline(t, target, name, expected, 0)
	}
	m.requireImport(0, "Converted 2 keys", sourceURL, "--convert=expiring", "--skip=hash", "--overwrite")
	checkDeadline(t, gateway, "session", -1, 0)

	older := m.startSource("--rename-command", "PEXPIRETIME", "")
	m.runRedisCommand(older, "SET", "older", "1", "EXAT", futureSeconds)
	m.requireImport(0, "Imported 1 of 1", formatSourceURL("redis", older))
	checkDeadline(t, gateway, "older", futureSeconds*1000, 60_000)
}
