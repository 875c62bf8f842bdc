package platform

import (
	"sync"
	"testing"
	"time"
)

func TestPolledSignalLosesNoNotificationAndNeverExpiresEarly(t *testing.T) {
	runtime, err := NewPolledSystem()
	if err != nil {
		t.Fatal(err)
	}
	var waiters sync.WaitGroup
	for range 8 {
		waiters.Go(func() {
			signal := runtime.NewSignal()
			for range 200 {
				timeout, startTime := AddJitter(runtime, 500*time.Microsecond), runtime.Now()
				runtime.Go(func() {
					Sleep(runtime, AddJitter(runtime, timeout))
					signal.Notify()
				})
				if signal.Wait(timeout) {
					continue
				}
				if elapsed := runtime.Now() - startTime; elapsed < timeout || !signal.Wait(time.Minute) {
					t.Errorf("Wait(%v) expired after %v, expected no earlier and then a notification", timeout, elapsed)
				}
			}
		})
	}
	waiters.Wait()
}
