package gateway

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

var benchmarkValue = strings.Repeat("v", 100)

// constantBackend ends every call at once, so that a benchmark measures only the gateway, its clients and TCP.
type constantBackend struct{ Backend }

func (constantBackend) Submit(call *coordinator.Call) {
	for index := range call.Operations {
		if operation := &call.Operations[index]; operation.Kind == coordinator.KindGet {
			operation.Found, operation.Value = true, append(operation.Value[:0], benchmarkValue...)
		}
	}
	call.Done()
}

func BenchmarkRequest(b *testing.B) {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 0)), 1.01, 1, 1_000_000)
	var names []string
	var pipeline []byte
	for index := range 512 {
		names = append(names, fmt.Sprint("driver/", zipf.Uint64()))
		if index%4 == 0 {
			pipeline = resp.AppendBulkArray(pipeline, "SET", names[index], benchmarkValue)
		} else {
			pipeline = resp.AppendBulkArray(pipeline, "GET", names[index])
		}
	}
	valueBytes := len(resptest.EncodeBulk(benchmarkValue))
	for _, shape := range []struct {
		name       string
		request    []byte
		replyBytes int
	}{
		{"GET", resp.AppendBulkArray(nil, "GET", names[0]), valueBytes},
		{"SET", resp.AppendBulkArray(nil, "SET", names[0], benchmarkValue), len(resp.OK)},
		{"MGET20", resp.AppendBulkArray(nil, append([]string{"MGET"}, names[:20]...)...),
			len("*20\r\n") + 20*valueBytes},
		{"Pipeline512", pipeline, 128*len(resp.OK) + 384*valueBytes},
	} {
		b.Run(shape.name, func(b *testing.B) { measureRequests(b, shape.request, shape.replyBytes) })
	}
}

func measureRequests(b *testing.B, request []byte, replyBytes int) {
	const connectionCount = 64
	server := startServer(b, Config{Backend: constantBackend{}})
	b.ReportAllocs()
	startNanoseconds := getCPUNanoseconds(b)
	var clients sync.WaitGroup
	for firstIndex := range connectionCount {
		client, reply := connectClient(b, server), make([]byte, replyBytes)
		clients.Go(func() {
			var err error
			for index := firstIndex; index < b.N && err == nil; index += connectionCount {
				if _, err = client.Write(request); err == nil {
					_, err = io.ReadFull(client, reply)
				}
			}
			if err != nil {
				b.Errorf("connection %d: %v", firstIndex, err)
			}
		})
	}
	clients.Wait()
	b.ReportMetric(float64(getCPUNanoseconds(b)-startNanoseconds)/float64(b.N), "cpu-ns/op")
}

func getCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatalf("getrusage: %v", err)
	}
	return usage.Utime.Nano() + usage.Stime.Nano()
}
