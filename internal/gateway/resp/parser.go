// Package resp parses the requests and encodes the replies of the Redis serialization protocol, versions 2 and 3.
package resp

import (
	"errors"
	"fmt"
	"unsafe"
)

const (
	// maxLengthDigits keeps a parsed length below the maximum of int64.
	maxLengthDigits = 18
	// maxRefusedNameBytes is the length to which TakeRefusedName truncates a name.
	maxRefusedNameBytes = 16
)

var (
	// ErrProtocol reports input whose next command boundary is unknown. The caller must close the connection.
	ErrProtocol = errors.New("protocol error")
	// ErrTooLarge reports a command above the Limits. The Parser skips the rest of it without buffering.
	ErrTooLarge = errors.New("request too large")
)

// Limits bound the input that a caller of Parser.Parse has to buffer.
type Limits struct {
	// MaxArgumentCount excludes the command name.
	MaxArgumentCount int
	MaxArgumentBytes int
	// MaxCommandBytes is the encoded size of one command.
	MaxCommandBytes int
}

// Parser splits a byte stream into commands. It keeps its position inside an incomplete command, so the cost is
// linear however the stream is fragmented. The zero value is ready for use.
type Parser struct {
	remainingArgumentCount int // remainingArgumentCount is the number of unparsed arguments of the current command.
	// offset is the number of bytes of the current command that are parsed but not consumed.
	offset             int
	spans              []span // spans locates the parsed arguments, relative to the start of the command.
	isSkipping         bool   // isSkipping is true if the current command was refused with ErrTooLarge.
	remainingSkipBytes int
	arguments          [][]byte
	unquoted           []byte // unquoted is the backing array of the arguments of an inline command.
	arrayHeaderBytes   int    // arrayHeaderBytes is the size of the current command's argument count.
	refusedName        []byte
	isSkippingName     bool // isSkippingName is true while refusedName is incomplete.
}

type span struct{ start, end int }

// IsIdle reports whether the parser is between two commands.
func (p *Parser) IsIdle() bool { return p.offset == 0 && !p.isSkipping }

// ReleaseArguments invalidates the last result of Parse, so that p does not keep that input in memory.
func (p *Parser) ReleaseArguments() {
	clear(p.arguments)
	p.arguments = p.arguments[:0]
}

// CountBufferBytes returns the size of the buffers that p has allocated.
func (p *Parser) CountBufferBytes() int {
	return cap(p.spans)*int(unsafe.Sizeof(span{})) + cap(p.arguments)*int(unsafe.Sizeof(p.unquoted)) + cap(p.unquoted)
}

// Parse returns the first command of input and the number of bytes to remove from input before the next call. The
// arguments include the command name, and are valid until the next call or a change to input. They are empty if the
// consumed bytes held no command. If consumedBytes is 0 and err is nil, Parse needs more input.
func (p *Parser) Parse(input []byte, limits *Limits) (arguments [][]byte, consumedBytes int, err error) {
	switch {
	case len(input) == 0:
		return nil, 0, nil
	case p.isSkipping:
		consumedBytes, err = p.skipArgument(input)
		return nil, consumedBytes, err
	case input[0] != '*':
		return p.parseInline(input, limits)
	}
	if p.offset == 0 {
		count, headerBytes, err := parseLength(input, '*')
		if count == 0 {
			return nil, headerBytes, err
		}
		p.remainingArgumentCount, p.offset, p.spans = count, headerBytes, p.spans[:0]
		p.arrayHeaderBytes = headerBytes
		if err := limits.validateArgumentCount(count - 1); err != nil {
			return nil, p.startSkipping(), err
		}
	}
	return p.parseArguments(input, limits)
}

func (l *Limits) validateArgumentCount(count int) error {
	if count > l.MaxArgumentCount {
		return fmt.Errorf("%w: command has %d arguments, the limit is %d", ErrTooLarge, count, l.MaxArgumentCount)
	}
	return nil
}

