package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

func TestGetAtReturnsTheTimestampOfTheVersion(t *testing.T) {
	t.Parallel()
	client, startTime := resptest.Dial(t, startGateway(t).Address), time.Now().UnixMicro()
	encodeReply := func(timestamp int64, value string) string {
		return fmt.Sprintf("*2\r\n:%d\r\n%s", timestamp, resptest.EncodeBulk(value))
	}
	large := strings.Repeat("v", 1<<20)
	client.SendBytes(fmt.Sprintf("QUOREG.GETAT a\nQUOREG.CREATE a\nQUOREG.GETAT a\nQUOREG.SETAT a %d 1\nQUOREG.GETAT a\n"+
		"QUOREG.SETAT a %d 2\nQUOREG.GETAT a\n", startTime-3, startTime-2))
	client.ExpectReplies("$-1\r\n", "+OK", encodeReply(0, ""), ":1", encodeReply(startTime-3, "1"), ":1",
		encodeReply(startTime-2, "2"))
	client.RunCommand("QUOREG.SETAT", "a", fmt.Sprint(startTime-1), large)
	client.SendBytes("GET a\nQUOREG.GETAT a\n")
	client.ExpectReplies(resptest.EncodeBulk(large), encodeReply(startTime-1, large))

	client.SendBytes("SET a 3\nQUOREG.GETAT a\nSET a 4\nQUOREG.GETAT a\n")
	previous := startTime - 1
	for _, expected := range []int{3, 4} {
		client.ExpectReplies("+OK")
		var timestamp int64
		var value int
		reply := client.ReadReply()
		_, err := fmt.Sscanf(reply, "*2\r\n:%d\r\n$1\r\n%d\r\n", &timestamp, &value)
		if err != nil || value != expected || timestamp <= previous || timestamp > time.Now().UnixMicro() {
			t.Fatalf("reply = %q, expected the value %d and a past timestamp above %d", reply, expected, previous)
		}
		previous = timestamp
	}
}
