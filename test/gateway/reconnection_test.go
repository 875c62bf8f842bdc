package gateway

import (
	"context"
	"crypto/tls"
	"flag"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var reconnectingClientCount = flag.Int("reconnecting-clients", 10_000, "number of clients of BenchmarkF58Reconnection")

// tryConnection reports whether a handshake and one command succeed within the clients' timeout of 5 s.
func tryConnection(ctx context.Context, address string, config *tls.Config) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	_, _ = io.WriteString(conn, "PING\n") // After an error, the read fails too.
	_, err = conn.Read(make([]byte, 16))
	return err == nil
}

// BenchmarkF58Reconnection counts the TLS clients that connect within 20 s to a gateway with a quarter of a core.
func BenchmarkF58Reconnection(b *testing.B) {
	cluster := localcluster.StartForTest(b, localcluster.Options{
		GatewayCount: 1, TLS: true, Environment: []string{"GOMAXPROCS=1"},
	})
	gateway, files := cluster.Gateways[0], cluster.GetTLSFiles("client")
	certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	testkit.RequireNoError(b, err)
	// cluster.GatewayTLS would reload the files under one mutex for all clients.
	config := &tls.Config{RootCAs: cluster.GatewayTLS.RootCAs, Certificates: []tls.Certificate{certificate}}
	for b.Loop() {
		ctx, cancel := context.WithTimeout(b.Context(), 20*time.Second)
		var clients sync.WaitGroup
		var connectedCount atomic.Int64
		for range *reconnectingClientCount {
			clients.Go(func() {
				for ctx.Err() == nil {
					time.Sleep(rand.N(500 * time.Millisecond))
					if tryConnection(ctx, gateway.Address, config) {
						connectedCount.Add(1)
						return
					}
				}
			})
		}
		for ctx.Err() == nil && connectedCount.Load() < int64(*reconnectingClientCount) {
			testkit.RequireNoError(b, gateway.Pause())
			time.Sleep(75 * time.Millisecond)
			testkit.RequireNoError(b, gateway.Resume())
			time.Sleep(25 * time.Millisecond)
		}
		cancel()
		clients.Wait()
		b.ReportMetric(float64(connectedCount.Load()), "connected")
	}
}