func (p *Parser) parseArguments(input []byte, limits *Limits) (arguments [][]byte, consumedBytes int, err error) {
	for ; p.remainingArgumentCount > 0; p.remainingArgumentCount-- {
		length, headerBytes, err := parseLength(input[p.offset:], '$')
		if headerBytes == 0 {
			return nil, 0, err
		}
		start := p.offset + headerBytes
		end := start + length
		switch {
		case length > limits.MaxArgumentBytes:
			return nil, p.startSkipping(), fmt.Errorf("%w: argument %d has %d bytes, the limit is %d",
				ErrTooLarge, len(p.spans), length, limits.MaxArgumentBytes)
		case end+2 > limits.MaxCommandBytes:
			return nil, p.startSkipping(), fmt.Errorf("%w: command has at least %d bytes, the limit is %d",
				ErrTooLarge, end+2, limits.MaxCommandBytes)
		case end+2 > len(input):
			return nil, 0, nil
		case input[end] != '\r' || input[end+1] != '\n':
			return nil, 0, fmt.Errorf("%w: expected CRLF after the %d bytes of argument %d",
				ErrProtocol, length, len(p.spans))
		}
		p.spans = append(p.spans, span{start, end})
		p.offset = end + 2
	}
	consumedBytes, p.offset = p.offset, 0
	return p.resolveSpans(input), consumedBytes, nil
}

func (p *Parser) resolveSpans(buffer []byte) [][]byte {
	p.ReleaseArguments()
	for _, argument := range p.spans {
		p.arguments = append(p.arguments, buffer[argument.start:argument.end])
	}
	return p.arguments
}

// SkipCommand discards the incomplete command without buffering its remainder. consumedBytes is as for Parse. An inline
// command cannot be skipped: canContinue is then false, and the caller must close the connection.
func (p *Parser) SkipCommand() (consumedBytes int, canContinue bool) {
	if p.remainingArgumentCount == 0 {
		return 0, false
	}
	return p.startSkipping(), true
}

// startSkipping skips all arguments of the current command, including those that are already parsed.
func (p *Parser) startSkipping() (consumedBytes int) {
	p.remainingArgumentCount += len(p.spans)
	p.offset, p.isSkipping, p.isSkippingName = 0, true, true
	return p.arrayHeaderBytes
}

// TakeRefusedName returns the name of a command that was skipped or too large, once Parse has passed that name. This
// may be later than the error. Otherwise the result is empty. It is valid until the next call of Parse.
func (p *Parser) TakeRefusedName() []byte {
	if p.isSkippingName {
		return nil
	}
	name := p.refusedName
	p.refusedName = name[:0]
	return name
}

func (p *Parser) extendRefusedName(part []byte) {
	p.refusedName = append(p.refusedName, part[:min(len(part), maxRefusedNameBytes-len(p.refusedName))]...)
}

func (p *Parser) skipArgument(input []byte) (consumedBytes int, err error) {
	if p.remainingSkipBytes == 0 {
		length, headerBytes, err := parseLength(input, '$')
		if headerBytes > 0 {
			p.remainingSkipBytes = length + 2
			p.remainingArgumentCount--
		}
		return headerBytes, err
	}
	consumedBytes = min(len(input), p.remainingSkipBytes)
	if p.isSkippingName {
		p.extendRefusedName(input[:min(consumedBytes, max(p.remainingSkipBytes-len("\r\n"), 0))])
		p.isSkippingName = consumedBytes < p.remainingSkipBytes
	}
	p.remainingSkipBytes -= consumedBytes
	p.isSkipping = p.remainingSkipBytes > 0 || p.remainingArgumentCount > 0
	return consumedBytes, nil
}

// parseLength parses marker, a decimal length and CRLF. headerBytes is 0 if input is incomplete or invalid.
func parseLength(input []byte, marker byte) (length, headerBytes int, err error) {
	if len(input) == 0 {
		return 0, 0, nil
	}
	if input[0] != marker {
		return 0, 0, fmt.Errorf("%w: expected %q, received %q", ErrProtocol, marker, input[:1])
	}
	index := 1
	for ; index < len(input) && index <= maxLengthDigits && input[index]-'0' <= 9; index++ {
		length = length*10 + int(input[index]-'0')
	}
	if index == len(input) || (input[index] == '\r' && index+1 == len(input)) {
		return 0, 0, nil
	}
	if index == 1 || input[index] != '\r' || input[index+1] != '\n' {
		return 0, 0, fmt.Errorf("%w: invalid length %q, expected 1 to %d digits and CRLF",
			ErrProtocol, input[:index+1], maxLengthDigits)
	}
	return length, index + 2, nil
}
