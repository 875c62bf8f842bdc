package resp

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var testLimits = Limits{MaxArgumentCount: 3, MaxArgumentBytes: 32, MaxCommandBytes: 80}

// parseStream feeds stream to a Parser in fragments, and returns its commands and errors and the most bytes buffered.
func parseStream(stream string, fragmentBytes int) (results []string, maxBufferedBytes int) {
	var parser Parser
	var buffer []byte
	for fragment := range slices.Chunk([]byte(stream), fragmentBytes) {
		buffer = append(buffer, fragment...)
		for hasProgress := true; hasProgress; {
			arguments, consumedBytes, err := parser.Parse(buffer, &testLimits)
			switch {
			case errors.Is(err, ErrProtocol):
				return append(results, err.Error()), maxBufferedBytes
			case err != nil:
				results = append(results, err.Error())
			case len(arguments) > 0:
				results = append(results, fmt.Sprintf("%q", arguments))
			}
			buffer, hasProgress = buffer[consumedBytes:], consumedBytes > 0
		}
		maxBufferedBytes = max(maxBufferedBytes, len(buffer))
	}
	return results, maxBufferedBytes
}

func encodeCommand(arguments ...string) string { return string(AppendBulkArray(nil, arguments...)) }

var parserCases = []struct {
	stream   string
	expected []string
}{
	{encodeCommand("SET", "a\r\n\x00", "") + encodeCommand("PING"), []string{`["SET" "a\r\n\x00" ""]`, `["PING"]`}},
	{"*0\r\n\r\n \n\tget  a \r\nPING\n", []string{`["get" "a"]`, `["PING"]`}},
	{`SET "a b\x41\n\"" 'it\'s\n' ""` + "\n", []string{`["SET" "a bA\n\"" "it's\\n" ""]`}},
	{"SET a \"HTTP/1.1\"\n", []string{`["SET" "a" "HTTP/1.1"]`}},
	{encodeCommand("SET", "a", strings.Repeat("DEL a\r\n", 100)) + "PING\n",
		[]string{"request too large: argument 2 has 700 bytes, the limit is 32", `["PING"]`}},
	{encodeCommand("MGET", "a", "b", "c", "") + "PING\n",
		[]string{"request too large: command has 4 arguments, the limit is 3", `["PING"]`}},
	{"MGET a b c d\nPING\n", []string{"request too large: command has 4 arguments, the limit is 3", `["PING"]`}},
	{encodeCommand("MGET", strings.Repeat("a", 32), strings.Repeat("b", 32), "c") + "PING\n",
		[]string{"request too large: command has at least 92 bytes, the limit is 80", `["PING"]`}},
	{"*1\r\n$999999999999999999\r\nPING\n",
		[]string{"request too large: argument 0 has 999999999999999999 bytes, the limit is 32"}},
	{"*9999999999999999999\r\n",
		[]string{`protocol error: invalid length "*9999999999999999999", expected 1 to 18 digits and CRLF`}},
	{"*1\r\n$-1\r\n", []string{`protocol error: invalid length "$-", expected 1 to 18 digits and CRLF`}},
	{"*1\r\n:1\r\n", []string{`protocol error: expected '$', received ":"`}},
	{"*1\r\n$2\r\nPING\r\n", []string{"protocol error: expected CRLF after the 2 bytes of argument 0"}},
	{"GET \"a\n", []string{"protocol error: unbalanced quotes in an inline command"}},
	{"GET 'a'b\n", []string{"protocol error: unbalanced quotes in an inline command"}},
	{strings.Repeat("a", 80) + "\n", []string{"protocol error: inline command exceeds the limit of 80 bytes"}},
	{"PUT /x HTTP/1.0\r\n\r\nDEL a\r\n", []string{"protocol error: received an HTTP request on the RESP port"}},
	{"\x16\x03\x01", []string{"protocol error: received a TLS handshake on a port without TLS"}},
}

func TestParse(t *testing.T) {
	for _, testCase := range parserCases {
		if actual, _ := parseStream(testCase.stream, len(testCase.stream)); !slices.Equal(actual, testCase.expected) {
			t.Errorf("Parse(%q) = %q, expected %q", testCase.stream, actual, testCase.expected)
		}
	}
}

func FuzzParseIsBoundedAndIndependentOfFragmentation(f *testing.F) {
	for _, testCase := range parserCases {
		f.Add(testCase.stream, uint8(0))
		f.Add(testCase.stream, uint8(6))
	}
	f.Fuzz(func(t *testing.T, stream string, extraBytes uint8) {
		fragmentBytes := 1 + int(extraBytes)
		expected, _ := parseStream(stream, len(stream)+1)
		actual, bufferedBytes := parseStream(stream, fragmentBytes)
		if !slices.Equal(actual, expected) {
			t.Errorf("Parse(%q) in fragments of %d bytes = %q, expected %q", stream, fragmentBytes, actual, expected)
		}
		if limit := testLimits.MaxCommandBytes + maxLengthDigits + 2; bufferedBytes > limit {
			t.Errorf("Parse(%q) left %d bytes buffered, expected at most %d", stream, bufferedBytes, limit)
		}
	})
}

func TestAppendErrorCannotEndReplyEarly(t *testing.T) {
	const message, expected = "ERR a\r\n+OK", "-ERR a  +OK\r\n"
	if actual := string(AppendError(nil, message)); actual != expected {
		t.Errorf("AppendError(%q) = %q, expected %q", message, actual, expected)
	}
}
