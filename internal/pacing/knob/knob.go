// Package knob lets an experiment change constants in all processes of a run, through a shared file.
package knob

import (
	"math"
	"os"
	"strconv"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// The indexes of the values.
const (
	Rate = iota
	NoRelease
	Fair
	Pack
	BusyWait
	Spacing
	StepFactor
	StoreFactor
	Section
	NoBatch
	NoShare
	Defer
	A
	B
	C
	D
)

var values = new([64]atomic.Uint64)

func init() {
	if file, err := os.Open(os.Getenv("KNOBS")); err == nil {
		content, _ := syscall.Mmap(int(file.Fd()), 0, 16384, syscall.PROT_READ, syscall.MAP_SHARED)
		row, _ := strconv.Atoi(os.Getenv("KNOB_ROW"))
		values = (*[64]atomic.Uint64)(unsafe.Pointer(&content[512*row]))
	}
}

// Get returns the value at index, or fallback if that is 0.
func Get(index int, fallback float64) float64 {
	if bits := values[index].Load(); bits != 0 {
		return math.Float64frombits(bits)
	}
	return fallback
}

// IsSet reports whether the value at index is not 0.
func IsSet(index int) bool { return values[index].Load() != 0 }
