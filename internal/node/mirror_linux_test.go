package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestForwardedQueriesMakeTheMirrorHoldEveryName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const thresholdCount = 50
		n := openConfiguredNode(t, Config{
			Runtime: testkit.VirtualClockRuntime{},
			Relay:   RelayConfig{Network: closingNetwork{}, Address: "relay", Memory: platform.NewSharedMemory()},
		})
		n.startServing()
		reader, err := mirror.OpenReader(platform.NewSharedMemory(), n.mirror.Address())
		testkit.RequireNoError(t, err)
		defer reader.Close()
		names := make([]string, thresholdCount*recordsPerForwardedQuery)
		for index := range names {
			names[index] = fmt.Sprintf("driver/%d", index)
		}
		n.expectStatus(wire.StatusOK, n.encodeStore(0, 1, make([]byte, 100), names...))
		frame := n.encodeQuery(wire.FlagValues, names...)
		header, body, err := wire.ParseRequest(frame)
		testkit.RequireNoError(t, err)

		n.countForwardedQueries(thresholdCount - 1)
		time.Sleep(time.Second)
		if _, isAnswered := reader.Answer(nil, &header, body); isAnswered {
			t.Fatalf("the mirror has every name after %d queries, expected %d", thresholdCount-1, thresholdCount)
		}

		n.countForwardedQueries(1)
		time.Sleep(2 * mirrorFillPause) // The next store overwrites both copied and other records.
		n.expectStatus(wire.StatusOK, n.encodeStore(0, 2, []byte("overwritten"), names...))
		time.Sleep(time.Second)
		expected := n.expectStatus(wire.StatusOK, frame).body
		if actual, isAnswered := reader.Answer(nil, &header, body); !isAnswered || string(actual) != string(expected) {
			t.Errorf("isAnswered = %t with %d bytes, expected the node's %d", isAnswered, len(actual), len(expected))
		}
	})
}

// closingNetwork closes every connection at once.
type closingNetwork struct{}

func (closingNetwork) Dial(_ string, handler platform.Handler) platform.Conn {
	conn := new(recordingConn)
	go handler.HandleClose(conn, platform.ErrConnectionRefused)
	return conn
}
