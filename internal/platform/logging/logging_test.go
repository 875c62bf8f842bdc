package logging

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestFloodOfOneMessageIsLimitedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := NewLogger(&output, slog.LevelInfo, false)
		for index := range burstRecordCount + 80 {
			logger.With("index", index).Warn("frequent")
		}
		logger.Warn("rare", "name", "line\nbreak")
		time.Sleep(time.Second)
		logger.Warn("frequent")

		lines := strings.Split(strings.TrimSpace(output.String()), "\n")
		if len(lines) != burstRecordCount+2 {
			t.Fatalf("log has %d lines, expected %d:\n%s", len(lines), burstRecordCount+2, &output)
		}
		for index, expected := range []string{`msg=rare name="line\nbreak"`, "msg=frequent suppressed_count=80"} {
			if actual := lines[burstRecordCount+index]; !strings.HasSuffix(actual, expected) {
				t.Errorf("line = %q, expected the suffix %q", actual, expected)
			}
		}
	})
}
