package jsonlines

import (
	"strconv"

	"github.com/korimo/quoreg/internal/client/watch"
)

// AppendEvent appends the line of "quoreg watch --json" for event. It omits a timestamp of 0.
func AppendEvent(output []byte, event *watch.Event) []byte {
	output = append(append(append(output, `{"event":"`...), event.Kind.String()...), '"')
	if event.Name != "" {
		output = appendMember(append(output, `,"name`...), []byte(event.Name))
	}
	if event.Kind == watch.EventPut {
		output = appendMember(append(output, `,"value`...), event.Value)
	}
	if timestamp := event.Timestamp(); timestamp != 0 {
		output = strconv.AppendUint(append(output, `,"timestamp":`...), timestamp, 10)
	}
	return append(output, "}\n"...)
}
