package process

// awaitExit returns at once, because macOS has no process descriptors.
func awaitExit(int) {}
