package gateway

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// F12: the connections of clients cause no connections to nodes, before or after a restart.
func TestRestartWith3000ConnectionsKeepsNodeConnectionsBounded(t *testing.T) {
	const connectionCount, nameCount, maxOtherDescriptorCount = 3000, 20, 64
	gateway := startGateway(t)
	writer, request := resptest.Dial(t, gateway.Address), "MGET"
	for index := range nameCount {
		request += fmt.Sprint(" driver/", index)
		writer.SendBytes(fmt.Sprintf("SET driver/%d 1\n", index))
		writer.ExpectReplies(resp.OK)
	}
	for _, stopGateway := range []func() error{gateway.Kill, gateway.Terminate, gateway.Kill} {
		clients := make([]*resptest.Client, connectionCount)
		for index := range clients {
			clients[index] = resptest.Dial(t, gateway.Address)
			clients[index].SendBytes(request + "\n")
		}
		for _, client := range clients {
			client.ExpectReplies("*20\r\n" + strings.Repeat("$1\r\n1\r\n", nameCount))
		}
		descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", gateway.PID()))
		testkit.RequireNoError(t, err)
		if actual := len(descriptors) - connectionCount; actual < 0 || actual > maxOtherDescriptorCount {
			t.Errorf("file descriptors other than clients = %d, expected 0 to %d", actual, maxOtherDescriptorCount)
		}
		testkit.RequireNoError(t, stopGateway())
		for _, client := range clients {
			client.ExpectEOF()
			testkit.RequireNoError(t, client.Close())
		}
		testkit.RequireNoError(t, gateway.Start())
		testkit.RequireNoError(t, gateway.WaitUntilReady(t.Context()))
	}
}
