package target

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/korimo/quoreg"
)

const terminatorBytes = len("\r\n")

var errorsByCode = map[string]error{"UNAVAILABLE": quoreg.ErrUnavailable, "OVERLOADED": quoreg.ErrOverloaded}

// replyReader parses RESP2 replies without allocating.
type replyReader struct {
	input  *bufio.Reader
	values []byte // backs the results of readValue
	// err is a connection or protocol error, which every later call returns. An error reply does not set it.
	err error
}

// readLine returns the text after the type byte.
func (r *replyReader) readLine(expectedType byte) ([]byte, error) {
	var line []byte
	if r.err == nil {
		line, r.err = r.input.ReadSlice('\n')
	}
	switch {
	case r.err != nil:
	case line[0] == expectedType && len(line) > terminatorBytes:
		return line[1 : len(line)-terminatorBytes], nil
	case line[0] == '-':
		message := bytes.TrimSpace(line[1:])
		if code, _, _ := bytes.Cut(message, []byte(" ")); errorsByCode[string(code)] != nil {
			return nil, fmt.Errorf("%w: error reply %q", errorsByCode[string(code)], message)
		}
		return nil, fmt.Errorf("error reply %q", message)
	default:
		r.err = fmt.Errorf("got reply %.40q, expected type %q", line, expectedType)
	}
	return nil, r.err
}

func (r *replyReader) readStatus() error {
	_, err := r.readLine('+')
	return err
}

func (r *replyReader) readNumber(expectedType byte) (number int, err error) {
	line, err := r.readLine(expectedType)
	if err != nil {
		return 0, err
	}
	number, r.err = strconv.Atoi(string(line))
	return number, r.err
}

func (r *replyReader) readArrayHeader(expectedCount int) error {
	count, err := r.readNumber('*')
	if err == nil && count != expectedCount {
		r.err = fmt.Errorf("got an array of %d elements, expected %d", count, expectedCount)
		return r.err
	}
	return err
}

func (r *replyReader) readValue() ([]byte, error) {
	length, err := r.readNumber('$')
	switch {
	case err != nil:
		return nil, err
	case length < 0:
		return nil, quoreg.ErrNotFound
	case length > quoreg.MaxValueBytes:
		r.err = fmt.Errorf("got a value of %d bytes, the limit is %d", length, quoreg.MaxValueBytes)
		return nil, r.err
	}
	start := len(r.values)
	r.values = slices.Grow(r.values, length+terminatorBytes)[:start+length]
	_, r.err = io.ReadFull(r.input, r.values[start:start+length+terminatorBytes])
	return r.values[start:], r.err
}
