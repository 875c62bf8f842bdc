package loadgen

import "github.com/korimo/quoreg/internal/platform/process"

const gcPercent = 400

// ConfigureGarbageCollector sets the collection target of a generator's process, unless GOGC is set. Its heap is small
// and every answer becomes garbage, so the default target would collect about ten times per second.
func ConfigureGarbageCollector() { process.ConfigureCollector(gcPercent, 0) }
