package pacing

import (
	"os"
	"strconv"
	"time"
)

func knob(name string, value float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv("X_"+name), 64); err == nil {
		return parsed
	}
	return value
}

var XNarrow, XHold, XLazy, XStore = knob("NARROW", 0), knob("HOLD", 0), knob("LAZY", 0), knob("STORE", 0)
var XWide = knob("WIDE", 0)

func init() {
	DefaultParameters.QueueFactor = knob("QUEUE", 1)
	DefaultParameters.MaxCost = time.Duration(knob("COST", 1) * 1e6)
	DefaultParameters.CostFactor = knob("FACTOR", 2)
}

func (p *FlushPolicy) Scale(factor float64) time.Duration { return scaleDuration(p.interval, factor) }
