package resp

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
)

const (
	// MaxInlineBytes is the maximum length of an inline command, with its line ending.
	MaxInlineBytes = 64 << 10

	tlsHandshakeRecordType = 0x16
	whitespace             = " \t\r"
)

// parseInline parses one line of words separated by whitespace, with the quoting rules of valkey-cli.
func (p *Parser) parseInline(input []byte, limits *Limits) (arguments [][]byte, consumedBytes int, err error) {
	if input[0] == tlsHandshakeRecordType {
		return nil, 0, fmt.Errorf("%w: received a TLS handshake on a port without TLS", ErrProtocol)
	}
	maxLineBytes := min(MaxInlineBytes, limits.MaxCommandBytes)
	index := bytes.IndexByte(input[p.offset:min(len(input), maxLineBytes)], '\n')
	if index < 0 {
		if len(input) >= maxLineBytes {
			return nil, 0, fmt.Errorf("%w: inline command exceeds the limit of %d bytes", ErrProtocol, maxLineBytes)
		}
		p.offset = len(input)
		return nil, 0, nil
	}
	consumedBytes = p.offset + index + 1
	line := bytes.Trim(input[:consumedBytes-1], whitespace)
	if isHTTPRequestLine(line) {
		return nil, 0, fmt.Errorf("%w: received an HTTP request on the RESP port", ErrProtocol)
	}
	p.offset, p.spans, p.unquoted = 0, p.spans[:0], p.unquoted[:0]
	for len(line) > 0 {
		start := len(p.unquoted)
		p.unquoted, line, err = appendWord(p.unquoted, line)
		if err != nil {
			return nil, 0, err
		}
		p.spans = append(p.spans, span{start, len(p.unquoted)})
		line = bytes.TrimLeft(line, whitespace)
	}
	if err := limits.validateArgumentCount(len(p.spans) - 1); err != nil {
		p.extendRefusedName(p.unquoted[:p.spans[0].end])
		return nil, consumedBytes, err
	}
	return p.resolveSpans(p.unquoted), consumedBytes, nil
}

// isHTTPRequestLine reports whether line ends with an HTTP version. A web page can make a browser send a request to a
// loopback port, and the lines of its body would otherwise run as inline commands.
func isHTTPRequestLine(line []byte) bool {
	const suffixBytes = len(" HTTP/1.1")
	return len(line) > suffixBytes && bytes.HasPrefix(line[len(line)-suffixBytes:], []byte(" HTTP/"))
}

func isWhitespace(character byte) bool { return strings.IndexByte(whitespace, character) >= 0 }

// appendWord appends the first word of line to buffer without its quotes, and returns the rest of line.
func appendWord(buffer, line []byte) (extended, rest []byte, err error) {
	for ; len(line) > 0 && !isWhitespace(line[0]); line = line[1:] {
		if line[0] == '"' || line[0] == '\'' {
			return appendQuoted(buffer, line[1:], line[0])
		}
		buffer = append(buffer, line[0])
	}
	return buffer, line, nil
}

func appendQuoted(buffer, line []byte, quote byte) (extended, rest []byte, err error) {
	for len(line) > 0 && line[0] != quote {
		character, encodedBytes := line[0], 1
		if character == '\\' && len(line) > 1 && (quote == '"' || line[1] == quote) {
			character, encodedBytes = decodeEscape(line)
		}
		buffer, line = append(buffer, character), line[encodedBytes:]
	}
	if len(line) == 0 || (len(line) > 1 && !isWhitespace(line[1])) {
		return nil, nil, fmt.Errorf("%w: unbalanced quotes in an inline command", ErrProtocol)
	}
	return buffer, line[1:], nil
}

// decodeEscape decodes the start of sequence, which is a backslash and at least one more byte.
func decodeEscape(sequence []byte) (character byte, encodedBytes int) {
	if sequence[1] == 'x' && len(sequence) >= 4 {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], sequence[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if index := strings.IndexByte("nrtba", sequence[1]); index >= 0 {
		return "\n\r\t\b\a"[index], 2
	}
	return sequence[1], 2
}
