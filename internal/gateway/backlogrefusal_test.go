package gateway

import (
	"testing"
	"time"
)

// On real sockets, the wait for a close usually protects such a write too, so this checks the rule by itself.
func TestF77BacklogMayHideThatAClientHasGivenUp(t *testing.T) {
	socket := &clientSocket{}
	write := &call{}
	write.owner = &callSet{server: &Server{config: Config{Timeout: time.Hour}}, socket: socket}
	write.arrival.earliestTime = readWallClock()
	for _, hasBacklog := range []bool{false, true} {
		socket.hasBacklog.Store(hasBacklog)
		if actual := write.mayBeSilentlyAbandoned(0); actual != hasBacklog {
			t.Errorf("mayBeSilentlyAbandoned with hasBacklog %v = %v, expected the same value", hasBacklog, actual)
		}
	}
}
