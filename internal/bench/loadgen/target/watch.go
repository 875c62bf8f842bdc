package target

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"
	"unsafe"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/eventloop"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

const (
	markerChannel, watchChannelPrefix = "__watch__", "__watch__:"
	maxPayloadBytes                   = len("set 18446744073709551615 ") + quoreg.MaxValueBytes
	maxWatchDuration                  = 365 * 24 * time.Hour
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
	var loop *eventloop.Loop
	if r.WatchLoop != nil {
		loop = r.WatchLoop.loop
	}
	session, err := r.openSession(ctx, index, loop)
	if err != nil {
		return err
	}
	defer session.Close()
	socket, isInterrupted := session.connection.socket, make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		socket.Interrupt()
		close(isInterrupted)
	})
	defer func() {
		if !stop() {
			<-isInterrupted
		}
	}()
	if loop == nil {
		return session.receiveMessages(ctx, commands, handle)
	}
	return r.WatchLoop.runTask(func() error { return session.receiveMessages(ctx, commands, handle) })
}

func (s *respSession) receiveMessages(ctx context.Context, commands []byte, handle func([]Message) error) (err error) {
	replies := &s.replies
	replies.buffer, replies.offset = make([]byte, 0, watchBufferBytes), 0
	s.writeCommands(commands, maxWatchDuration)
	reader := messageReader{replyReader: replies}
	for messages := []Message(nil); err == nil; {
		var message Message
		message, err = reader.readMessage()
		if err != nil {
			break
		}
		messages = append(messages, message)
		if unparsed := replies.buffer[replies.offset:]; len(unparsed) < minParsedBytes ||
			len(messages) == maxBatchMessageCount {
			err, messages = cmp.Or(handle(messages), ctx.Err()), messages[:0]
			replies.releaseValues()
		}
	}
	return err
}

// messageReader parses the input of a connection that has subscriptions.
type messageReader struct {
	*replyReader
	// header is the part of the last message before its channel, which the next one usually repeats.
	header         []byte
	isConfirmation bool
}

func (r *messageReader) readMessage() (message Message, err error) {
	if len(r.header) > 0 && bytes.HasPrefix(r.buffer[r.offset:], r.header) {
		r.offset += len(r.header)
	} else if err := r.readHeader(); err != nil {
		return message, err
	}
	message.Channel, _ = r.readBulk(maxPayloadBytes) // The next call returns its error too.
	if r.isConfirmation {
		_, err = r.readNumber(':')
	} else {
		message.Payload, err = r.readBulk(maxPayloadBytes)
	}
	return message, err
}

// readHeader reads the kind of a message, and its pattern if it has one.
func (r *messageReader) readHeader() error {
	start := r.offset
	elementCount, err := r.readNumber('*')
	for ; elementCount > 2 && err == nil; elementCount-- {
		_, err = r.readBulk(maxPayloadBytes)
	}
	r.header = append(r.header[:0], r.buffer[start:r.offset]...)
	r.isConfirmation = bytes.HasSuffix(r.header, []byte("subscribe\r\n")) // A pattern ends with "*".
	return err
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
	event := quoreg.Event{Name: unsafe.String(unsafe.SliceData(name), len(name))}
	verb := message.Payload[:min(len("set "), len(message.Payload))]
	timestamp, rest := cutNumber(message.Payload[len(verb):])
	hasTimestamp := len(verb)+len(rest) < len(message.Payload)
	switch {
	case hasPrefix && hasTimestamp && string(verb) == "set " && len(rest) > 0 && rest[0] == ' ':
		event.Kind, event.Value = quoreg.EventPut, rest[1:]
	case hasPrefix && hasTimestamp && string(verb) == "del " && len(rest) == 0:
		event.Kind = quoreg.EventDelete
	default:
		return events, fmt.Errorf(`got the payload %.40q on channel %.80q, expected "set TIMESTAMP VALUE" or `+
			`"del TIMESTAMP" on a channel of %s`, message.Payload, message.Channel, watchChannelPrefix)
	}
	if timestamp != 0 {
		event.Timestamp = time.UnixMicro(timestamp)
	}
	return append(events, event), nil
}

// cutNumber returns the decimal number at the start of text, and the rest.
func cutNumber(text []byte) (number int64, rest []byte) {
	for index, character := range text {
		if character < '0' || character > '9' {
			return number, text[index:]
		}
		number = 10*number + int64(character-'0')
	}
	return number, nil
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
