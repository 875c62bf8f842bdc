package gateway

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// readSlowly reads 10 MB in at least 4 s. It returns false if the connection closes first.
func readSlowly(client *resptest.Client) (isOpen bool) {
	buffer := make([]byte, 250_000)
	for range 40 {
		if _, err := io.ReadFull(client.Conn, buffer); err != nil {
			return false
		}
		time.Sleep(100 * time.Millisecond)
	}
	return true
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
	var finishedCount atomic.Int64
	readers := make([]*resptest.Client, readerCount)
	for index := range readers {
		readers[index] = resptest.Dial(t, gateway.Address)
		readers[index].SendBytes(resptest.EncodeCommand(request...))
		go func() {
			isOpen := readSlowly(readers[index])
			finishedCount.Add(1)
			for isOpen { // The gateway may close a connection whose client has not read for 1 s.
				isOpen = readSlowly(readers[index])
			}
		}()
	}
	peakBytes := 0
	for ; finishedCount.Load() < readerCount; time.Sleep(50 * time.Millisecond) {
		if peakBytes = max(peakBytes, getResidentBytes(t, gateway)); peakBytes > limitBytes {
			t.Fatalf("resident bytes = %d, expected at most %d", peakBytes, limitBytes)
		}
		observer.SendBytes("GET absent\n")
		observer.ExpectReplies("$-1\r\n")
	}
	t.Logf("peak resident bytes: %d", peakBytes)
	waitForInfoField(t, observer, "connected_clients", readerCount+1)
	for _, reader := range readers {
		_ = reader.Close()
	}
	if actual := observer.RunCommand(request...); actual != strings.Join(expected, "") {
		t.Errorf("MGET = %.100q with %d bytes, expected the %d values", actual, len(actual), valueCount)
	}
}
