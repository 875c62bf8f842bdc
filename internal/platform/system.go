package platform

import (
	"crypto/rand"
	"encoding/binary"
	"runtime"
	"time"
)

// System is the Runtime of a real process.
type System struct{}

var monotonicOrigin = time.Now().Add(-time.Hour)

// Now implements Runtime.
func (System) Now() time.Duration { return time.Since(monotonicOrigin) }

// WallClock implements Runtime.
func (System) WallClock() uint64 { return uint64(time.Now().UnixNano()) }

// Random implements Runtime.
func (System) Random() uint64 {
	var encoded [8]byte
	_, _ = rand.Read(encoded[:]) // crypto/rand.Read never returns an error.
	return binary.LittleEndian.Uint64(encoded[:])
}

// Go implements Runtime.
func (System) Go(task func()) { go task() }

// NewSignal implements Runtime.
func (System) NewSignal() Signal { return &channelSignal{notifications: make(chan struct{}, 1)} }

// Yield implements Runtime. While every processor is busy, the Go scheduler polls for input only every 10 ms.
func (System) Yield() { runtime.Gosched() }

type channelSignal struct {
	notifications chan struct{}
	timer         *time.Timer
}

func (s *channelSignal) Notify() {
	select {
	case s.notifications <- struct{}{}:
	default:
	}
}

func (s *channelSignal) Wait(timeout time.Duration) bool {
	if timeout == NoTimeout {
		<-s.notifications
		return true
	}
	if s.timer == nil {
		s.timer = time.NewTimer(timeout)
	} else {
		s.timer.Reset(timeout)
	}
	select {
	case <-s.notifications:
		s.timer.Stop()
		return true
	case <-s.timer.C:
		return false
	}
}
