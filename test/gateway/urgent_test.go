package gateway

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF75CommandAfterUrgentByteIsAnswered(t *testing.T) {
	gateway := startGateway(t)
	client := resptest.Dial(t, gateway.Address)
	client.RunCommand("PING")
	socket, err := client.Conn.(*net.TCPConn).SyscallConn()
	testkit.RequireNoError(t, err)

	testkit.RequireNoError(t, gateway.Pause()) // The gateway then gets one event for all input.
	client.SendBytes("ECHO 1\n")
	testkit.RequireNoError(t, socket.Control(func(descriptor uintptr) {
		testkit.RequireNoError(t, unix.Send(int(descriptor), []byte("!"), unix.MSG_OOB))
	}))
	client.SendBytes("ECHO 2\n")
	testkit.RequireNoError(t, gateway.Resume())
	testkit.RequireNoError(t, client.SetDeadline(time.Now().Add(10*time.Second)))
	client.ExpectReplies(resptest.EncodeBulk("1"), resptest.EncodeBulk("2"))
}
