package pubsub

import (
	"strconv"

	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

// encoder appends the messages of one delivery.
type encoder struct {
	version      resp.Version
	output       []byte
	limitBytes   int
	unsentValue  []byte // unsentValue is the end of the last message, apart from its CRLF, if that did not fit.
	messageCount uint64
}

func (e *encoder) isFull() bool { return len(e.output) >= e.limitBytes || e.unsentValue != nil }

// startMessage appends all that precedes the channel. pattern is empty for a subscription to that channel.
func (e *encoder) startMessage(pattern string) {
	e.messageCount++
	if pattern == "" {
		e.output = append(e.version.AppendPushHeader(e.output, 3), "$7\r\nmessage\r\n"...)
	} else {
		e.output = resp.AppendBulk(append(e.version.AppendPushHeader(e.output, 4), "$8\r\npmessage\r\n"...), pattern)
	}
}

func (e *encoder) appendChannel(family, suffix string) {
	output := append(resp.AppendBulkHeader(e.output, len(family)+len(":")+len(suffix)), family...)
	e.output = append(append(append(output, ':'), suffix...), '\r', '\n')
}

func (e *encoder) appendMarker(pattern, payload string) {
	e.startMessage(pattern)
	e.output = resp.AppendBulks(e.output, watchFamily, payload)
}

func (e *encoder) appendNotification(pattern, family, suffix, payload string) {
	e.startMessage(pattern)
	e.appendChannel(family, suffix)
	e.output = resp.AppendBulk(e.output, payload)
}

// appendVersion appends a message with the payload "set TIMESTAMP VALUE" or "del TIMESTAMP".
func (e *encoder) appendVersion(pattern string, event *watch.Event) {
	e.startMessage(pattern)
	e.appendChannel(watchFamily, event.Name)
	var buffer [len("set 18446744073709551615 ")]byte
	if event.Kind == watch.EventDelete {
		e.output = resp.AppendBulk(e.output, strconv.AppendUint(append(buffer[:0], "del "...), event.Timestamp(), 10))
		return
	}
	head := append(strconv.AppendUint(append(buffer[:0], "set "...), event.Timestamp(), 10), ' ')
	e.output = append(resp.AppendBulkHeader(e.output, len(head)+len(event.Value)), head...)
	if len(event.Value) > max(maxCopiedValueBytes, e.limitBytes-len(e.output)) {
		e.unsentValue = event.Value
	} else {
		e.output = append(append(e.output, event.Value...), '\r', '\n')
	}
}

// appendConfirmation appends the reply for one channel or pattern of a command.
func appendConfirmation(reply []byte, version resp.Version, command, text string, subscriptionCount int) []byte {
	return resp.AppendInteger(resp.AppendBulks(version.AppendPushHeader(reply, 3), command, text), subscriptionCount)
}
