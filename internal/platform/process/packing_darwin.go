package process

import "context"

// PackProcesses does nothing, because macOS has no CPU affinity.
func PackProcesses(context.Context, int, <-chan int) {}
