package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF49MergedCommandsOfFullGroupHaveTheirOwnResults(t *testing.T) {
	const noSpace, batchLength = "-ERR no space", 20
	client := connectClient(t, localcluster.StartForTest(t, localcluster.Options{
		NodeFlags: []string{"--max-memory-bytes=8MiB"}, GatewayCount: 1, GatewayFlags: longTimeoutFlags,
	}))
	client.RunCommand("SET", "existing", "1")
	for batchIndex, refusalCount := 0, 0; refusalCount < 3*batchLength; batchIndex++ {
		client.SendBytes(formatPipeline(batchLength, fmt.Sprintf("SET %d/%%d ", batchIndex)+strings.Repeat("v", 4000)))
		for range batchLength {
			if strings.HasPrefix(client.ReadReply(), noSpace) {
				refusalCount++
			}
		}
	}
	client.SendBytes("SET x new\nGET x\nDEL x\n")
	client.ExpectReplies(noSpace, "$-1\r\n", ":0\r\n")
	client.SendBytes("SET existing 2\nGET existing\nSET existing " + strings.Repeat("v", 200) + "\nGET existing\n")
	client.ExpectReplies(resp.OK, resptest.EncodeBulk("2"), noSpace, resptest.EncodeBulk("2"))
}

func TestDELATOrdersDeletionsByTimestamp(t *testing.T) {
	client := resptest.Dial(t, startGateway(t).Address)
	now := time.Now().UnixMicro()
	client.SendBytes(fmt.Sprintf("QUOREG.SETAT a %d 1\nQUOREG.DELAT a %[1]d\nGET a\nQUOREG.SETAT a %[1]d 1\n", now))
	client.ExpectReplies(":1\r\n", ":1\r\n", "$-1\r\n", ":0\r\n")
	client.SendBytes(fmt.Sprintf("QUOREG.DELAT b %d\nQUOREG.SETAT b %d 1\nEXISTS b\nQUOREG.SETAT b %d 2\n"+
		"QUOREG.DELAT b %d\nGET b\nQUOREG.DELAT b %d\n", now, now-1, now+2, now+1, now+3))
	client.ExpectReplies(":1\r\n", ":0\r\n", ":0\r\n", ":1\r\n", ":0\r\n", resptest.EncodeBulk("2"), ":1\r\n")
	client.SendBytes("GET b\nQUOREG.DELAT b 5\nQUOREG.DELAT b\nCOMMAND INFO quoreg.delat\n")
	client.ExpectReplies("$-1\r\n", "-ERR invalid argument: timestamp", "-ERR wrong number of arguments",
		"*1\r\n*10\r\n$12\r\nquoreg.delat\r\n:3\r\n*1\r\n$5\r\nwrite\r\n:1\r\n:1\r\n:1\r\n")
	waitForInfoField(t, client, "superseded_writes", 3)
}

func TestQueuedWriteBelowFenceHasExpired(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1, GatewayFlags: longTimeoutFlags})
	client := connectClient(t, cluster)
	now := time.Now()
	old := now.Add(-time.Hour).UnixMicro()
	client.SendBytes(fmt.Sprintln("QUOREG.DELAT a", old))
	client.ExpectReplies(":1\r\n")
	testkit.PollUntil(t, time.Second, "the tombstone is reclaimed", func() bool {
		result, err := cluster.RunCommand(t.Context(), "reclaim", "--min-age=10s")
		return err == nil && strings.Contains(result.Stdout, "Reclaimed 1 ")
	})
	client.SendBytes(fmt.Sprintf("QUOREG.SETAT a %d 1\nQUOREG.SETAT a %d 2\n", now.UnixMicro(), old-1))
	client.ExpectReplies(":1\r\n", "-EXPIRED ")
	waitForInfoField(t, client, "expired_writes", 1)
}
