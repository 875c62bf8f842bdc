package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

// countCommand precedes the writes of a half-closing client, so that the FIN arrives before their queries end.
const countCommand = "DBSIZE\n"

func TestF127HalfClosingClientOverwritesKnownFutureVersion(t *testing.T) {
	pair := startGatewayPair(t)
	address, timestamp := pair.paused.Address, fmt.Sprint(time.Now().Add(50*time.Second).UnixMicro())
	resptest.Dial(t, address).RunCommand("QUOREG.SETAT", "local", timestamp, "0")
	pair.other.RunCommand("QUOREG.SETAT", "remote", timestamp, "0")
	// From this attempt on, whatever its reply, the gateway knows the version.
	expectRepliesAfterHalfClose(t, address, countCommand+"SET remote 1\n", ":", "")
	for range 2 {
		time.Sleep(2 * countInterval)
		expectRepliesAfterHalfClose(t, address, countCommand+"SET local 1\nSET remote 1\n", ":", resp.OK, resp.OK)
	}
}

func TestF78ClosedConnectionIsNotRefusedForItsOwnTimestampedWrites(t *testing.T) {
	address, timestamp := startGateway(t).Address, time.Now().Add(50*time.Second).UnixMicro()
	commands := fmt.Sprintf("QUOREG.SETAT a# %d 1\nDEL a#\nQUOREG.DELAT b# %[1]d\nSET b# 2\n", timestamp)
	expectRepliesAfterHalfClose(t, address, countCommand+commands, ":", ":1\r\n", ":1\r\n", ":1\r\n", resp.OK)
}

func TestF127LaterFutureVersionIsNotReplaced(t *testing.T) {
	gateway := startGateway(t)
	delayed, other := resptest.Dial(t, gateway.Address), resptest.Dial(t, gateway.Address)
	delayed.SendBytes("DBSIZE\nDBSIZE\nSET a old\n")
	closeOutput(t, delayed)
	other.RunCommand("QUOREG.SETAT", "a", fmt.Sprint(time.Now().Add(50*time.Second).UnixMicro()), "new")
	discardReplies(delayed, 2)
	expectNewerValue(t, other, "a", delayed.ReadReply())
}
