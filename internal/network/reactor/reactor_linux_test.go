package reactor

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/korimo/quoreg/internal/network/rawsocket"
	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func newReactor(t *testing.T) *Reactor {
	t.Helper()
	r, err := New()
	testkit.RequireNoError(t, err)
	t.Cleanup(r.Acquire) // This ends its goroutine.
	return r
}

// changeOwnership acquires r for a few iterations and releases it, until the test ends.
func changeOwnership(t *testing.T, r *Reactor) {
	ended := make(chan struct{})
	t.Cleanup(func() {
		r.Interrupt()
		<-ended
	})
	go func() {
		defer close(ended)
		for t.Context().Err() == nil {
			r.Acquire()
			for index := 0; index < 5 && t.Context().Err() == nil; index++ {
				r.Wait(false, platform.NoTimeout)
				r.Poll()
			}
			r.Release()
			time.Sleep(100 * time.Microsecond)
		}
	}()
}

func connectSockets(t *testing.T, r *Reactor) (adopted *socket, remote net.Conn) {
	t.Helper()
	remote, accepted := testkit.ConnectLoopback(t)
	local, err := r.Adopt(accepted)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = local.Close() })
	return local.(*socket), remote
}

// startReader passes the result of each system call other than EAGAIN to handle. Like package transport, it makes one
// per event. It returns once the first one has found the socket empty.
func startReader(s *socket, handle func(byteCount int)) (ended chan error) {
	ended = make(chan error, 1)
	started := make(chan struct{}, 1)
	go func() {
		ended <- rawConn{s}.Read(func(descriptor uintptr) (isFinished bool) {
			byteCount, err := rawsocket.Read(descriptor, make([]byte, 100))
			if errors.Is(err, syscall.EAGAIN) {
				notifyWaiter(started)
				return false
			}
			handle(byteCount)
			return byteCount == 0
		})
	}()
	<-started
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.wasReadSlow.Store(false)
	return ended
}

func pollUntil(r *Reactor, isSatisfied func() bool) {
	for !isSatisfied() {
		r.Wait(false, platform.System{}.Now()+time.Millisecond)
		r.Poll()
	}
}

func TestStreamArrivesWholeWhileOwnershipChanges(t *testing.T) {
	r := newReactor(t)
	changeOwnership(t, r)
	local, remote := connectSockets(t, r)
	expected := bytes.Repeat([]byte("0123456"), 5<<20) // This exceeds the buffers of the sockets.
	go func() {
		_, _ = io.CopyN(remote, remote, int64(len(expected))) // The comparison shows a failure.
		remote.Close()
	}()
	go local.Write(expected) //nolint:errcheck // The comparison shows a failure.
	if actual, err := io.ReadAll(local); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("got %d bytes and %v, expected the %d that were sent", len(actual), err, len(expected))
	}
}

func TestOwnerRunsAShortReadAndLeavesALongOneToTheReader(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	r := newReactor(t)
	r.Acquire()
	local, remote := connectSockets(t, r)
	callers := make(chan []byte, 1)
	startReader(local, func(int) {
		time.Sleep(2 * maxSharedReadTime)
		stack := make([]byte, 8<<10)
		callers <- stack[:runtime.Stack(stack, false)]
	})
	for index, expected := range []bool{true, false} {
		_, err := remote.Write([]byte{0})
		testkit.RequireNoError(t, err)
		pollUntil(r, func() bool { return len(callers) > 0 })
		if stack := <-callers; bytes.Contains(stack, []byte("pollUntil")) != expected {
			t.Errorf("read %d: on the owner = %v, expected %v:\n%s", index, !expected, expected, stack)
		}
	}
}

