package gateway

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

// TestTimestampedPipelineEqualsSequentialExecution includes equal, decreasing and invalid timestamps.
func TestTimestampedPipelineEqualsSequentialExecution(t *testing.T) {
	type version struct {
		timestamp uint64
		value     string
		isDeleted bool
	}
	random, versions := rand.New(rand.NewPCG(1, 0)), make(map[int]version)
	var exchanges []exchange
	for index := range uint64(10_000) {
		name, value := random.IntN(1<<random.IntN(7)), strings.Repeat(fmt.Sprint(random.IntN(3)), 1<<random.IntN(12))
		current, exists := versions[name]
		timestamp := testTimestamp + index/8 + random.Uint64N(8)
		step := exchange{fmt.Sprintf("QUOREG.SETAT %d %d %s", name, timestamp, value), ":0\r\n"}
		switch choice := random.IntN(20); {
		case choice == 0:
			step = exchange{fmt.Sprintf("QUOREG.SETAT %d %d %s", name, 2*testTimestamp, value), "-ERR "}
		case choice == 1:
			step = exchange{fmt.Sprintf("SET %d %s", name, value), resp.OK}
			versions[name] = version{value: value} // The memoryBackend gives a Put the lowest version.
		case choice >= 17:
			step.request = fmt.Sprintf("QUOREG.DELAT %d %d", name, timestamp)
			if timestamp >= current.timestamp {
				step.expected, versions[name] = ":1\r\n", version{timestamp: timestamp, isDeleted: true}
			}
		case choice < 8 && current.isDeleted:
			step = exchange{fmt.Sprint("GET ", name), "$-1\r\n"}
		case choice < 8 && exists:
			step = exchange{fmt.Sprint("GET ", name), resptest.EncodeBulk(current.value)}
		case timestamp == current.timestamp && current.isDeleted:
		case timestamp > current.timestamp || (timestamp == current.timestamp && value >= current.value):
			step.expected, versions[name] = ":1\r\n", version{timestamp: timestamp, value: value}
		}
		exchanges = append(exchanges, step)
	}
	checkPipeline(t, Config{}, exchanges)
}

func TestTimestampedQueueTakesTwoOperations(t *testing.T) {
	backend := newHoldingBackend()
	client := connectClient(t, startServer(t, Config{Backend: backend}))
	var pipeline strings.Builder
	for _, position := range []uint64{2, 1, 3, 5, 4} {
		fmt.Fprintf(&pipeline, "QUOREG.SETAT a %d %d\nGET a\n", testTimestamp+position, position)
	}
	client.SendBytes(pipeline.String())
	backend.executeCall(backend.expectCall(t, "put a 2"))
	backend.executeCall(backend.expectCall(t, "put a 5"))
	client.ExpectReplies(":1", "$1\r\n2", ":0", "$1\r\n2", ":1", "$1\r\n3", ":1", "$1\r\n5", ":0", "$1\r\n5")
}
