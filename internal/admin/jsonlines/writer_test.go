package jsonlines

import (
	"bytes"
	"testing"

	"github.com/korimo/quoreg/internal/admin/bulk"
)

// prefixChecker requires that the output is invalid after each write but the last.
type prefixChecker struct {
	t               *testing.T
	output, written []byte
}

func (c *prefixChecker) Write(content []byte) (int, error) {
	c.written = append(c.written, content...)
	isValid := Decode(bytes.NewReader(c.written), func(bulk.Record) error { return nil }) == nil
	if len(content) > atomicWriteBytes || isValid != bytes.Equal(c.written, c.output) {
		c.t.Fatalf("after a write of %d bytes, %d of %d bytes have isValid=%t",
			len(content), len(c.written), len(c.output), isValid)
	}
	return len(content), nil
}

func TestF131InterruptedWriteLeavesAnInvalidLine(t *testing.T) {
	for valueLength := range 50 {
		checker := &prefixChecker{t: t}
		for len(checker.output) < 2*atomicWriteBytes {
			record := bulk.Record{Name: []byte("a"), Value: bytes.Repeat([]byte("}"), valueLength)}
			checker.output = AppendRecord(checker.output, record)
		}
		length, err := Writer{Output: checker}.Write(checker.output)
		if err != nil || length != len(checker.output) || !bytes.Equal(checker.written, checker.output) {
			t.Fatalf("Write = %d, %v, expected all %d bytes", length, err, len(checker.output))
		}
	}
}
