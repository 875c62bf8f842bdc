package logging

import (
	"bytes"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestBlockedOutputDropsAndCountsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, output := io.Pipe()
		writer := NewQueuedWriter(output)
		logger := NewLogger(writer, slog.LevelInfo, false)
		for range 10 {
			logger.Warn("event", "padding", strings.Repeat("x", maxQueuedBytes/4))
		}
		go func() {
			writer.Flush()
			logger.Warn("event")
			output.Close()
		}()
		actual, err := io.ReadAll(reader)
		lineCount := bytes.Count(actual, []byte("\n"))
		if lineCount != 4 || !bytes.HasSuffix(actual, []byte("msg=event suppressed_count=7\n")) {
			t.Errorf("log has %d lines and ends with %q, %v; expected 4 lines and suppressed_count=7",
				lineCount, actual[max(0, len(actual)-50):], err)
		}
	})
}
