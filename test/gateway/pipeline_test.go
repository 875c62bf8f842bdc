package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestPipelineWrittenBeforeAnyReadCompletes(t *testing.T) {
	client := resptest.Dial(t, startGateway(t).Address)
	for _, shape := range []struct{ commandCount, valueBytes int }{
		{100_000, 100}, {2000, 20_000}, {100, register.MaxValueBytes},
	} {
		var writes, reads strings.Builder
		var writeReplies, readReplies []string
		for index := range shape.commandCount {
			name := fmt.Sprintf("driver/%06d", index)
			value := name + strings.Repeat("v", shape.valueBytes-len(name))
			writes.WriteString(resptest.EncodeCommand("SET", name, value))
			reads.WriteString(resptest.EncodeCommand("GET", name))
			writeReplies, readReplies = append(writeReplies, resp.OK), append(readReplies, resptest.EncodeBulk(value))
		}
		client.SendBytes(writes.String())
		client.ExpectReplies(writeReplies...)
		client.SendBytes(reads.String())
		client.ExpectReplies(readReplies...)
	}
}

func TestUnavailableGroupFailsOnlyItsNames(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GroupCount: 2, GatewayCount: 1})
	client := resptest.Dial(t, cluster.Gateways[0].Address)
	var availableName, unavailableName, unavailableLocation string
	for index := 0; availableName == "" || unavailableName == ""; index++ {
		name := fmt.Sprint("driver/", index)
		client.SendBytes(resptest.EncodeCommand("SET", name, "1"))
		client.ExpectReplies(resp.OK)
		location := client.RunCommand("QUOREG.LOOKUP", name)
		if strings.Contains(location, `"`+cluster.Nodes[0].Address+`"`) {
			unavailableName, unavailableLocation = name, location
		} else {
			availableName = name
		}
	}
	stoppedCount := 0
	for _, node := range cluster.Nodes {
		if stoppedCount < 3 && strings.Contains(unavailableLocation, `"`+node.Address+`"`) {
			testkit.RequireNoError(t, node.Pause())
			stoppedCount++
		}
	}
	client.SendBytes(fmt.Sprintf(
		"GET %[1]s\nGET %[2]s\nMGET %[2]s %[1]s\nEXISTS %[2]s\nSET %[1]s 2\nSET %[2]s 2\nGET %[2]s\n",
		unavailableName, availableName))
	client.ExpectReplies("-UNAVAILABLE ", "$1\r\n1\r\n", "-UNAVAILABLE ", ":1\r\n", "-UNAVAILABLE ", resp.OK,
		"$1\r\n2\r\n")
}
