package storage

// tombstoneReservablePercent is reservablePercent for Deletes. No other write can reserve the difference,
// so the reservations of writes that coordinators refuse do not stop Deletes.
const tombstoneReservablePercent = (reservablePercent + 100) / 2

// ReserveTombstones is ReserveGrowth for a query whose only writes are Deletes.
func (s *Store) ReserveTombstones(growthBytes int64) bool {
	if s.ReserveGrowth(growthBytes) {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	share := s.computeVolumeShare()
	isGranted := s.reservedBytes+growthBytes <= s.computeReservableBytes(&share)*tombstoneReservablePercent/100
	if isGranted {
		s.reservedBytes += growthBytes
	}
	return isGranted
}
