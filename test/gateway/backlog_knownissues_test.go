//go:build knownissues && !linux

package gateway

import "testing"

// The gateway lacks the arrival times of Linux.
func TestF165WriteBeyondReceiveWindowYieldsToWriteInFlight(t *testing.T) {
	checkWriteBeyondReceiveWindow(t, "in-flight")
}
