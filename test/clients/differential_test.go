//go:build clients

package clients

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func startValkey(t *testing.T) string {
	t.Helper()
	address := reserveAddress(t)
	host, port, err := net.SplitHostPort(address)
	testkit.RequireNoError(t, err)
	startListener(t, address, toolDirectory+"/bin/valkey-server",
		"--bind", host, "--port", port, "--save", "", "--dir", t.TempDir())
	return address
}

type commandGenerator struct{ *rand.Rand }

func (g commandGenerator) chooseOne(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g commandGenerator) generateText(alphabet string, length int) string {
	text := make([]byte, length)
	for index := range text {
		text[index] = alphabet[g.IntN(len(alphabet))]
	}
	return string(text)
}

// generateName favors a few short names, so that pipelined commands conflict.
func (g commandGenerator) generateName() string {
	return g.generateText("ab/*]\x00\n\xff", 1+g.IntN(3))
}

func (g commandGenerator) generateValue() string {
	return g.generateText("v1$*\r\n\x00\xff", g.IntN(1<<g.IntN(15)))
}

func (g commandGenerator) generateCommand() string {
	switch g.IntN(10) {
	case 0, 1, 2:
		return resptest.EncodeCommand(g.chooseOne("SET", "set", "MSET"), g.generateName(), g.generateValue())
	case 3, 4:
		command := g.chooseOne("GET", "Get", "GET", "STRLEN", "TYPE", "TTL", "PTTL")
		return resptest.EncodeCommand(command, g.generateName())
	case 5, 6:
		arguments := []string{g.chooseOne("MGET", "MGET", "DEL", "UNLINK", "EXISTS")}
		for range g.IntN(5) {
			arguments = append(arguments, g.generateName())
		}
		return resptest.EncodeCommand(arguments...)
	case 7:
		return resptest.EncodeCommand(g.chooseOne("PING", "ECHO"), g.generateValue())
	}
	return g.chooseOne(`SET a "x\x00\n\"y\q"`, `  set  b  'it\'s'`, `SET a ""`, "GET\ta", "MGET a b", "PING",
		"SELECT 0", "CLIENT SETNAME worker", "CLIENT SETNAME ''", "CLIENT GETNAME", "CLIENT SETINFO LIB-NAME test",
		"CONFIG GET save", "CONFIG GET absent", "COMMAND INFO absent", "INFO absent", "AUTH default any",
		"GET", "GET a b", "SET a", "ECHO", "PING a b", "SCAN", "SELECT",
		"MSET a 1 b", "ROLE", "DBSIZE a") + g.chooseOne("\r\n", "\n")
}

// listNames returns the sorted result of a whole scan, because cursors and page boundaries are specific to a server.
func listNames(t *testing.T, client *redis.Client, pattern string) []string {
	t.Helper()
	iterator := client.Scan(t.Context(), 0, pattern, 200).Iterator()
	names := slices.Sorted(iterator.Vals(t.Context()))
	testkit.RequireNoError(t, iterator.Err())
	return names
}

func TestRepliesEqualValkey(t *testing.T) {
	gatewayAddress, valkeyAddress := startGateway(t), startValkey(t)
	for seed := range 8 {
		protocol := 2 + seed%2
		t.Run(fmt.Sprintf("seed=%d,RESP%d", seed, protocol), func(t *testing.T) {
			generator := commandGenerator{rand.New(rand.NewPCG(uint64(seed), 0))}
			gateway, valkey := resptest.Dial(t, gatewayAddress), resptest.Dial(t, valkeyAddress)
			gateway.RunCommand("HELLO", fmt.Sprint(protocol))
			valkey.RunCommand("HELLO", fmt.Sprint(protocol))
			for range 100 {
				comparePipeline(t, generator, gateway, valkey)
			}
			compareScans(t, generator, redis.NewClient(&redis.Options{Addr: gatewayAddress, Protocol: protocol}),
				redis.NewClient(&redis.Options{Addr: valkeyAddress, Protocol: protocol}))
		})
	}
}

func comparePipeline(t *testing.T, generator commandGenerator, gateway, valkey *resptest.Client) {
	commands := make([]string, 1<<generator.IntN(9))
	for index := range commands {
		commands[index] = generator.generateCommand()
	}
	gateway.SendBytes(strings.Join(commands, ""))
	valkey.SendBytes(strings.Join(commands, ""))
	for _, command := range commands {
		if actual, expected := gateway.ReadReply(), valkey.ReadReply(); actual != expected {
			t.Fatalf("reply to %.200q = %.200q, expected Valkey's %.200q", command, actual, expected)
		}
	}
}

func compareScans(t *testing.T, generator commandGenerator, gateway, valkey *redis.Client) {
	defer gateway.Close()
	defer valkey.Close()
	for range 25 {
		var pattern string
		for range 1 + generator.IntN(3) {
			pattern += generator.chooseOne("*", "*", "?", "a", "/", "\xff", `\*`,
				"[ab]", "[^a]", "[b-/]", `[\]]`, "]", "[a")
		}
		// Only Valkey may return a name twice.
		actual, expected := listNames(t, gateway, pattern), slices.Compact(listNames(t, valkey, pattern))
		if !slices.Equal(actual, expected) {
			t.Fatalf("SCAN MATCH %q = %q, expected Valkey's %q", pattern, actual, expected)
		}
	}
}
