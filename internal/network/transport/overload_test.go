package transport

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// largeReplyHandler answers each frame with as many frames of 1 MiB as the connection accepts.
type largeReplyHandler struct {
	reply                                  []byte
	acceptedBytes, frameCount, closedCount atomic.Int64
}

func (h *largeReplyHandler) HandleClose(platform.Conn, error) { h.closedCount.Add(1) }

func (h *largeReplyHandler) HandleFrame(accepted platform.Conn, _ []byte) error {
	defer h.frameCount.Add(1)
	if err := accepted.(*conn).connection.(*net.TCPConn).SetWriteBuffer(64 << 10); err != nil {
		return err
	}
	for accepted.Send(nil, h.reply) {
		h.acceptedBytes.Add(int64(len(h.reply)))
	}
	return nil
}

func TestF95OutputOfAllConnectionsIsBounded(t *testing.T) {
	const connectionCount = 2 * maxServerOutputBytes / maxQueueBytes
	listener, handler := openListener(t), &largeReplyHandler{reply: make([]byte, 1<<20)}
	server := Serve(listener, nil, handler, slog.New(slog.DiscardHandler))
	defer server.Close()
	for index := range int64(connectionCount) {
		receiver, err := net.Dial("tcp", listener.Addr().String())
		testkit.RequireNoError(t, err)
		defer receiver.Close()
		_, err = receiver.Write(make([]byte, lengthBytes))
		testkit.RequireNoError(t, err)
		testkit.WaitUntil(t, "the frame is handled", func() bool { return handler.frameCount.Load() > index })
	}
	// The kernel holds some output, and each closed connection has released its own.
	acceptedBytes := handler.acceptedBytes.Load()
	if limit := maxServerOutputBytes*5/4 + handler.closedCount.Load()*maxQueueBytes; acceptedBytes > limit {
		t.Errorf("the server accepted %d bytes that nobody reads, expected at most %d", acceptedBytes, limit)
	}
	testkit.WaitUntil(t, "stalled receivers release the budget", func() bool {
		return !server.budget.isExhaustedFor(speedSlow)
	})
	server.Close()
	testkit.WaitUntil(t, "the budget is unused", func() bool { return server.budget.usedBytes.Load() == 0 })
}

func TestF97PartsOfALargeFrameCountAsProgress(t *testing.T) {
	for name, transmitPart := range map[string]func(remote net.Conn) error{
		"input": func(remote net.Conn) error {
			_, err := remote.Write([]byte{0, 0, 0x40, 0}) // The first part is the length of a frame of 4 MiB.
			return err
		},
		"output": func(remote net.Conn) error {
			_, err := io.CopyN(io.Discard, remote, 64<<10)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			listener := openListener(t)
			dialed, _ := dialRecording(t, listener.Addr().String())
			remote, err := listener.Accept()
			testkit.RequireNoError(t, err)
			defer remote.Close()
			metered := dialed.(platform.MeteredConn)
			if actual := metered.MeasureStall(); actual != platform.NoTimeout {
				t.Errorf("MeasureStall() = %v on an unused connection, expected NoTimeout", actual)
			}
			if name == "output" {
				dialed.Send(nil, make([]byte, maxQueueBytes))
				dialed.Flush()
			}
			testkit.WaitUntil(t, "progress is reported", func() bool {
				testkit.RequireNoError(t, transmitPart(remote))
				return metered.MeasureStall() < time.Minute
			})
		})
	}
}

// The first attempts stand for those whose SYNs a partition has dropped, and which the kernel repeats only much later.
func TestF109DialDoesNotWaitForAPendingAttempt(t *testing.T) {
	var attemptCount atomic.Int64
	var dialer hostDialer
	dialer.socketDialer.ControlContext = func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		if attemptCount.Add(1) <= 2 {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	connection, err := dialer.dial(t.Context(), openListener(t).Addr().String())
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, connection.Close())
}

func TestF109AdditionalDialAttemptsAreBounded(t *testing.T) {
	const dialCount, maxSocketCount = 2 * maxShortAttemptCount, 3 * maxShortAttemptCount
	var socketCount, attemptCount, excessCount atomic.Int64
	var dialer hostDialer
	dialer.socketDialer.ControlContext = func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		attemptCount.Add(1)
		if socketCount.Add(1) > maxSocketCount {
			excessCount.Add(1)
		}
		defer socketCount.Add(-1)
		<-ctx.Done()
		return ctx.Err()
	}
	var dials sync.WaitGroup
	defer dials.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	address := openListener(t).Addr().String()
	for range dialCount {
		dials.Go(func() { _, _ = dialer.dial(ctx, address) }) // Each stays pending until cancel.
	}
	testkit.WaitUntil(t, "the attempts double", func() bool { return attemptCount.Load() >= 2*dialCount })
	if actual := excessCount.Load(); actual > 0 {
		t.Errorf("%d attempts began with %d sockets open, expected none", actual, maxSocketCount)
	}
}

func TestF171SlowReceiversLeaveBudgetForTheOthers(t *testing.T) {
	connections := make(chan *conn, 1)
	listener := openListener(t)
	server := Serve(listener, nil, forwardingHandler{connections}, slog.New(slog.DiscardHandler))
	defer server.Close()
	budget := &server.budget
	acceptReceiver := func() (net.Conn, *conn) {
		receiver, err := net.Dial("tcp", listener.Addr().String())
		testkit.RequireNoError(t, err)
		t.Cleanup(func() { _ = receiver.Close() })
		_, err = receiver.Write(make([]byte, lengthBytes))
		testkit.RequireNoError(t, err)
		return receiver, <-connections
	}
	const mediumBytes, largeBytes = 2 * reservedQueueBytes, 1 << 20
	slowReceiver, slow := acceptReceiver()
	_, unused := acceptReceiver()
	fastReceiver, fast := acceptReceiver()
	go func() { _, _ = io.Copy(io.Discard, fastReceiver) }() // It ends with the test.
	testkit.RequireNoError(t, slow.connection.(*net.TCPConn).SetWriteBuffer(64<<10))
	slow.Send(nil, make([]byte, maxQueueBytes))
	slow.Flush()
	// Each receiver stands for many of its kind that refill the budget whenever they can.
	fillBudget := func(receiver *conn) {
		for receiver.CanSend(mediumBytes) {
			budget.addBytes(mediumBytes)
		}
	}
	fillBudget(slow)
	if !unused.CanSend(largeBytes) {
		t.Fatalf("a new receiver cannot get %d bytes, because slow ones hold %d", largeBytes, budget.usedBytes.Load())
	}
	budget.usedBytes.Store(0) // The server would otherwise disconnect the receiver that reads nothing.
	time.Sleep(2 * outputCheckInterval)
	go func() { _, _ = io.Copy(io.Discard, slowReceiver) }()
	testkit.WaitUntil(t, "one late write no longer counts", func() bool { return slow.queue.speed.Load() != speedSlow })
	testkit.WaitUntil(t, "a receiver that reads its replies can get more than new ones", func() bool {
		budget.usedBytes.Store(0)
		fast.Send(nil, make([]byte, mediumBytes))
		fast.Flush()
		fillBudget(unused)
		return fast.CanSend(largeBytes)
	})
}

// forwardingHandler passes the connection of each frame to its channel.
type forwardingHandler struct{ connections chan<- *conn }

func (forwardingHandler) HandleClose(platform.Conn, error) {}

func (h forwardingHandler) HandleFrame(accepted platform.Conn, _ []byte) error {
	h.connections <- accepted.(*conn)
	return nil
}
