package wire

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/selector"
)

func encodeWatchCommand(action WatchAction, name string, isPrefix bool) []byte {
	command := WatchCommand{Action: action, Selector: selector.Selector{Name: name, IsPrefix: isPrefix}}
	return command.Append(WatchRequest{Barrier: 1}.AppendHeader(nil))
}

func encodeWatchHint(name string) []byte {
	record := register.AppendRecord(nil, name, register.Tag{Counter: 7}, 0, []byte("value"))
	return AppendHint(WatchReply{RequestID: 1}.AppendHeader(nil), record)
}

func TestInvalidWatchFramesAreMalformed(t *testing.T) {
	longName, valid := strings.Repeat("x", register.MaxNameBytes+1), encodeWatchCommand(WatchSubscribe, "a", false)
	for index, body := range [][]byte{
		nil, valid[:len(valid)-1], valid[:len(valid)-2], encodeWatchCommand(WatchSubscribe, "", false),
		encodeWatchCommand(WatchSubscribe, longName, true), encodeWatchCommand(WatchList, "a", true),
		encodeWatchCommand(WatchList+1, "a", false),
	} {
		if _, err := ParseWatchRequest(body); !errors.Is(err, ErrMalformed) {
			t.Errorf("request %d has the error %v, expected ErrMalformed", index, err)
		}
	}
	valid = encodeWatchHint("ab")
	for index, body := range [][]byte{
		nil, valid[:len(valid)-1], valid[:len(valid)-3], append(encodeWatchHint(""), 0), encodeWatchHint(longName),
	} {
		if _, err := ParseWatchReply(body); !errors.Is(err, ErrMalformed) {
			t.Errorf("reply %d has the error %v, expected ErrMalformed", index, err)
		}
	}
}

func TestWatchCommandsAreCutBetweenCommands(t *testing.T) {
	command := WatchCommand{Selector: selector.Selector{Name: strings.Repeat("x", 997)}}.Append(nil)
	first, remaining := CutWatchCommands(bytes.Repeat(command, 100))
	if _, err := ParseWatchRequest(append(WatchRequest{}.AppendHeader(nil), first...)); err != nil ||
		len(first) != 65_000 || len(remaining) != 35_000 {
		t.Errorf("the parts have %d and %d bytes and the error %v, expected 65000, 35000 and none",
			len(first), len(remaining), err)
	}
}

func FuzzWatchFrames(f *testing.F) {
	f.Add(encodeWatchCommand(WatchUnsubscribe, "driver/", true))
	f.Add(encodeWatchHint("driver/1"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if request, err := ParseWatchRequest(body); err == nil {
			encoded := request.AppendHeader(nil)
			for commands := request.Commands; len(commands) > 0; {
				var command WatchCommand
				command, commands = CutWatchCommand(commands)
				encoded = command.Append(encoded)
			}
			if !bytes.Equal(encoded, body) {
				t.Errorf("request %x encodes as %x", body, encoded)
			}
		}
		if reply, err := ParseWatchReply(body); err == nil {
			encoded := reply.AppendHeader(nil)
			for hints := reply.Hints; len(hints) > 0; {
				var hint Hint
				hint, hints = CutHint(hints)
				encoded = AppendHint(encoded, register.AppendRecord(nil, hint.Name(), hint.Tag(), 0, nil))
			}
			if !bytes.Equal(encoded, body) {
				t.Errorf("reply %x encodes as %x", body, encoded)
			}
		}
	})
}
