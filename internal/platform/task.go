package platform

// Task runs one function on a goroutine that also has other work. That function may wait only on the Task itself.
type Task interface {
	Signal
	// Start runs body concurrently. It may be called once.
	Start(body func())
	// GetUtilization returns the share of the recent time in which the goroutine was busy. Any goroutine may
	// call it.
	GetUtilization() float64
}
