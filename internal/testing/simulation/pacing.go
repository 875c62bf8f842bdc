package simulation

import (
	"time"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/testing/simulation/scheduler"
)

// drawPacing returns the default parameters, or ones that range from no wait to long waits for any jitter.
func drawPacing(events *scheduler.Scheduler) pacing.Parameters {
	drawn := pacing.DefaultParameters
	drawn.QueueFactor *= drawElement(events, 0.0, 1, 1, 8)
	drawn.Tolerance = drawElement(events, 0, drawn.Tolerance)
	drawn.MaxWait = drawElement(events, time.Millisecond, drawn.MaxWait)
	return drawn
}
