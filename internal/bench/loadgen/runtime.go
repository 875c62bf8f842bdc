package loadgen

import "github.com/korimo/quoreg/internal/platform/process"

const (
	gcPercent = 400
	// A generator without Go clients allocates about 7 bytes per operation. With garbageBytesPerRate for each operation
	// per second, it collects about every two minutes, and at most maxGarbageBytes apart.
	garbageBytesPerRate = 1 << 10
	maxGarbageBytes     = 2 << 30
)

// ConfigureGarbageCollector sets the collection target of a generator's process, unless GOGC is set. Its heap is small
// and every answer becomes garbage, so the default target would collect about ten times per second.
//
// A collection stalls the generator for about 30 ms at the full load, which would count as latency of the servers. It
// therefore collects less often the more operations per second, gatewayRate, it sends to gateways. That is 0 with Go
// clients, whose collections are a cost of the product.
func ConfigureGarbageCollector(gatewayRate float64) {
	process.ConfigureCollector(gcPercent, int(min(gatewayRate*garbageBytesPerRate, maxGarbageBytes)))
}
