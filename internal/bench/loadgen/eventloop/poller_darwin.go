package eventloop

import (
	"errors"
	"time"
)

// IsSupported reports whether New works on this operating system.
const IsSupported = false

type poller struct{}

func newPoller() (*poller, error) { return nil, errors.ErrUnsupported }

func (*poller) addSocket(int) error { return errors.ErrUnsupported }

func (*poller) pollEvents(func(int, bool) bool) {}

func (*poller) close() {}

// Sleep blocks the caller for duration.
func Sleep(duration time.Duration) { time.Sleep(duration) }
