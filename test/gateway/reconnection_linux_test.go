package gateway

import (
	"context"
	"crypto/tls"
	"flag"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var (
	reconnectingClientCount = flag.Int("reconnecting-clients", 10_000, "number of clients of BenchmarkF58Reconnection")
	idleSocketCount         = flag.Int("idle-sockets", 200, "number of stalled handshakes in BenchmarkF58Reconnection")
)

// tryConnection returns nil unless a handshake and one command succeed within the clients' timeout of 5 s.
func tryConnection(address string, config *tls.Config) net.Conn {
	deadline := time.Now().Add(5 * time.Second)
	conn, err := tls.DialWithDialer(&net.Dialer{Deadline: deadline}, "tcp", address, config)
	if err != nil {
		return nil
	}
	// After an error of these two calls, the read fails too.
	_ = conn.SetDeadline(deadline)
	_, _ = io.WriteString(conn, "PING\n")
	const expected = "+PONG\r\n"
	reply := make([]byte, len(expected))
	if _, err := io.ReadFull(conn, reply); err != nil || string(reply) != expected {
		_ = conn.Close()
		return nil
	}
	return conn
}

// restartWithQuarterCore restarts server in a new cgroup (version 1) with a CPU quota of 0.25 cores.
func restartWithQuarterCore(b *testing.B, server *localcluster.Server) {
	cgroup, err := os.MkdirTemp("/sys/fs/cgroup/cpu", "quoreg-reconnection-") //nolint:usetesting // It is a cgroup.
	if err != nil {
		b.Skipf("cannot create a CPU cgroup: %v", err)
	}
	b.Cleanup(func() {
		killErr := server.Kill()
		testkit.RequireNoError(b, os.Remove(cgroup))
		testkit.RequireNoError(b, killErr)
	})
	testkit.RequireNoError(b, os.WriteFile(filepath.Join(cgroup, "cpu.cfs_quota_us"), []byte("25000"), 0o600))
	commandPrefix := []string{"sh", "-c", `echo $$ > "$0/cgroup.procs" && exec "$@"`, cgroup}
	server.Arguments = append(commandPrefix, server.Arguments...)
	testkit.RequireNoError(b, server.Restart(b.Context()))
}

func getPeakResidentBytes(b *testing.B, server *localcluster.Server) uint64 {
	process, err := procfs.NewProc(server.PID())
	testkit.RequireNoError(b, err)
	status, err := process.NewStatus()
	testkit.RequireNoError(b, err)
	return status.VmHWM
}

// BenchmarkF58Reconnection measures how long TLS clients take to connect to a restarted gateway with a quarter of a
// core, up to 90 s. The clients keep their connections.
func BenchmarkF58Reconnection(b *testing.B) {
	cluster := localcluster.StartForTest(b, localcluster.Options{GatewayCount: 1, TLS: true})
	gateway, files := cluster.Gateways[0], cluster.GetTLSFiles("client")
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	testkit.RequireNoError(b, err)
	// cluster.GatewayTLS would reload the files under one mutex for all clients.
	config := &tls.Config{RootCAs: cluster.GatewayTLS.RootCAs, Certificates: []tls.Certificate{certificate}}
	restartWithQuarterCore(b, gateway)
	for b.Loop() {
		ctx, cancel := context.WithTimeout(b.Context(), 90*time.Second)
		for index := range *idleSocketCount {
			conn, err := net.Dial("tcp", gateway.Address)
			testkit.RequireNoError(b, err)
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			_, err = conn.Write([]byte{0x16}[:index%2]) // Nothing, or the first byte of a ClientHello.
			testkit.RequireNoError(b, err)
		}
		var clients sync.WaitGroup
		var connectedCount, attemptCount atomic.Int64
		for range *reconnectingClientCount {
			clients.Go(func() {
				for ctx.Err() == nil {
					time.Sleep(rand.N(500 * time.Millisecond))
					attemptCount.Add(1)
					if conn := tryConnection(gateway.Address, config); conn != nil {
						connectedCount.Add(1)
						context.AfterFunc(ctx, func() { _ = conn.Close() })
						return
					}
				}
			})
		}
		for ctx.Err() == nil && connectedCount.Load() < int64(*reconnectingClientCount) {
			time.Sleep(100 * time.Millisecond)
		}
		b.ReportMetric(float64(connectedCount.Load()), "connected")
		b.ReportMetric(float64(attemptCount.Load()), "attempts")
		b.ReportMetric(float64(getPeakResidentBytes(b, gateway)>>20), "peak-MiB")
		cancel()
		clients.Wait()
	}
}
