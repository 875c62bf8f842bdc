package target

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

const (
	markerChannel, watchChannelPrefix = "__watch__", "__watch__:"
	maxPayloadBytes                   = len("set 18446744073709551615 ") + quoreg.MaxValueBytes
	// watchBufferBytes holds one TLS record after an incomplete message.
	watchBufferBytes = 20 << 10
	// A batch of messages ends before fewer than minParsedBytes of input, which may be an incomplete one.
	minParsedBytes       = 256
	maxBatchMessageCount = 256
)

var globEscaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// Selection is Names or, if there are none, all names that begin with Prefix.
type Selection struct {
	Prefix string
	Names  []string
}

// Watchable is a Target that has watches.
type Watchable interface {
	// Watch passes batches of events to handle until an error or the end of ctx. An event is valid only during that
	// call. One EventSnapshot and one EventSynced enclose the current values. index is that of OpenSession.
	Watch(ctx context.Context, index int, selection Selection, handle func(events []quoreg.Event)) error
}

// Watch implements Watchable.
func (c Clients) Watch(ctx context.Context, index int, selection Selection, handle func([]quoreg.Event)) error {
	selected, batch := quoreg.Prefix(selection.Prefix), make([]quoreg.Event, 1)
	if len(selection.Names) > 0 {
		selected = quoreg.Names(selection.Names...)
	}
	for event, err := range c[index%len(c)].Watch(ctx, selected) {
		if err != nil {
			return err
		}
		batch[0] = event
		handle(batch)
	}
	return nil
}

// Watch implements Watchable with one connection. Each name has its own SUBSCRIBE, as if riders arrived one by one.
func (r RESP) Watch(ctx context.Context, index int, selection Selection, handle func([]quoreg.Event)) error {
	var commands []byte
	for _, name := range selection.Names {
		commands = resp.AppendBulkArray(commands, "SUBSCRIBE", watchChannelPrefix+name)
	}
	if commands == nil {
		commands = resp.AppendBulkArray(nil, "PSUBSCRIBE", watchChannelPrefix+globEscaper.Replace(selection.Prefix)+"*")
	}
	var events []quoreg.Event
	decoder := eventDecoder{commandCount: max(1, len(selection.Names))}
	return r.Subscribe(ctx, index, commands, func(messages []Message) (err error) {
		events = events[:0]
		for _, message := range messages {
			events, err = decoder.appendEvent(events, message)
			if err != nil {
				return err
			}
		}
		handle(events)
		return nil
	})
}

// Message is a message of a subscription. The reply to a subscription is one without a Payload.
type Message struct{ Channel, Payload []byte }

// Subscribe sends commands on a new connection, and passes batches of messages to handle until an error or the end of
// ctx. A message is valid only during that call.
func (r RESP) Subscribe(ctx context.Context, index int, commands []byte, handle func([]Message) error) error {
	session, err := r.openSession(ctx, index, nil)
	if err != nil {
		return err
	}
	defer session.Close()
	socket, replies := session.connection.socket, &session.replies
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	replies.buffer, replies.offset = make([]byte, 0, watchBufferBytes), 0
	session.writeCommands(commands, openTimeout)
	err = socket.SetDeadline(time.Time{})
	for messages := []Message(nil); err == nil; {
		var message Message
		message, err = replies.readMessage()
		if err != nil {
			break
		}
		messages = append(messages, message)
		if unparsed := replies.buffer[replies.offset:]; len(unparsed) < minParsedBytes ||
			len(messages) == maxBatchMessageCount {
			err, messages = handle(messages), messages[:0]
			replies.releaseValues()
		}
	}
	return err
}

func (r *replyReader) readMessage() (message Message, err error) {
	elementCount, err := r.readNumber('*')
	if err != nil {
		return message, err
	}
	kind, _ := r.readValue() // The checks below see the error of any element, because it persists.
	if elementCount == 4 {
		_, _ = r.readBulk(maxPayloadBytes) // The pattern.
	}
	message.Channel, _ = r.readBulk(maxPayloadBytes)
	if bytes.HasSuffix(kind, []byte("subscribe")) {
		_, err = r.readNumber(':')
	} else {
		message.Payload, err = r.readBulk(maxPayloadBytes)
	}
	return message, err
}

// eventDecoder reports the snapshots of commandCount subscriptions as one.
type eventDecoder struct{ commandCount, snapshotCount, syncedCount int }

func (d *eventDecoder) appendEvent(events []quoreg.Event, message Message) ([]quoreg.Event, error) {
	if message.Payload == nil {
		return events, nil
	}
	if string(message.Channel) == markerChannel {
		return d.appendMarker(events, message.Payload)
	}
	name, hasPrefix := bytes.CutPrefix(message.Channel, []byte(watchChannelPrefix))
	verb, arguments, _ := bytes.Cut(message.Payload, []byte(" "))
	digits, value, hasValue := bytes.Cut(arguments, []byte(" "))
	timestamp, err := strconv.ParseInt(string(digits), 10, 64)
	event := quoreg.Event{Kind: quoreg.EventPut, Name: unsafe.String(unsafe.SliceData(name), len(name)), Value: value}
	expectedVerb := "set"
	if !hasValue {
		event.Kind, expectedVerb = quoreg.EventDelete, "del"
	}
	if !hasPrefix || err != nil || string(verb) != expectedVerb {
		return events, fmt.Errorf(`got the payload %.40q on channel %.80q, expected "set TIMESTAMP VALUE" or `+
			`"del TIMESTAMP" on a channel of %s`, message.Payload, message.Channel, watchChannelPrefix)
	}
	if timestamp != 0 {
		event.Timestamp = time.UnixMicro(timestamp)
	}
	return append(events, event), nil
}

func (d *eventDecoder) appendMarker(events []quoreg.Event, payload []byte) ([]quoreg.Event, error) {
	switch string(payload) {
	case "snapshot":
		if d.snapshotCount%d.commandCount == 0 {
			events = append(events, quoreg.Event{Kind: quoreg.EventSnapshot})
		}
		d.snapshotCount++
	case "synced":
		d.syncedCount++
		if d.syncedCount%d.commandCount == 0 {
			events = append(events, quoreg.Event{Kind: quoreg.EventSynced})
		}
	default:
		return events, fmt.Errorf(`got the payload %.40q on channel %s, expected "snapshot" or "synced"`, payload,
			markerChannel)
	}
	return events, nil
}
