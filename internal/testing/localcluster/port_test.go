package localcluster

import "testing"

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
