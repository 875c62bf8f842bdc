//go:build knownissues

package knownissues_test

import (
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF159OpenConnectionOnSaturatedLinkOverwritesConcurrentWrite(t *testing.T) {
	const countCommandCount, bytesPerSecond = 4, 140_000 // Each DBSIZE after the first delays the SET by 100 ms.
	address := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1}).Gateways[0].Address
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			err = errors.Join(unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1460),
				unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, 1<<20),
				unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, bytesPerSecond))
		})
		return errors.Join(controlErr, err)
	}}
	conn, err := dialer.Dial("tcp", address)
	testkit.RequireNoError(t, err)
	loader := resptest.NewClient(t, conn)
	loader.SendBytes(strings.Repeat("DBSIZE\n", countCommandCount) + "SET a 1\n" +
		resptest.EncodeCommand("SELECT", strings.Repeat("x", 350<<10)))
	resptest.Dial(t, address).RunCommand("SET", "a", "2")
	for range countCommandCount {
		loader.ReadReply()
	}
	loader.ExpectReplies(resp.OK)
}
