package gateway

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/platform/process"
)

// BenchmarkCommandsBesideSubscribers times a PING per millisecond, while scripted watchers deliver 200-byte values. The
// CPU time includes the watchers and the clients.
func BenchmarkCommandsBesideSubscribers(b *testing.B) {
	for _, load := range []struct{ subscriberCount, namesPerSubscriber, eventsPerSecond int }{
		{1, 1, 500_000}, {300, 1, 200_000}, {3000, 1, 500_000}, {10, 10_000, 25_000},
	} {
		name := fmt.Sprintf("subscribers=%d,names=%d,rate=%d",
			load.subscriberCount, load.namesPerSubscriber, load.eventsPerSecond)
		b.Run(name, func(b *testing.B) {
			server, backend := startWatchingServer(b, Config{})
			var watchers []*scriptedWatcher
			for range load.subscriberCount {
				subscriber := connectClient(b, server)
				go func() { _, _ = io.Copy(io.Discard, subscriber.Conn) }()
				go subscribeToNames(subscriber, load.namesPerSubscriber)
				for range load.namesPerSubscriber {
					watchers = append(watchers, <-backend.started)
				}
			}
			go produceEvents(b, watchers, load.eventsPerSecond)
			measurePings(b, server)
		})
	}
}

func subscribeToNames(subscriber *resptest.Client, nameCount int) {
	var commands strings.Builder
	for index := range nameCount {
		fmt.Fprintf(&commands, "SUBSCRIBE __watch__:driver/%d\n", index)
	}
	subscriber.SendBytes(commands.String())
}

// produceEvents gives events to one watcher after another, until the benchmark ends.
func produceEvents(b *testing.B, watchers []*scriptedWatcher, eventsPerSecond int) {
	event, startTime := newPutEvent("driver/{helsinki}/123456/position", strings.Repeat("v", 200)), time.Now()
	for count := 0; b.Context().Err() == nil; time.Sleep(time.Millisecond) {
		for endCount := int(time.Since(startTime).Seconds() * float64(eventsPerSecond)); count < endCount; count++ {
			watchers[count%len(watchers)].addEvents(event)
		}
	}
}

func measurePings(b *testing.B, server *Server) {
	client := connectClient(b, server)
	startCount, startCPUTime := server.Stats().Subscriptions.MessageCount, process.ReadCPUTime()
	var latencies []time.Duration
	for b.Loop() {
		startTime := time.Now()
		client.RunCommand("PING")
		latencies = append(latencies, time.Since(startTime))
		time.Sleep(time.Millisecond)
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(server.Stats().Subscriptions.MessageCount-startCount)/b.Elapsed().Seconds(), "messages/s")
	b.ReportMetric(float64(process.ReadCPUTime()-startCPUTime)/float64(b.Elapsed()), "cores")
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
}
