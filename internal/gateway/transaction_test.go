package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const refusedInTransaction = `-ERR "SET" was not run`

func TestF88OverloadedCommandsDelimitTransaction(t *testing.T) {
	server := startServer(t, Config{Timeout: 50 * time.Millisecond})
	client := connectClient(t, server)
	for _, testCase := range []struct {
		exhausted []*budget
		arguments []string
	}{
		{[]*budget{&server.budgets.commands, &server.budgets.smallCommands}, nil},
		{[]*budget{&server.budgets.input}, []string{largeValue}},
	} {
		runOverloaded := func(name string) {
			for _, exhausted := range testCase.exhausted {
				defer occupyBudget(t, exhausted, priorityHigh)()
			}
			client.SendBytes(resptest.EncodeCommand(slices.Concat([]string{name}, testCase.arguments)...))
			client.ExpectReplies("-OVERLOADED ")
		}
		for _, endName := range []string{"EXEC", "discard"} {
			runOverloaded("MULTI")
			client.SendBytes("SET a 1\n")
			client.ExpectReplies(refusedInTransaction)
			runOverloaded(endName)
			client.SendBytes("EXISTS a\n")
			client.ExpectReplies(":0\r\n")
		}
	}
}

func TestF88OversizedCommandsDelimitTransaction(t *testing.T) {
	client := connectClient(t, startServer(t, Config{}))
	excessArguments := strings.Repeat(" a", register.MaxNamesPerRequest+1)
	for _, encodeOversized := range []func(name string) string{
		func(name string) string { return resptest.EncodeCommand(name, largeValue+"v") },
		func(name string) string { return resptest.EncodeCommand(strings.Fields(name + excessArguments)...) },
		func(name string) string { return name + excessArguments + "\n" },
	} {
		client.SendBytes(encodeOversized("MULTI") + "SET a 1\n" + encodeOversized("EXEC") + "EXISTS a\n")
		client.ExpectReplies("-ERR request too large", refusedInTransaction, "-ERR request too large", ":0\r\n")
	}
}

func TestF88OnlyExecOrDiscardEndsUnauthenticatedTransaction(t *testing.T) {
	server := startServer(t, Config{Users: parsePassword(t, "secret")})
	client := connectClient(t, server)
	client.SendBytes("MULTI\nDI\u017fCARD\nAUTH secret\nSET a 1\nAUTH secret\nEXEC\nEXISTS a\n")
	client.ExpectReplies("-NOAUTH ", "-NOAUTH ", resp.OK, refusedInTransaction, `-ERR "AUTH" was not run`,
		`-ERR "EXEC" was not run`, ":0\r\n")
	client = connectClient(t, server)
	client.SendBytes("MULTI\nSET a 1\nEXEC\nAUTH secret\nEXISTS a\n")
	client.ExpectReplies("-NOAUTH ", "-NOAUTH ", "-NOAUTH ", resp.OK, ":0\r\n")
}

func TestF169ConnectionAuthenticatesAfterUnauthenticatedMulti(t *testing.T) {
	server := startServer(t, Config{Users: parsePassword(t, "secret")})
	for command, expected := range map[string]string{"AUTH secret": resp.OK, "HELLO 2 AUTH default secret": "*"} {
		client := connectClient(t, server)
		client.SendBytes("MULTI\n" + command + "\nDISCARD\nSET a 1\n")
		client.ExpectReplies("-NOAUTH ", expected, "-", resp.OK)
	}
}
