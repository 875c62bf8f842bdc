package node

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	benchmarkNameCount   = 1 << 19
	benchmarkFrameLength = 256
	maxStoresInFlight    = 16
)

// windowConn discards replies, and lets its sender have maxStoresInFlight stores unanswered.
type windowConn struct {
	recordingConn
	b      *testing.B
	window chan struct{}
}

func (c *windowConn) Send(header, body []byte) bool {
	parsed, _, err := wire.ParseReply(header)
	if err != nil || parsed.Status != wire.StatusOK {
		c.b.Errorf("reply has status %v (%q, error %v), expected OK", parsed.Status, body, err)
	}
	if parsed.Kind == wire.KindStore {
		<-c.window
	}
	return true
}

func (c *windowConn) handleFrame(n *testNode, frame []byte) {
	if err := n.HandleFrame(c, frame); err != nil {
		c.b.Error(err)
	}
}

// sendStore gives the records of frame the tag counter, and passes it to n.
func (c *windowConn) sendStore(n *testNode, frame []byte, counter uint64) {
	for record := range register.Records(frame[wire.RequestHeaderBytes+4+8*benchmarkFrameLength:]) {
		binary.LittleEndian.PutUint64(record, counter)
	}
	c.window <- struct{}{}
	c.handleFrame(n, frame)
}

func (c *windowConn) waitForStores() {
	for range maxStoresInFlight {
		c.window <- struct{}{}
	}
}

// BenchmarkThreeReadsPerWrite measures one node on the real disk, without sockets. Run it with -cpu 2,8.
func BenchmarkThreeReadsPerWrite(b *testing.B) {
	n := openTestNode(b, platform.System{}, storage.Options{FileSystem: vfs.OS{}, Directory: b.TempDir()})
	n.startServing()
	var queries, stores [][]byte
	var counter atomic.Uint64
	loader := &windowConn{b: b, window: make(chan struct{}, maxStoresInFlight)}
	for first := 0; first < benchmarkNameCount; first += benchmarkFrameLength {
		var consecutive, random []string
		for index := range benchmarkFrameLength {
			consecutive = append(consecutive, fmt.Sprintf("driver/%08d", first+index))
			random = append(random, fmt.Sprintf("driver/%08d", rand.IntN(benchmarkNameCount)))
		}
		loader.sendStore(n, n.encodeStore(0, 0, make([]byte, 100), consecutive...), counter.Add(1))
		// One of three members returns the values.
		queries = append(queries, n.encodeQuery([]wire.Flags{wire.FlagValues, 0, 0}[len(queries)%3], random...))
		stores = append(stores, n.encodeStore(0, 0, make([]byte, 100), random...))
	}
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		conn := &windowConn{b: b, window: make(chan struct{}, maxStoresInFlight)}
		var frame []byte
		for iterations.Next() {
			for range 4 { // A write has a query too.
				frame = append(frame[:0], queries[rand.IntN(len(queries))]...)
				conn.handleFrame(n, frame)
			}
			frame = append(frame[:0], stores[rand.IntN(len(stores))]...)
			conn.sendStore(n, frame, counter.Add(1))
		}
		conn.waitForStores()
	})
	b.ReportMetric(float64(4*benchmarkFrameLength*b.N)/b.Elapsed().Seconds(), "operations/s")
}
