package abd

// GetVersionTime returns the time that a read reports for a version with counter, in Unix microseconds. It is 0 if the
// counter is no time, as after a Create or a Restore of a new name.
func GetVersionTime(counter uint64) uint64 {
	if counter < MinTimestamp {
		return 0
	}
	return counter
}
