//go:build knownissues

package node

import "testing"

// One name is deleted and the other doubles. The query does not differ from one for two overwrites of the same size.
func TestF213QueryRefusesALargeValueBesideADelete(t *testing.T) {
	checkReservation(t, 2*storedValueBytes, true, "first", "second")
}
