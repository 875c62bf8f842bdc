package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/korimo/quoreg/internal/gateway/pubsub"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

// keyspaceEventsSetting selects the keyspace notifications of Redis. A gateway sends those that a client subscribes to.
const (
	keyspaceEventsSetting = "notify-keyspace-events"
	keyspaceEventsValue   = "AKE"
)

// subscribeSuffix ends the names of the commands that change subscriptions.
const subscribeSuffix = "subscribe"

var errProtocolChange = errors.New("HELLO cannot change the protocol of a connection that has subscriptions")

// newSubscribeSpec describes SUBSCRIBE or PSUBSCRIBE.
func newSubscribeSpec(name string, isPattern bool) commandSpec {
	spec := newConnectionSpec(name, 1, unlimited, func(caller *session, texts []string) ([]byte, error) {
		subscriber := caller.getSubscriber()
		subscriber.SetUser(caller.user)
		reply, err := subscriber.Subscribe(caller.version, texts, isPattern)
		caller.isQuitting = subscriber.Err() != nil
		caller.recordSubscriptions()
		return reply, caller.convertSubscriptionError(err)
	})
	spec.needsConfirmation = true
	return spec
}

// newUnsubscribeSpec describes UNSUBSCRIBE or PUNSUBSCRIBE.
func newUnsubscribeSpec(name string, isPattern bool) commandSpec {
	return newConnectionSpec(name, 0, unlimited, func(caller *session, texts []string) ([]byte, error) {
		defer caller.recordSubscriptions()
		return caller.getSubscriber().Unsubscribe(caller.version, texts, isPattern), nil
	})
}

// awaitsDelivery reports whether the command name changes subscriptions, and must wait for a delivery. After a restart,
// all clients subscribe at once, which would occupy the dispatcher for much longer than as many reads. name must
// not be shorter than subscribeSuffix.
func (e *executor) awaitsDelivery(name []byte) bool {
	suffix := name[len(name)-len(subscribeSuffix):]
	if !bytes.EqualFold(suffix, []byte(subscribeSuffix)) || e.isDelivery || !e.session.isAuthenticated {
		return false
	}
	e.session.getSubscriber().RequestDelivery()
	return true
}

func (s *session) getSubscriber() *pubsub.Subscriber {
	if s.subscriber == nil {
		s.subscriber = s.server.hub.NewSubscriber(s.notifier.runDelivery)
	}
	return s.subscriber
}

// recordSubscriptions follows each change of the subscriptions.
func (s *session) recordSubscriptions() {
	channelCount, patternCount := s.subscriber.CountSubscriptions()
	s.isSubscribed = channelCount+patternCount > 0
	s.updateIdentity(func(identity *clientIdentity) {
		identity.channelCount, identity.patternCount = channelCount, patternCount
	})
}

func (s *session) endSubscriptions() {
	if s.isSubscribed {
		s.subscriber.UnsubscribeAll()
		s.recordSubscriptions()
	}
}

func (s *session) convertSubscriptionError(err error) error {
	if action, isRefusal := errors.AsType[pubsub.PermissionError](err); isRefusal {
		return s.refuseAction(string(action))
	}
	return err
}

// isInSubscribedMode reports whether the client would take the reply to most commands for a message.
func (s *session) isInSubscribedMode() bool { return s.isSubscribed && s.version == resp.Version2 }

func (s *commandSpec) isAllowedInSubscribedMode() bool {
	return strings.HasSuffix(s.name, subscribeSuffix) || s.name == "ping" || s.name == "quit" || s.name == "reset"
}

// newSubscribedModeError begins as in Redis, because client libraries may match it.
func newSubscribedModeError(spec *commandSpec) error {
	return codedError(fmt.Sprintf("ERR Can't execute '%s': only (P)SUBSCRIBE / (P)UNSUBSCRIBE / PING / QUIT / RESET "+
		"are allowed in this context; use a second connection, or HELLO 3 before SUBSCRIBE", spec.name))
}

