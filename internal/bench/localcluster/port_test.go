package localcluster

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

func TestReservationExcludesOthersUntilReleased(t *testing.T) {
	first, err := ReserveAddress()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := reserveAddresses(first.Address); err == nil {
		t.Fatalf("reserved %s twice", first.Address)
	}
	first.Release()
	second, err := reserveAddresses(first.Address)
	if err != nil {
		t.Fatalf("reserve after Release: %v", err)
	}
	second.Release()
}

func TestF44RandomPortsAvoidTheFixedAddresses(t *testing.T) {
	free, err := ReservePortRange(NodesPerGroup)
	if err != nil {
		t.Fatal(err)
	}
	var addresses []string
	for _, lock := range free.locks {
		addresses = append(addresses, lock.LocalAddr().String())
	}
	if _, err := BuildBinary(); err != nil {
		t.Fatal(err)
	}
	// Every search for a random port begins at the fixed addresses.
	firstOffset := int(netip.MustParseAddrPort(free.Address).Port()) - firstReservedPort
	permuteOffsets = func(count int) []int { return append([]int{firstOffset + 1}, rand.Perm(count)...) }
	t.Cleanup(func() { permuteOffsets = rand.Perm })
	free.Release()
	if actual := StartForTest(t, Options{NodeAddresses: addresses}).Seeds(); !slices.Equal(actual, addresses) {
		t.Errorf("addresses = %v, expected %v", actual, addresses)
	}
}
