package gateway

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

func TestCommandsOfRedisTools(t *testing.T) {
	checkPipeline(t, Config{AdvertisedAddress: "proxy.example:6379"}, []exchange{
		{"MSET a 12345", resp.OK},
		{"MSET a 1 b", "-ERR wrong number of arguments"},
		{resptest.EncodeCommand("SET", "large", strings.Repeat("v", 100_000)), resp.OK},
		{"STRLEN a", ":5\r\n"},
		{"DBSIZE", ":2\r\n"},
		{"STRLEN large", ":100000\r\n"},
		{"STRLEN b", ":0\r\n"},
		{"TYPE a", "+string\r\n"},
		{"TYPE b", "+none\r\n"},
		{"TTL a", ":-1\r\n"},
		{"PTTL b", ":-2\r\n"},
		{"TTL unavailable", "-UNAVAILABLE "},
		{"QUOREG.SETAT a 1700000000000 1", `-ERR invalid argument: timestamp "1700000000000"`},
		{"QUOREG.SETAT a 1.7e15 1", `-ERR invalid argument: timestamp "1.7e15"`},
		{"WAIT 1 0", ":2\r\n"},
		{"WAIT 1 -1", `-ERR invalid argument "-1"`},
		{"WAITAOF 1 1 0", "*2\r\n:1\r\n:2\r\n"},
		{"ROLE", "*3\r\n$6\r\nmaster\r\n:0\r\n*0\r\n"},
		{"TIME", "*2\r\n$10\r\n"},
		{"cluster slots", "*1\r\n*3\r\n:0\r\n:16383\r\n*4\r\n$13\r\nproxy.example\r\n:6379\r\n$40\r\n"},
		{"CLUSTER MEET a 1", `-ERR unknown subcommand "MEET"`},
		{"hgetall a", "-ERR HGETALL is not supported: every value is a string; use GET and SET"},
		{"GEOADD a 1 2 b", "-ERR GEOADD is not supported: there is no geospatial index"},
		{"MULTI", "-ERR MULTI is not supported"},
		{"RESET", "+RESET\r\n"},
		{"EXISTS a", ":1\r\n"},
	})
}

func TestCommandStats(t *testing.T) {
	client := checkPipeline(t, Config{}, []exchange{
		{"GET a", "$-1"}, {"SET a 1", resp.OK}, {"GET unavailable", "-UNAVAILABLE "}, {"GET", "-ERR "},
	})
	expected := regexp.MustCompile(`cmdstat_get:calls=2,\S+,rejected_calls=1,failed_calls=1\r\ncmdstat_set:calls=1,`)
	if actual := client.RunCommand("INFO", "commandstats"); !expected.MatchString(actual) {
		t.Errorf("INFO commandstats = %q, expected a match of %s", actual, expected)
	}
}

func TestSlowLogKeepsTheLatestEntries(t *testing.T) {
	client := connectClient(t, startServer(t, Config{SlowLogThreshold: -1}))
	for _, name := range append(slices.Repeat([]string{"old"}, 199), "new") {
		client.RunCommand("SET", name, "private")
	}
	latest := client.RunCommand("SLOWLOG", "GET", "1")
	if !regexp.MustCompile(`(?s)^\*1\r\n\*6\r\n:199\r\n.*SET.*new`).MatchString(latest) ||
		strings.Contains(latest, "private") {
		t.Errorf("SLOWLOG GET 1 = %q, expected entry 199 for SET new, without the value", latest)
	}
	client.SendBytes("SLOWLOG LEN\nSLOWLOG GET\nSLOWLOG GET -1\nSLOWLOG GET x\nSLOWLOG RESET\nSLOWLOG LEN\n")
	client.ExpectReplies(":128\r\n", "*10\r\n", "*128\r\n", "-ERR invalid count", resp.OK, ":0\r\n")
}
