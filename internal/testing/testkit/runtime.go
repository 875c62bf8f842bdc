package testkit

import (
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// VirtualClockRuntime is platform.System for use inside synctest.Test, where it keeps Now positive.
type VirtualClockRuntime struct{ platform.System }

// Now implements platform.Runtime.
func (VirtualClockRuntime) Now() time.Duration { return time.Duration(time.Now().UnixNano()) }
