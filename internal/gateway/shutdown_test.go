package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
)

func TestF125ShutdownAnswersCommandsBehindBlockingCommand(t *testing.T) {
	for delay, expected := range map[time.Duration]string{0: "+PONG\r\n", 2 * maxDrainStartDelay: "-UNAVAILABLE "} {
		backend := newHoldingBackend()
		server := startServer(t, Config{Backend: backend})
		idleClient, client := connectClient(t, server), connectClient(t, server)
		client.SendBytes("SELECT 0\nGET a\nDBSIZE\nPING\n")
		client.ExpectReplies(resp.OK)
		read := backend.expectCall(t, "get a")
		go server.Shutdown(context.Background())
		idleClient.ExpectEOF()
		time.Sleep(delay)
		backend.executeCall(read)
		client.ExpectReplies("$-1\r\n", ":0\r\n", expected)
		client.ExpectEOF()
	}
}
