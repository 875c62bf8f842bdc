package reactor

import (
	"errors"
	"time"
)

// IsSupported reports whether New works on this operating system.
const IsSupported = false

type poller struct{}

func newPoller() (*poller, error) { return nil, errors.ErrUnsupported }

func (*poller) addSocket(int) error { return errors.ErrUnsupported }

func (*poller) addOwnerDescriptor(int) error { return errors.ErrUnsupported }

func (*poller) pollEvents(func(int, eventSet)) bool { return false }

func (*poller) waitForEvents(bool, time.Duration, func(uintptr) bool) {}

func (*poller) interruptWait() {}
