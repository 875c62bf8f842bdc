package pubsub

import (
	"runtime"
	"sync"
	"time"
)

// scheduler runs the deliveries to subscribers on goroutines of its own, so that they do not occupy the dispatcher.
//
// A delivery costs a system call, whatever it carries. Subscribers with new events therefore wait for the next release,
// and the interval between two releases grows with the number of subscribers in the first.
type scheduler struct {
	workers sync.WaitGroup

	mutex sync.Mutex
	// waiting holds the subscribers for the next release. If it is not empty, timer is running.
	waiting     []*Subscriber
	timer       *time.Timer
	releaseTime time.Time // releaseTime is the earliest time of the next release.
	due         queue[*Subscriber]
	workerCount int
	isStopped   bool
}

// addWaiting schedules a delivery to ready at the next release.
func (s *scheduler) addWaiting(ready *Subscriber) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiting = append(s.waiting, ready)
	if len(s.waiting) > 1 {
		return
	}
	switch delay := time.Until(s.releaseTime); {
	case delay <= 0:
		s.releaseWaitingLocked()
	case s.timer == nil:
		s.timer = time.AfterFunc(delay, s.releaseWaiting)
	default:
		s.timer.Reset(delay)
	}
}

// addDue schedules a delivery to ready behind those that are already released. It is for a subscriber with more
// messages than one delivery carries, which can occupy a goroutine by itself.
func (s *scheduler) addDue(ready *Subscriber) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.due.push(ready)
	s.startWorkers(s.due.count())
}

func (s *scheduler) releaseWaiting() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseWaitingLocked()
}

func (s *scheduler) releaseWaitingLocked() {
	s.releaseTime = time.Now().Add(min(time.Duration(len(s.waiting))*intervalPerDelivery, maxReleaseInterval))
	for _, ready := range s.waiting {
		s.due.push(ready)
	}
	clear(s.waiting)
	s.waiting = s.waiting[:0]
	s.startWorkers((s.due.count() + deliveriesPerWorker - 1) / deliveriesPerWorker)
}

// startWorkers leaves half of the processors to commands.
func (s *scheduler) startWorkers(neededCount int) {
	if neededCount > max(s.workerCount, 1) {
		neededCount = min(neededCount, max(runtime.GOMAXPROCS(0)/2, 1))
	}
	for !s.isStopped && s.workerCount < neededCount {
		s.workerCount++
		s.workers.Go(s.runDeliveries)
	}
}

func (s *scheduler) runDeliveries() {
	yieldTime := time.Now()
	for ready := s.takeDue(); ready != nil; ready = s.takeDue() {
		ready.isScheduled.Store(false)
		ready.runDelivery()
		if time.Since(yieldTime) >= yieldInterval {
			runtime.Gosched() // Otherwise a goroutine of a command could wait for the preemption after 10 ms.
			yieldTime = time.Now()
		}
	}
}

// takeDue returns nil if the calling worker must end.
func (s *scheduler) takeDue() *Subscriber {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.due.count() == 0 {
		s.workerCount--
		return nil
	}
	return s.due.pop()
}

// stop waits for the deliveries in progress, and starts no further ones.
func (s *scheduler) stop() {
	s.mutex.Lock()
	s.isStopped = true
	s.mutex.Unlock()
	s.workers.Wait()
}
