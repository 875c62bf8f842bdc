package target

import (
	"fmt"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

func decodeEvents(input []byte, commandCount int) (descriptions []string, err error) {
	reader := messageReader{replyReader: &replyReader{input: iotest.HalfReader(strings.NewReader(string(input)))}}
	decoder := eventDecoder{commandCount: commandCount}
	var events []quoreg.Event
	for err == nil {
		var message Message
		message, err = reader.readMessage()
		if err == nil {
			events, err = decoder.appendEvent(events, message)
		}
	}
	for _, event := range events {
		descriptions = append(descriptions,
			fmt.Sprintf("%v %s %d %q", event.Kind, event.Name, max(0, event.Timestamp.UnixMicro()), event.Value))
	}
	return descriptions, err
}

func TestMessagesBecomeEventsWithOneSnapshot(t *testing.T) {
	input := []byte("*3\r\n$9\r\nsubscribe\r\n$11\r\n__watch__:a\r\n:1\r\n")
	for _, message := range [][]string{
		{"message", "__watch__", "snapshot"}, {"message", "__watch__:a", "set 12 x y\r\n"},
		{"message", "__watch__", "synced"}, {"pmessage", "__watch__:b*", "__watch__", "snapshot"},
		{"pmessage", "__watch__:b*", "__watch__:b", "set 0 "}, {"pmessage", "__watch__:b*", "__watch__", "synced"},
		{"message", "__watch__:a", "del 13"},
	} {
		input = resp.AppendBulkArray(input, message...)
	}
	events, err := decodeEvents(append(input, "-OVERLOADED too slow\r\n"...), 2)
	const expected = `snapshot  0 "",set a 12 "x y\r\n",set b 0 "",synced  0 "",del a 13 ""`
	if actual := strings.Join(events, ","); actual != expected || !strings.Contains(err.Error(), "too slow") {
		t.Errorf("events = %s, error = %v, expected %s and the error reply", actual, err, expected)
	}
}

func TestMalformedMessagesEndTheWatch(t *testing.T) {
	for _, message := range [][2]string{
		{"__watch__:a", "set 1"}, {"__watch__:a", "set  x"}, {"__watch__:a", "set 1x y"}, {"__watch__:a", "del 1 x"},
		{"__watch__:a", "de"}, {"other", "del 1"}, {"__watch__", "ready"},
	} {
		_, err := decodeEvents(resp.AppendBulkArray(nil, "message", message[0], message[1]), 1)
		if !strings.Contains(err.Error(), "got the payload") {
			t.Errorf("message %q: error = %v, expected one about the payload", message, err)
		}
	}
}
