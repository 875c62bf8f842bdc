//go:build knownissues

package admin

import "testing"

func TestF202SeedNameWhoseLastAddressesHaveAnotherClusterIsRefused(t *testing.T) {
	connectToTwoClusters(t, 10)
}
