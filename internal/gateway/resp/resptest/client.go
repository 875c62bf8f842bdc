// Package resptest provides a client for tests that check the exact bytes of RESP replies.
package resptest

import (
	"bufio"
	"io"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
)

// connectionTimeout turns a hang into a test failure.
const connectionTimeout = 2 * time.Minute

// Client is one connection. Its methods fail the test on an I/O error, unless they return the error.
type Client struct {
	net.Conn
	t      testing.TB
	reader *bufio.Reader
}

// Dial connects to address until the test ends.
func Dial(t testing.TB, address string) *Client {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatalf("dial %s: %v", address, err)
	}
	return NewClient(t, conn)
}

// NewClient wraps conn, and closes it when the test ends.
func NewClient(t testing.TB, conn net.Conn) *Client {
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(connectionTimeout)) // On failure, the first read or write fails too.
	return &Client{Conn: conn, t: t, reader: bufio.NewReader(conn)}
}

// EncodeCommand returns arguments as an array of bulk strings.
func EncodeCommand(arguments ...string) string {
	return string(resp.AppendBulkArray(nil, arguments...))
}

// EncodeBulk returns the reply that carries value.
func EncodeBulk(value string) string { return string(resp.AppendBulk(nil, value)) }

// SendBytes writes data unchanged.
func (c *Client) SendBytes(data string) {
	c.t.Helper()
	if _, err := io.WriteString(c.Conn, data); err != nil {
		c.t.Fatalf("write %.100q: %v", data, err)
	}
}

// RunCommand sends one command and returns its encoded reply.
func (c *Client) RunCommand(arguments ...string) string {
	c.t.Helper()
	c.SendBytes(EncodeCommand(arguments...))
	return c.ReadReply()
}

// ReadReply returns the next encoded reply.
func (c *Client) ReadReply() string {
	reply, err := c.TryReadReply()
	if err != nil {
		c.t.Helper()
		c.t.Fatalf("read reply after %.100q: %v", reply, err)
	}
	return reply
}

// TryReadReply returns the next encoded reply or an error.
func (c *Client) TryReadReply() (string, error) {
	var reply strings.Builder
	for remainingCount := 1; remainingCount > 0; remainingCount-- {
		line, err := c.reader.ReadString('\n')
		reply.WriteString(line)
		if err != nil {
			return reply.String(), err
		}
		length, parseErr := strconv.Atoi(strings.TrimSpace(line[1:]))
		switch {
		case parseErr != nil || length < 0: // A simple string, an error or a null.
		case line[0] == '*' || line[0] == '>':
			remainingCount += length
		case line[0] == '%':
			remainingCount += 2 * length
		case line[0] == '$' || line[0] == '=':
			if _, err := io.CopyN(&reply, c.reader, int64(length)+2); err != nil {
				return reply.String(), err
			}
		}
	}
	return reply.String(), nil
}

// ExpectReplies reads one reply for each of prefixes, and checks that it starts with that prefix.
func (c *Client) ExpectReplies(prefixes ...string) {
	c.t.Helper()
	for index, prefix := range prefixes {
		if actual := c.ReadReply(); !strings.HasPrefix(actual, prefix) {
			c.t.Fatalf("reply %d = %.300q, expected prefix %.300q", index, actual, prefix)
		}
	}
}

// ExpectEOF checks that the server closes the connection without another reply.
func (c *Client) ExpectEOF() {
	c.t.Helper()
	if remaining, err := io.ReadAll(c.reader); len(remaining) > 0 || err != nil {
		c.t.Fatalf("read until EOF = %.100q, %v, expected no data and no error", remaining, err)
	}
}
