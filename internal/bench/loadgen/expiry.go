package loadgen

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// ExpiryStore is the part of quoreg.Client that an ExpiryCheck uses.
type ExpiryStore interface {
	Get(ctx context.Context, name string) ([]byte, error)
	PutEntry(ctx context.Context, entry quoreg.Entry) error
	Watch(ctx context.Context, selection quoreg.Selection) iter.Seq2[quoreg.Event, error]
}

// expiringValue is what an ExpiryCheck knows of one name. isPresent and isExpired follow the events of the watch.
type expiringValue struct {
	deadline             time.Time
	isPresent, isExpired bool
}

// ExpiryCheck writes values with deadlines, and follows them with a watch. It compares deadlines with the local clock,
// so the nodes must run on this machine. A failed call or a skipped version is no violation.
type ExpiryCheck struct {
	store     ExpiryStore
	logEvent  func(text string)
	cancel    context.CancelFunc
	watchTask sync.WaitGroup

	mutex         sync.Mutex
	values        map[string]*expiringValue
	hasWatchEnded bool
	result        report.ExpiryResult
}

// StartExpiryCheck watches prefix, which nothing else may write, and describes each event to logEvent. Close must
// follow.
func StartExpiryCheck(ctx context.Context, store ExpiryStore, prefix string, logEvent func(text string)) *ExpiryCheck {
	ctx, cancel := context.WithCancel(ctx)
	check := &ExpiryCheck{store: store, logEvent: logEvent, cancel: cancel, values: map[string]*expiringValue{}}
	check.watchTask.Go(func() {
		for event, err := range store.Watch(ctx, quoreg.Prefix(prefix)) {
			switch {
			case ctx.Err() != nil:
				return
			case err != nil:
				check.recordWatchError(err)
			case event.Kind == quoreg.EventPut || event.Kind == quoreg.EventDelete:
				check.handleEvent(ctx, event)
			}
		}
	})
	return check
}

// Close ends the watch.
func (c *ExpiryCheck) Close() {
	c.cancel()
	c.watchTask.Wait()
}

// WriteValue writes a new name that expires after ttl.
func (c *ExpiryCheck) WriteValue(ctx context.Context, name string, ttl time.Duration) {
	deadline := time.Now().Add(ttl).Truncate(time.Millisecond)
	c.mutex.Lock()
	c.values[name] = &expiringValue{deadline: deadline}
	c.mutex.Unlock()
	if err := c.store.PutEntry(ctx, quoreg.Entry{Name: name, Value: []byte("online"), Deadline: deadline}); err != nil {
		c.logEvent(fmt.Sprintf("put %s: %v", name, err))
	}
}

func (c *ExpiryCheck) recordWatchError(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasWatchEnded = true
	c.logEvent("watch: " + err.Error())
}

// addViolation requires c.mutex.
func (c *ExpiryCheck) addViolation(name, description string) {
	c.result.Violations = append(c.result.Violations, fmt.Sprintf("name %q: %s", name, description))
}

// handleEvent checks event, and a read that follows it.
func (c *ExpiryCheck) handleEvent(ctx context.Context, event quoreg.Event) {
	eventTime := time.Now()
	_, err := c.store.Get(ctx, event.Name)
	readEndTime := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	value := c.values[event.Name]
	switch {
	case value == nil:
		c.addViolation(event.Name, "stray event: this run did not write this name")
	case event.Kind == quoreg.EventPut:
		c.logEvent(fmt.Sprintf("watch: %s = %q, expires in %.1f s", event.Name, event.Value,
			value.deadline.Sub(eventTime).Seconds()))
		value.isPresent = true
		if errors.Is(err, quoreg.ErrNotFound) && readEndTime.Before(value.deadline) {
			c.addViolation(event.Name, "early expiry: a read found the name absent before its deadline")
		}
	default:
		c.logEvent(fmt.Sprintf("watch: %s expired, %.2f s after its deadline", event.Name,
			eventTime.Sub(value.deadline).Seconds()))
		value.isPresent, value.isExpired = false, true
		if eventTime.Before(value.deadline) {
			c.addViolation(event.Name, "early expiry: the watch delivered a deletion before the deadline")
		}
		if err == nil {
			c.addViolation(event.Name, "stale read: a read returned the value after the watch had delivered its expiry")
		}
	}
}

// isPending reports whether a deadline lies ahead, or the watch has yet to deliver an expiry. It requires c.mutex.
func (c *ExpiryCheck) isPending() bool {
	for _, value := range c.values {
		if !time.Now().After(value.deadline) || (value.isPresent && !c.hasWatchEnded) {
			return true
		}
	}
	return false
}

// Finish waits for the expiries, which no read triggers, and then checks that every name is absent. It must follow
// the last WriteValue, and the TTLs must be far below completionTimeout.
func (c *ExpiryCheck) Finish(ctx context.Context) report.ExpiryResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for end := readClock() + completionTimeout; c.isPending() && readClock() < end && ctx.Err() == nil; {
		c.mutex.Unlock()
		time.Sleep(completionPollInterval)
		c.mutex.Lock()
	}
	c.result.ValueCount = len(c.values)
	for _, name := range slices.Sorted(maps.Keys(c.values)) {
		switch _, err := c.store.Get(ctx, name); {
		case err == nil:
			c.addViolation(name, "missed expiry: a read returned the value after its deadline")
		case c.values[name].isPresent && !c.hasWatchEnded:
			c.addViolation(name, fmt.Sprintf("incomplete watch: it had no expiry after %v", completionTimeout))
		case c.values[name].isExpired && errors.Is(err, quoreg.ErrNotFound):
			c.result.ExpiredCount++
		}
	}
	return c.result
}
