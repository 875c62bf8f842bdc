package pubsub

import (
	"sync"

	"github.com/korimo/quoreg/internal/client/watch"
)

// takenEvents holds the events that were taken from the watcher of source.
type takenEvents struct {
	source    *feed
	events    []watch.Event
	sentCount int
}

var takenPool = sync.Pool{New: func() any { return new(takenEvents) }}

// markReady schedules a delivery that includes current. Any goroutine may call it.
func (s *Subscriber) markReady(current *feed) {
	if s.addReady(current) && s.isScheduled.CompareAndSwap(false, true) {
		s.hub.scheduler.addWaiting(s)
	}
}

// addReady returns false if current already awaits a delivery or Resume.
func (s *Subscriber) addReady(current *feed) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current.isReady {
		return false
	}
	current.isReady = true
	s.ready.push(current)
	return true
}

// takeReady returns nil if no feed is ready.
func (s *Subscriber) takeReady() *feed {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ready.count() == 0 {
		return nil
	}
	taken := s.ready.pop()
	taken.isReady = false
	return taken
}

// Resume schedules a delivery if an earlier one has left messages. The caller must be able to send them.
func (s *Subscriber) Resume() {
	s.mutex.Lock()
	hasWork := s.taken != nil || s.ready.count() > 0
	s.mutex.Unlock()
	if hasWork {
		s.RequestDelivery()
	}
}

// RequestDelivery schedules a delivery, even without messages.
func (s *Subscriber) RequestDelivery() {
	if s.isScheduled.CompareAndSwap(false, true) {
		s.hub.scheduler.addDue(s)
	}
}

// AppendMessages appends messages until output has limitBytes, and at most MaxOverrunBytes more. If unsentValue is not
// nil, the caller must complete the last message with it and CRLF. It is immutable, so subscribers can share it.
func (s *Subscriber) AppendMessages(output []byte, limitBytes int) (_, unsentValue []byte) {
	messages := encoder{version: s.version, output: output, limitBytes: limitBytes}
	for stepCount := 0; stepCount < maxStepCount && !messages.isFull(); stepCount += stepsPerEvent {
		if s.taken != nil && s.taken.sentCount < len(s.taken.events) {
			source, event := s.taken.source, &s.taken.events[s.taken.sentCount]
			s.taken.sentCount++
			s.handleEvent(&messages, source, event)
			stepCount += len(source.topic.namePattern) * len(event.Name)
		} else if current := s.takeReady(); current != nil {
			s.takeEvents(current)
		} else {
			s.releaseTaken()
			break
		}
	}
	s.hub.messageCount.Add(messages.messageCount)
	return messages.output, messages.unsentValue
}

// takeEvents takes the next events of current into s.taken, which has no unsent ones.
func (s *Subscriber) takeEvents(current *feed) {
	if current.watcher == nil || (!current.isConfirmed && !current.delaysConfirmation()) {
		return // If it has a watcher, Confirm makes it ready again.
	}
	if s.taken == nil {
		s.taken = takenPool.Get().(*takenEvents)
	}
	taken := s.taken
	clear(taken.events)
	var err error
	if current.isConfirmed && current.earlyEvents != nil {
		taken.events, current.earlyEvents = append(taken.events[:0], current.earlyEvents...), nil
	} else {
		taken.events, err = current.watcher.Take(taken.events[:0], takenBytes)
	}
	taken.source, taken.sentCount = current, 0
	if err != nil {
		s.fail(err)
	} else if len(taken.events) > 0 {
		s.addReady(current)
	}
}

func (s *Subscriber) handleEvent(messages *encoder, source *feed, event *watch.Event) {
	switch isMarker := event.Kind == watch.EventSnapshot || event.Kind == watch.EventSynced; {
	case source.watcher == nil:
	case isMarker && source.topic.hasValues:
		messages.appendMarker(source.pattern, event.Kind.String())
	case isMarker:
		// A rebuilt cluster repeats the snapshot. Discarding that one too would lose the changes within it.
		source.isSynced = source.isSynced || event.Kind == watch.EventSynced
	case !source.isConfirmed:
		source.holdEvent(*event)
	case source.hasLostChannels && s.channels.entries[source.getChannel(event.Name)].feed != source:
	case source.topic.hasValues || source.isSynced:
		source.appendEvent(messages, s.user, event)
	}
}

func (s *Subscriber) releaseTaken() {
	if s.taken != nil {
		clear(s.taken.events)
		*s.taken = takenEvents{events: s.taken.events[:0]}
		takenPool.Put(s.taken)
		s.taken = nil
	}
}