// setKeyspaceEvents runs CONFIG SET, with which applications for Redis turn the notifications on.
func setKeyspaceEvents(arguments []string) ([]byte, error) {
	if len(arguments) != 2 || !strings.EqualFold(arguments[0], keyspaceEventsSetting) {
		return nil, fmt.Errorf("CONFIG SET supports only %s, with one value; other settings are flags of "+
			"quoreg gateway", keyspaceEventsSetting)
	}
	if rest := strings.TrimLeft(arguments[1], "KEAg$lshztdxe"); rest != "" {
		return nil, fmt.Errorf("%s has the unsupported flag %q: the only events are set, del and expired, "+
			"which are always on", keyspaceEventsSetting, rest[:1])
	}
	return []byte(resp.OK), nil
}

// serveSubscriptions ends each turn of a connection that has a subscriber. Only a delivery encodes messages, so that
// the dispatcher's turns stay short.
func (c *connection) serveSubscriptions() {
	session, subscriber, isDelivery := &c.session, c.session.subscriber, c.executor.isDelivery
	if !session.isSubscribed {
		return
	}
	if c.phase != phaseOpen {
		session.endSubscriptions()
		c.notifier.notify(eventProgress) // No confirmation waits any longer.
		return
	}
	// A blockingTask may be reading session.user, so only the next command replaces that.
	user := c.server.users.Load().Find(session.user.Name)
	if user == nil {
		c.closeWithWarning(errUserRemoved)
		return
	}
	subscriber.SetUser(user)
	if isDelivery && c.responder.canSendMessages() && c.responder.sendMessages() != nil {
		c.close()
		return
	}
	if isDelivery {
		c.sendReplies() // A confirmation may have waited for this delivery.
	}
	switch {
	case c.phase != phaseOpen:
	case subscriber.Err() != nil:
		c.failSubscriptions(subscriber.Err())
	case c.responder.canSendMessages():
		subscriber.Resume()
	}
}

// failSubscriptions makes err the last reply.
func (c *connection) failSubscriptions(err error) {
	if c.executor.hasBlockingTask() {
		return // Its reply comes first, and its end causes another turn.
	}
	c.session.recordSubscriptions()
	c.server.logWarning("closing connection", c.session.remoteAddress, err)
	c.executor.rejectInput(c.session.convertSubscriptionError(err), false)
	c.executor.submitCommands()
	c.notifier.notify(eventProgress)
}

// canSendMessages reports whether the output is between two replies, and the socket has taken all of it. Until then,
// newer versions replace the waiting events.
func (r *responder) canSendMessages() bool {
	return !r.hasBacklog() && r.unsentValue == nil && !r.due.isStarted && r.due.offset == 0
}

// sendMessages writes at most one chunk. After an error, the caller must close the connection.
func (r *responder) sendMessages() error {
	chunk := chunkPool.Get()
	defer chunkPool.Put(chunk)
	var output []byte
	output, r.unsentValue = r.session.subscriber.AppendMessages(chunk[:0], flushBytes-pubsub.MaxOverrunBytes)
	if len(output) == 0 {
		return nil
	}
	return r.writeOutput(output)
}

// continueMessage writes the next chunk of r.unsentValue.
func (r *responder) continueMessage() error {
	if r.hasBacklog() {
		return nil
	}
	chunk := chunkPool.Get()
	defer chunkPool.Put(chunk)
	output := append(chunk[:0], r.unsentValue[:min(len(r.unsentValue), flushBytes)]...)
	r.unsentValue = r.unsentValue[len(output):]
	if len(r.unsentValue) == 0 {
		output, r.unsentValue = append(output, '\r', '\n'), nil
	}
	r.notifier.notify(eventProgress)
	return r.writeOutput(output)
}

// confirmSubscription reports whether the reply to current, which has no access, may begin or continue.
func (r *responder) confirmSubscription(current *command) bool {
	if current.spec == nil || !current.spec.needsConfirmation || r.due.offset > 0 || hasFailed(current, nil) {
		return true
	}
	// Later commands may be keeping the receiver from the end of the input, at which the subscription would end.
	return r.session.subscriber.Confirm(r.socket.tracker.IsClosed() || r.clock.stopTime != 0)
}
