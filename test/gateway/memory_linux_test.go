package gateway

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// readSlowly reads 2.5 MB per second until ctx ends or the connection closes.
func readSlowly(ctx context.Context, client *resptest.Client) {
	for buffer := make([]byte, 250_000); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if _, err := io.ReadFull(client.Conn, buffer); err != nil {
			return
		}
	}
}

func TestF38SlowReadersOfLargeValuesCostBoundedMemory(t *testing.T) {
	const readerCount, valueCount, limitBytes = 100, 60, 1536 << 20
	gateway := startGateway(t)
	observer := resptest.Dial(t, gateway.Address)
	request, expected := []string{"MGET"}, []string{fmt.Sprintf("*%d\r\n", valueCount)}
	for index := range valueCount {
		name := fmt.Sprintf("%04d", index)
		value := strings.Repeat(name, register.MaxValueBytes/len(name))
		observer.SendBytes(resptest.EncodeCommand("SET", name, value))
		observer.ExpectReplies(resp.OK)
		request, expected = append(request, name), append(expected, resptest.EncodeBulk(value))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var readers sync.WaitGroup
	for range readerCount {
		client := resptest.Dial(t, gateway.Address)
		client.SendBytes(resptest.EncodeCommand(request...))
		context.AfterFunc(ctx, func() { _ = client.Close() })
		readers.Go(func() { readSlowly(ctx, client) })
	}
	peakBytes := 0
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if peakBytes = max(peakBytes, getResidentBytes(t, gateway)); peakBytes > limitBytes {
			t.Fatalf("resident bytes = %d, expected at most %d", peakBytes, limitBytes)
		}
		observer.SendBytes("GET absent\n")
		observer.ExpectReplies("$-1\r\n")
	}
	t.Logf("peak resident bytes: %d", peakBytes)
	readers.Wait()
	if actual := observer.RunCommand(request...); actual != strings.Join(expected, "") {
		t.Errorf("MGET = %.100q with %d bytes, expected the %d values", actual, len(actual), valueCount)
	}
}
