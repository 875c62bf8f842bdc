package gateway

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

func TestF182QueuedDeletesOfHalfClosedLoadSucceed(t *testing.T) {
	gateway := startGateway(t)
	other := resptest.Dial(t, gateway.Address)
	other.SendBytes("SET stored 1\nQUOREG.CREATE created\n")
	other.ExpectReplies(resp.OK, resp.OK)
	loader := resptest.Dial(t, gateway.Address)
	replyCount := delayCommands(loader, 500*time.Millisecond) + 1
	// The gateway has seen the Create of the other connection before this one existed.
	loader.SendBytes(paddingCommand + "DEL absent\nDEL stored\nDEL created\n")
	closeOutput(t, loader)
	discardReplies(loader, replyCount)
	loader.ExpectReplies(":0\r\n", ":1\r\n", ":1\r\n")
}
