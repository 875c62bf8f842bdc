// Package jsonlines converts records to and from the format of "quoreg scan --json": one JSON object per line, with
// name or name_base64, value or value_base64, and optionally a timestamp and a deadline in Unix microseconds.
package jsonlines

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json" // Unlike encoding/json, it refuses invalid UTF-8 instead of replacing it.
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	readBufferBytes = 256 << 10
	// maxLineBytes holds the largest record if each of its bytes is a \u00XX escape of 6 bytes.
	maxLineBytes = 7 * (register.MaxNameBytes + register.MaxValueBytes)
)

// AppendRecord appends the line of one record to output. It omits a timestamp or a deadline of 0.
func AppendRecord(output []byte, record bulk.Record) []byte {
	output = appendMember(append(output, `{"name`...), record.Name)
	output = appendMember(append(output, `,"value`...), record.Value)
	if record.Timestamp != 0 {
		output = strconv.AppendUint(append(output, `,"timestamp":`...), record.Timestamp, 10)
	}
	if record.Deadline != 0 {
		output = strconv.AppendUint(append(output, `,"deadline":`...), record.Deadline, 10)
	}
	return append(output, "}\n"...)
}

// appendMember completes a member whose key has been started. Content that is not UTF-8 is encoded as base64.
func appendMember(output, content []byte) []byte {
	if utf8.Valid(content) {
		output, _ = jsontext.AppendQuote(append(output, `":`...), content) // It fails only for invalid UTF-8.
		return output
	}
	return append(base64.StdEncoding.AppendEncode(append(output, `_base64":"`...), content), '"')
}

// Decode calls visit with the record of each line that is not blank. The input may begin with a byte order mark. An
// invalid line is a register.ErrInvalidArgument that names its number. Timestamps are ignored, because they do not tell
// whether a timestamped write stored the value.
func Decode(input io.Reader, visit bulk.Visitor) error {
	text := transform.NewReader(bufio.NewReaderSize(input, readBufferBytes), unicode.BOMOverride(transform.Nop))
	lines := bufio.NewScanner(text)
	lines.Buffer(make([]byte, readBufferBytes), maxLineBytes)
	lineNumber := 1
	for ; lines.Scan() && lines.Err() == nil; lineNumber++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		record, err := parseLine(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff"))) // Files may be concatenated.
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if err := visit(record); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d: %w: it has over %d bytes", lineNumber, register.ErrInvalidArgument, maxLineBytes)
	}
	return lines.Err()
}

type parsedLine struct {
	Name        *string `json:"name"`
	NameBase64  []byte  `json:"name_base64"`
	Value       *string `json:"value"`
	ValueBase64 []byte  `json:"value_base64"`
	Timestamp   uint64  `json:"timestamp"`
	Deadline    uint64  `json:"deadline"`
}

var strictOptions = json.RejectUnknownMembers(true)

func parseLine(line []byte) (bulk.Record, error) {
	var parsed parsedLine
	if err := json.Unmarshal(line, &parsed, strictOptions); err != nil {
		return bulk.Record{}, fmt.Errorf(
			`%w: expected JSON lines, one {"name":"...","value":"..."} per line, but found %s`,
			register.ErrInvalidArgument, describeInvalidLine(line, err))
	}
	name, nameErr := selectMember("name", parsed.Name, parsed.NameBase64)
	value, valueErr := selectMember("value", parsed.Value, parsed.ValueBase64)
	return bulk.Record{Name: name, Value: value, Deadline: parsed.Deadline}, cmp.Or(nameErr, valueErr,
		register.ValidateNameLength(len(name)), register.ValidateValueLength(len(value)),
		validateDeadline(parsed.Deadline))
}

// validateDeadline refuses a time in seconds or milliseconds, with which the value would expire at once.
func validateDeadline(deadline uint64) error {
	if deadline == 0 || (deadline >= abd.MinTimestamp && deadline <= register.MaxDeadline) {
		return nil
	}
	return fmt.Errorf("%w: deadline=%d, expected Unix microseconds from %d (the year 2001) to %d",
		register.ErrInvalidArgument, deadline, abd.MinTimestamp, register.MaxDeadline)
}

func selectMember(key string, text *string, decoded []byte) ([]byte, error) {
	switch {
	case (text == nil) == (decoded == nil):
		return nil, fmt.Errorf("%w: expected exactly one of %q and %q", register.ErrInvalidArgument, key, key+"_base64")
	case text != nil:
		return []byte(*text), nil
	}
	return decoded, nil
}
