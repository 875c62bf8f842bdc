// Package jsonlines converts records to and from the format of "quoreg scan --json": one JSON object per line, with
// name or name_base64, and value or value_base64.
package jsonlines

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json" // Unlike encoding/json, it refuses invalid UTF-8 instead of replacing it.
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	readBufferBytes = 256 << 10
	// maxLineBytes holds the largest record if each of its bytes is a \u00XX escape of 6 bytes.
	maxLineBytes = 7 * (register.MaxNameBytes + register.MaxValueBytes)
)

// AppendRecord appends the line of one record to output.
func AppendRecord(output, name, value []byte) []byte {
	output = appendMember(append(output, `{"name`...), name)
	output = appendMember(append(output, `,"value`...), value)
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
// invalid line is a register.ErrInvalidArgument that names its number.
func Decode(input io.Reader, visit bulk.Visitor) error {
	text := transform.NewReader(bufio.NewReaderSize(input, readBufferBytes), unicode.BOMOverride(transform.Nop))
	lines := bufio.NewScanner(text)
	lines.Buffer(make([]byte, readBufferBytes), maxLineBytes)
	lineNumber := 1
	for ; lines.Scan() && lines.Err() == nil; lineNumber++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		name, value, err := parseLine(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff"))) // Files may be concatenated.
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if err := visit(bulk.Record{Name: name, Value: value}); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d: %w: it has over %d bytes", lineNumber, register.ErrInvalidArgument, maxLineBytes)
	}
	return lines.Err()
}

type record struct {
	Name        *string `json:"name"`
	NameBase64  []byte  `json:"name_base64"`
	Value       *string `json:"value"`
	ValueBase64 []byte  `json:"value_base64"`
}

var strictOptions = json.RejectUnknownMembers(true)

func parseLine(line []byte) (name, value []byte, err error) {
	var parsed record
	if err := json.Unmarshal(line, &parsed, strictOptions); err != nil {
		return nil, nil, fmt.Errorf(`%w: expected JSON lines, one {"name":"...","value":"..."} per line, but found %s`,
			register.ErrInvalidArgument, describeInvalidLine(line, err))
	}
	name, nameErr := selectMember("name", parsed.Name, parsed.NameBase64)
	value, valueErr := selectMember("value", parsed.Value, parsed.ValueBase64)
	return name, value, cmp.Or(nameErr, valueErr,
		register.ValidateNameLength(len(name)), register.ValidateValueLength(len(value)))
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
