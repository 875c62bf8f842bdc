package gateway

import (
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// forwardingBackend passes each call to the benchmark.
type forwardingBackend struct {
	Backend
	calls chan *coordinator.Call
}

func (b forwardingBackend) Submit(call *coordinator.Call) { b.calls <- call }

func connectTLSClients(b *testing.B, backend Backend, count int) (clients []*tls.Conn) {
	directory := b.TempDir()
	requests := certificates.NewStandardRequests(nil, time.Now().Add(time.Hour))
	testkit.RequireNoError(b, certificates.Generate(directory, requests...))
	credentials, err := security.Load(certificates.GetFiles(directory, "gateway"))
	testkit.RequireNoError(b, err)
	server := startServer(b, Config{Backend: backend, TLS: credentials.ServerConfig(tls.RequireAndVerifyClientCert)})
	config := credentials.GatewayClientConfig()
	config.ServerName, config.DynamicRecordSizingDisabled = "localhost", true
	for range count {
		client := tls.Client(connectClient(b, server).Conn, config)
		testkit.RequireNoError(b, client.HandshakeContext(b.Context()))
		clients = append(clients, client)
	}
	return clients
}

// BenchmarkManyTLSConnections is one gateway of the main job without its coordinator: 10 of 625 connections have a
// request in each iteration, so that their state is in no cache. On one processor, the gateway runs only while the
// benchmark waits or yields. The median of that time is insensitive to other load on the machine.
func BenchmarkManyTLSConnections(b *testing.B) {
	const connectionCount, requestsPerIteration = 625, 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	arguments := []string{"MGET"}
	var pipeline []byte
	for index := range 50 {
		arguments = append(arguments, fmt.Sprintf("driver/%07d", index))
		pipeline = resp.AppendBulkArray(pipeline, "SET", arguments[index+1], benchmarkValue)
	}
	backend := forwardingBackend{calls: make(chan *coordinator.Call, requestsPerIteration)}
	clients := connectTLSClients(b, backend, connectionCount)
	rand.New(rand.NewPCG(1, 0)).Shuffle(len(clients), func(i, j int) { clients[i], clients[j] = clients[j], clients[i] })
	for _, shape := range []struct {
		name           string
		request, reply []byte
	}{
		{"MGET20", resp.AppendBulkArray(nil, arguments[:21]...),
			make([]byte, len("*20\r\n")+20*len(resptest.EncodeBulk(benchmarkValue)))},
		{"SET50", pipeline, make([]byte, 50*len(resp.OK))},
	} {
		b.Run(shape.name, func(b *testing.B) {
			var durations []time.Duration
			calls := make([]*coordinator.Call, requestsPerIteration)
			for firstIndex := 0; b.Loop(); firstIndex += requestsPerIteration {
				getClient := func(index int) *tls.Conn { return clients[(firstIndex+index)%connectionCount] }
				for index := range calls {
					_, err := getClient(index).Write(shape.request)
					testkit.RequireNoError(b, err)
				}
				startTime := time.Now()
				for index := range calls {
					calls[index] = <-backend.calls
				}
				inputDuration := time.Since(startTime)
				for _, call := range calls {
					constantBackend{}.Submit(call)
				}
				startTime = time.Now()
				runtime.Gosched()
				durations = append(durations, inputDuration+time.Since(startTime))
				for index := range calls {
					_, err := io.ReadFull(getClient(index), shape.reply)
					testkit.RequireNoError(b, err)
				}
			}
			slices.Sort(durations)
			b.ReportMetric(float64(durations[len(durations)/2])/requestsPerIteration, "gateway-ns/request")
		})
	}
}
