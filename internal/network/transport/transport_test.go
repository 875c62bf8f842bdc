package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime"
	"testing"

	"go.uber.org/goleak"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type echoHandler struct{}

func (echoHandler) HandleClose(platform.Conn, error) {}

func (echoHandler) HandleFrame(conn platform.Conn, frame []byte) error {
	conn.Send(nil, frame)
	return nil
}

type recordingHandler struct {
	frames chan []byte
	closed chan error
}

func (h recordingHandler) HandleClose(_ platform.Conn, cause error) { h.closed <- cause }

func (h recordingHandler) HandleFrame(_ platform.Conn, frame []byte) error {
	h.frames <- bytes.Clone(frame)
	return nil
}

func openListener(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startEchoServer(t *testing.T) (address string) {
	t.Helper()
	listener := openListener(t)
	t.Cleanup(Serve(listener, nil, echoHandler{}, slog.New(slog.DiscardHandler)).Close)
	return listener.Addr().String()
}

func dialRecording(t *testing.T, address string) (platform.Conn, recordingHandler) {
	t.Helper()
	handler := recordingHandler{frames: make(chan []byte, 1), closed: make(chan error, 1)}
	conn := Dialer{}.Dial(address, handler)
	t.Cleanup(conn.Close)
	return conn, handler
}

func checkEcho(t *testing.T, conn platform.Conn, handler recordingHandler, size int) {
	t.Helper()
	expected := bytes.Repeat([]byte("0123456"), size/7+1)[:size]
	conn.Send(expected[:size/2], expected[size/2:])
	conn.Flush()
	select {
	case actual := <-handler.frames:
		if !bytes.Equal(actual, expected) {
			t.Fatalf("echo of %d bytes returned %d different bytes", size, len(actual))
		}
	case err := <-handler.closed:
		t.Fatalf("echo of %d bytes: %v", size, err)
	}
}

func TestFramesOfEverySizeArriveWhole(t *testing.T) {
	conn, handler := dialRecording(t, startEchoServer(t))
	for _, size := range []int{0, 1, minReadBytes - lengthBytes, minReadBytes, maxReadAheadBytes, wire.MaxFrameBytes, 100} {
		checkEcho(t, conn, handler, size)
	}
}

func TestBadLengthClosesOneConnectionWithoutAllocating(t *testing.T) {
	address := startEchoServer(t)
	conn, handler := dialRecording(t, address)
	checkEcho(t, conn, handler, 10)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	raw, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer raw.Close()
	if _, err := raw.Write(binary.LittleEndian.AppendUint32(nil, wire.MaxFrameBytes+1)); err != nil {
		t.Fatal(err)
	}
	if _, err := raw.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("read after an oversized length returned %v, expected EOF", err)
	}
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 1<<20 {
		t.Errorf("an oversized length allocated %d bytes, expected at most 1 MiB", allocatedBytes)
	}
	checkEcho(t, conn, handler, 10)
}

func TestSendDropsFramesWhenThePeerDoesNotRead(t *testing.T) {
	conn, _ := dialRecording(t, openListener(t).Addr().String())
	frame := make([]byte, 64<<10)
	for acceptedBytes := 0; conn.Send(nil, frame); acceptedBytes += len(frame) {
		if conn.Flush(); acceptedBytes > 64<<20 {
			t.Fatalf("Send accepted %d bytes that the peer has not read, expected a bounded queue", acceptedBytes)
		}
	}
}

func TestDialReportsRefusal(t *testing.T) {
	listener := openListener(t)
	_ = listener.Close()
	conn, handler := dialRecording(t, listener.Addr().String())
	if err := <-handler.closed; !errors.Is(err, platform.ErrConnectionRefused) {
		t.Errorf("cause = %v, expected ErrConnectionRefused", err)
	}
	if !conn.Send(nil, []byte("request")) {
		t.Error("Send() = false after a fast refusal, expected true: the sender would report a full queue instead of the cause")
	}
}

func TestConnectionsDoNotKeepTheMemoryOfLargeFrames(t *testing.T) {
	const connectionCount, frameBytes = 16, 4 << 20
	address := startEchoServer(t)
	for range connectionCount {
		conn, handler := dialRecording(t, address)
		checkEcho(t, conn, handler, frameBytes)
	}
	runtime.GC()
	runtime.GC() // The second collection empties the buffer pool.
	var memory runtime.MemStats
	if runtime.ReadMemStats(&memory); memory.HeapAlloc > connectionCount*frameBytes {
		t.Errorf("heap has %d bytes, expected less than one frame of %d bytes per connection",
			memory.HeapAlloc, frameBytes)
	}
}
