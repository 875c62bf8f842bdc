package target

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/korimo/quoreg"
)

const (
	terminatorBytes = len("\r\n")
	minReadBytes    = 4 << 10
	maxLineBytes    = 64 << 10
)

var errorsByCode = map[string]error{"UNAVAILABLE": quoreg.ErrUnavailable, "OVERLOADED": quoreg.ErrOverloaded}

// replyReader parses RESP2 replies in its read buffer, without allocating or copying.
type replyReader struct {
	input io.Reader
	// buffer[offset:] is the unparsed input. The results of readValue point into the bytes before it.
	buffer []byte
	offset int
	// err is a connection or protocol error, which every later call returns. An error reply does not set it.
	err error
}

// releaseValues invalidates the results of readValue, so that the next replies reuse their memory.
func (r *replyReader) releaseValues() {
	r.buffer, r.offset = append(r.buffer[:0], r.buffer[r.offset:]...), 0
}

// receiveInput appends to buffer, or sets err. If the buffer moves, earlier values keep its previous memory.
func (r *replyReader) receiveInput() {
	r.buffer = slices.Grow(r.buffer, minReadBytes)
	byteCount, err := io.ReadAtLeast(r.input, r.buffer[len(r.buffer):cap(r.buffer)], 1)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	r.buffer, r.err = r.buffer[:len(r.buffer)+byteCount], err
}

// takeLine returns the next line with its terminator, or nil if err is set.
func (r *replyReader) takeLine() []byte {
	for r.err == nil {
		unparsed := r.buffer[r.offset:]
		for index, character := range unparsed { // Lines are too short for bytes.IndexByte to be faster.
			if character == '\n' {
				r.offset += index + 1
				return unparsed[:index+1]
			}
		}
		if len(unparsed) > maxLineBytes {
			r.err = fmt.Errorf("got a line of over %d bytes: %.40q", maxLineBytes, unparsed)
		} else {
			r.receiveInput()
		}
	}
	return nil
}

// readLine returns the text after the type byte.
func (r *replyReader) readLine(expectedType byte) ([]byte, error) {
	line := r.takeLine()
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

func (r *replyReader) readSetAtReply() error {
	appliedCount, err := r.readNumber(':')
	if err == nil && appliedCount == 0 {
		return quoreg.ErrSuperseded
	}
	return err
}

func (r *replyReader) readArrayHeader(expectedCount int) error {
	count, err := r.readNumber('*')
	if err == nil && count != expectedCount {
		r.err = fmt.Errorf("got an array of %d elements, expected %d", count, expectedCount)
		return r.err
	}
	return err
}

func (r *replyReader) readValue() ([]byte, error) { return r.readBulk(quoreg.MaxValueBytes) }

func (r *replyReader) readBulk(maxBytes int) ([]byte, error) {
	length, err := r.readNumber('$')
	switch {
	case err != nil:
		return nil, err
	case length < 0:
		return nil, quoreg.ErrNotFound
	case length > maxBytes:
		r.err = fmt.Errorf("got a value of %d bytes, the limit is %d", length, maxBytes)
		return nil, r.err
	}
	for len(r.buffer)-r.offset < length+terminatorBytes {
		r.receiveInput()
		if r.err != nil {
			return nil, r.err
		}
	}
	value := r.buffer[r.offset:][:length]
	r.offset += length + terminatorBytes
	return value, nil
}
