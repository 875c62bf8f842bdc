package stress

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var clientCount = flag.Int("clients", 500, "number of Go clients in BenchmarkManyClients")

// BenchmarkManyClients starts all clients at once. Two hosts are killed later, and start again after a second.
func BenchmarkManyClients(b *testing.B) {
	const killSecond, duration, clientsPerProcess = 12, 32 * time.Second, 100
	c := startHostCluster(b)
	startTime, wait := c.startLoad(max(*clientCount/clientsPerProcess, 1), *clientCount, 1, duration)
	time.Sleep(time.Until(startTime.Add(killSecond * time.Second)))
	c.killHost(0)
	c.killHost(1)
	time.Sleep(time.Second)
	c.startHost(0)
	c.startHost(1)
	c.waitUntilReady(0)
	c.waitUntilReady(1)
	fmt.Printf("the hosts serve again at %.1f s\n", time.Since(startTime).Seconds())
	result := wait()
	result.printSeconds(*clientCount)

	_, earlyErrorCount := summarizeSeconds(result.Seconds[:2])
	_, laterErrorCount := summarizeSeconds(result.Seconds[2:])
	restartP99, _ := summarizeSeconds(result.Seconds[killSecond:])
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(computeQuantile(result.DialDurations, 0.5), "dial-p50-ms")
	b.ReportMetric(computeQuantile(result.DialDurations, 1), "dial-max-ms")
	b.ReportMetric(earlyErrorCount, "errors-in-2s")
	b.ReportMetric(laterErrorCount, "later-errors")
	b.ReportMetric(restartP99, "restart-p99-ms")
	b.ReportMetric(float64(result.Seconds[len(result.Seconds)-1].SocketCount)/float64(*clientCount), "sockets/client")
	b.ReportMetric(float64(result.HeapBytes)/1024/float64(*clientCount), "KiB/client")
}
