package transport

import (
	"bytes"
	"testing"
	"time"
)

func TestLargeRequestIsWrittenAfterFlushReturnsAndBeforeLaterFrames(t *testing.T) {
	const timeout = 10 * time.Second
	dialed, handler := dialRecording(t, startEchoServer(t))
	checkEcho(t, dialed, handler, 10)
	c, flushed := dialed.(*conn), make(chan struct{})
	write := c.writeCallback
	c.writeCallback = func(descriptor uintptr) (isFinished bool) {
		select {
		case <-flushed:
		case <-time.After(timeout):
			t.Errorf("Flush has waited %v for its write", timeout)
		}
		return write(descriptor)
	}
	frames := [][]byte{bytes.Repeat([]byte{1}, minParallelWriteBytes), []byte("later")}
	for _, frame := range frames {
		c.Send(nil, frame)
		c.Flush()
	}
	close(flushed)
	for index, expected := range frames {
		select {
		case actual := <-handler.frames:
			if !bytes.Equal(actual, expected) {
				t.Errorf("frame %d has %d bytes, expected the %d that were sent", index, len(actual), len(expected))
			}
		case <-time.After(timeout):
			t.Fatalf("frame %d has not arrived after %v", index, timeout)
		}
	}
}
