package transport

import (
	"errors"
	"log/slog"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// silentHandler passes each connection with a frame to a channel.
type silentHandler chan *conn

func (h silentHandler) HandleFrame(receiver platform.Conn, _ []byte) error {
	if accepted, isReal := receiver.(*conn); isReal && len(h) == 0 {
		h <- accepted
	}
	return nil
}

func (silentHandler) HandleClose(platform.Conn, error) {}

func openConnection(t *testing.T) (dialed, accepted *conn) {
	handler, listener := make(silentHandler, 1), ReserveDescriptors(openListener(t), 1) // As a node does.
	t.Cleanup(Serve(listener, nil, handler, slog.New(slog.DiscardHandler)).Close)
	dialed, _ = Dialer{}.Dial(listener.Addr().String(), make(silentHandler, 1)).(*conn)
	t.Cleanup(dialed.Close)
	dialed.Send([]byte{1}, nil)
	dialed.Flush()
	testkit.WaitUntil(t, "the frame arrives", func() bool { return len(handler) > 0 && !dialed.IsDialing() })
	return dialed, <-handler
}

func TestBothEndsRetransmitEarly(t *testing.T) {
	const maxMicroseconds = 20_000
	dialed, accepted := openConnection(t)
	for name, end := range map[string]*conn{"dialed": dialed, "accepted": accepted} {
		var actual int
		var err error
		testkit.RequireNoError(t, end.raw.Control(func(descriptor uintptr) {
			actual, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		}))
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("the kernel lacks TCP_RTO_MIN_US")
		}
		if err != nil || actual > maxMicroseconds {
			t.Errorf("TCP_RTO_MIN_US of the %s end = %d, %v; expected at most %d", name, actual, err, maxMicroseconds)
		}
	}
}

func TestConnectionWithoutAcknowledgmentsIsInBackoff(t *testing.T) {
	dialed, accepted := openConnection(t)
	testkit.WaitUntil(t, "the frame is acknowledged", dialed.IsAcknowledged)
	if dialed.IsInBackoff() {
		t.Error("IsInBackoff = true without a loss")
	}
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	var err error
	testkit.RequireNoError(t, accepted.raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}))
	if errors.Is(err, unix.EPERM) {
		t.Skip("the process may not filter the packets of its socket")
	}
	testkit.RequireNoError(t, err)
	dialed.Send([]byte{1}, nil)
	dialed.Flush()
	testkit.WaitUntil(t, "the connection is in backoff", dialed.IsInBackoff)
}