func TestCloseThatArrivesWithDataEndsTheRead(t *testing.T) {
	r := newReactor(t)
	r.Acquire()
	local, remote := connectSockets(t, r)
	var totalBytes int
	ended := startReader(local, func(byteCount int) { totalBytes += byteCount })
	_, err := remote.Write([]byte("last"))
	testkit.RequireNoError(t, errors.Join(err, remote.Close()))
	testkit.WaitUntil(t, "the FIN", func() bool {
		return rawsocket.HasPollEvent(local.descriptor, rawsocket.PollPeerClosed)
	})
	r.Poll()
	if err := <-ended; err != nil || totalBytes != len("last") {
		t.Errorf("got %d bytes and %v, expected 4 and the end of the input", totalBytes, err)
	}
}

func TestCloseAndDeadlineEndTheWaits(t *testing.T) {
	local, remote := connectSockets(t, newReactor(t))
	readEnded := startReader(local, func(int) {})
	data := make([]byte, 64<<20)
	testkit.RequireNoError(t, local.SetWriteDeadline(time.Now().Add(time.Millisecond)))
	if _, err := local.Write(data); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("write to a full socket: error = %v, expected the deadline", err)
	}
	testkit.RequireNoError(t, local.SetWriteDeadline(time.Time{}))
	time.AfterFunc(10*time.Millisecond, func() { local.Close() })
	_, writeErr := local.Write(data)
	if readErr := <-readEnded; !errors.Is(writeErr, net.ErrClosed) || !errors.Is(readErr, net.ErrClosed) {
		t.Errorf("after Close: write error = %v, read error = %v, expected net.ErrClosed", writeErr, readErr)
	}
	_, err := io.Copy(io.Discard, remote) // It ends only if the descriptor is closed.
	testkit.RequireNoError(t, err)
}

func TestTaskMissesNoNotificationOrTimeoutWhileOwnershipChanges(t *testing.T) {
	r := newReactor(t)
	changeOwnership(t, r)
	const roundCount, timeout = 1000, 100 * time.Microsecond
	task, requests := r.GetTask(), make(chan struct{}, 1)
	task.Start(func() {
		defer close(requests)
		for range roundCount {
			startTime := time.Now()
			if task.Wait(timeout) || time.Since(startTime) < timeout {
				t.Errorf("Wait(%v) reported a notification, or ended after %v", timeout, time.Since(startTime))
			}
			requests <- struct{}{}
			if !task.Wait(platform.NoTimeout) {
				t.Error("Wait(NoTimeout) ended without a notification")
			}
		}
	})
	for range requests {
		task.Notify()
	}
}

func TestUtilizationFollowsTheTaskWithoutAnOwner(t *testing.T) {
	task := newReactor(t).GetTask()
	var isIdle atomic.Bool
	ended := make(chan struct{})
	t.Cleanup(func() { <-ended })
	task.Start(func() {
		defer close(ended)
		for t.Context().Err() == nil {
			if isIdle.Load() {
				task.Wait(pacing.OwnershipWindow)
			} else {
				time.Sleep(pacing.OwnershipWindow)
				task.Wait(0)
			}
		}
	})
	for range 2 {
		testkit.WaitUntil(t, "a high utilization", func() bool { return task.GetUtilization() > 0.9 })
		isIdle.Store(true)
		testkit.WaitUntil(t, "a low utilization", func() bool { return task.GetUtilization() < 0.5 })
		isIdle.Store(false)
	}
}

func TestWaitEndsForTheOwnersDescriptorOnlyOnRequest(t *testing.T) {
	r := newReactor(t)
	reader, writer, err := os.Pipe()
	testkit.RequireNoError(t, err)
	defer reader.Close()
	defer writer.Close()
	_, err = writer.WriteString("input")
	testkit.RequireNoError(t, errors.Join(err, r.AddOwnerDescriptor(int(reader.Fd()))))
	r.Acquire()
	for range 3 {
		r.Wait(true, platform.NoTimeout)
	}
	var isInterrupted atomic.Bool
	time.AfterFunc(20*time.Millisecond, func() {
		isInterrupted.Store(true)
		r.Interrupt()
	})
	if r.Wait(false, platform.NoTimeout); !isInterrupted.Load() {
		t.Error("Wait(false) ended before Interrupt")
	}
}
