package gateway

import (
	"slices"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// exchange is an inline command and a prefix of its reply.
type exchange struct{ request, expected string }

// checkPipeline sends all requests on one connection before it reads any reply.
func checkPipeline(t *testing.T, config Config, exchanges []exchange) *resptest.Client {
	t.Helper()
	client := connectClient(t, startServer(t, config))
	var pipeline strings.Builder
	for _, step := range exchanges {
		pipeline.WriteString(step.request + "\r\n")
	}
	client.SendBytes(pipeline.String())
	for _, step := range exchanges {
		if actual := client.ReadReply(); !strings.HasPrefix(actual, step.expected) {
			t.Errorf("reply to %.80q = %.200q, expected prefix %q", step.request, actual, step.expected)
		}
	}
	return client
}

func TestDataCommands(t *testing.T) {
	checkPipeline(t, Config{}, []exchange{
		{"GET a", "$-1\r\n"},
		{"QUOREG.LOOKUP a", "$-1\r\n"},
		{"quoreg.create a", "+OK\r\n"},
		{"Get a", "$0\r\n\r\n"},
		{"SET a 1", "+OK\r\n"},
		{"QUOREG.CREATE a", "+OK\r\n"},
		{"QUOREG.LOOKUP a", resptest.EncodeBulk(`{"shard":7,"group":"g","replicas":["r"]}`)},
		{"SET b 2", "+OK\r\n"},
		{"SCAN 0 match [^a] count 5 type STRING", "*2\r\n$1\r\n0\r\n*1\r\n$1\r\nb\r\n"},
		{"SCAN 0 TYPE hash", "*2\r\n$1\r\n0\r\n*0\r\n"},
		{"EXISTS a a c", ":2\r\n"},
		{"DEL b b c", ":1\r\n"},
		{"MGET a b", "*2\r\n$1\r\n1\r\n$-1\r\n"},
		{"HELLO 3", "%7\r\n"},
		{"UNLINK a", ":1\r\n"},
		{"GET a", "_\r\n"},
	})
}

func TestConnectionCommands(t *testing.T) {
	checkPipeline(t, Config{}, []exchange{
		{"HELLO 4", "-NOPROTO"},
		{"HELLO 2 SETNAME worker-1", "*14\r\n"},
		{"CLIENT SETNAME 'a b'", `-ERR invalid client name "a b"`},
		{"CLIENT GETNAME", "$8\r\nworker-1\r\n"},
		{"CLIENT ID", ":1\r\n"},
		{"CLIENT TRACKING ON", "-ERR CLIENT TRACKING is not supported"},
		{"AUTH secret", "-ERR Client sent AUTH, but no password is set\r\n"},
		{"SELECT 0", "+OK\r\n"},
		{"SELECT 1", `-ERR DB index "1" is out of range`},
		{"CONFIG GET SAV? absent", "*2\r\n$4\r\nsave\r\n$0\r\n\r\n"},
		{"CONFIG SET save 1", "-ERR CONFIG SET supports only notify-keyspace-events"},
		{"INFO persistence", resptest.EncodeBulk("# Persistence\r\nloading:0\r\n")},
		{"COMMAND INFO incr MGET",
			"*2\r\n$-1\r\n*10\r\n$4\r\nmget\r\n:-2\r\n*1\r\n$8\r\nreadonly\r\n:1\r\n:-1\r\n:1\r\n"},
		{`"a\r\n+OK"`, `-ERR unknown command "a\r\n+OK"`},
		{"QUIT\r\nPING", "+OK\r\n"},
	}).ExpectEOF()
}

func TestRefusedCommandsNeverRun(t *testing.T) {
	checkPipeline(t, Config{}, []exchange{
		{"SET a 1 nx", "-ERR SET with NX is not supported: it needs read-modify-write"},
		{"SET a 1 2", "-ERR syntax error\r\n"},
		{"INCR a", "-ERR INCR is not supported: it needs read-modify-write"},
		{"MSET a 1 b 2", "-ERR MSET is not supported: it needs atomicity across names"},
		{"multi", "-ERR MULTI is not supported"},
		{"SET a 1", `-ERR "SET" was not run`},
		{"INCR a", `-ERR "INCR" was not run`},
		{"SET b 1", `-ERR "SET" was not run`},
		{"exec", `-ERR "exec" was not run`},
		{"EXISTS a b", ":0\r\n"},
	})
}

func TestLimits(t *testing.T) {
	longestName := strings.Repeat("n", register.MaxNameBytes)
	encodeExists := func(nameCount int) string {
		return resptest.EncodeCommand(append([]string{"EXISTS"}, slices.Repeat([]string{longestName}, nameCount)...)...)
	}
	checkPipeline(t, Config{}, []exchange{
		{resptest.EncodeCommand("SET", longestName, strings.Repeat("v", register.MaxValueBytes)), "+OK\r\n"},
		{resptest.EncodeCommand("SET", "a", strings.Repeat("SET a 1\r\n", 120_000)),
			"-ERR request too large: argument 2 has 1080000 bytes, the limit is 1048576\r\n"},
		{"DEL " + longestName + " n" + longestName,
			"-ERR invalid argument: name has 1025 bytes, expected 1 to 1024\r\n"},
		{"GET ''", "-ERR invalid argument: name has 0 bytes"},
		{encodeExists(10_000), ":10000\r\n"},
		{encodeExists(10_001), "-ERR request too large: command has 10001 arguments, the limit is 10000\r\n"},
		{"SCAN -1", `-ERR invalid cursor "-1"`},
		{"SCAN 0 COUNT 0", `-ERR invalid COUNT "0"`},
		{"EXISTS a", ":0\r\n"},
	})
}

func TestErrorCodes(t *testing.T) {
	checkPipeline(t, Config{}, []exchange{
		{"SET a 1", "+OK\r\n"},
		{"GET unavailable", "-UNAVAILABLE "},
		{"GET a", "$1\r\n1\r\n"},
		{"MGET a unavailable", "-UNAVAILABLE "},
		{"SET unknown 1", "-UNKNOWNOUTCOME "},
		{"GET unknown", "-UNAVAILABLE "}, // Not the value of the failed write.
		{"SET overloaded 1", "-OVERLOADED "},
		{"SET full 1", "-ERR no space"},
		{"DEL unavailable overloaded", "-UNAVAILABLE "},
		{"DEL unavailable a", "-UNKNOWNOUTCOME "}, // One name was deleted.
		{"SCAN 0 MATCH unavailable*", "-UNAVAILABLE "},
	})
}

func TestPassword(t *testing.T) {
	config := Config{Users: parsePassword(t, "secret")}
	checkPipeline(t, config, []exchange{
		{"SET a 1", "-NOAUTH "},
		{resptest.EncodeCommand("SET", "a", strings.Repeat("v", 100_000)), "-NOAUTH "},
		{"HELLO 3", "-NOAUTH "},
		{"AUTH secre", "-WRONGPASS "},
		{"AUTH admin secret", "-WRONGPASS "},
		{"HELLO 3 AUTH default ''", "-WRONGPASS "},
		{"INFO", "-NOAUTH "},
		{"AUTH secret", "+OK\r\n"},
		{"GET a", "$-1\r\n"},
	})
	checkPipeline(t, config, []exchange{{"HELLO 3 auth default secret", "%7\r\n"}, {"GET a", "_\r\n"}})
	checkPipeline(t, config, slices.Repeat([]exchange{{"AUTH wrong", "-WRONGPASS "}}, 5)).ExpectEOF()
}
