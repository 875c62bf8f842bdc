package transport

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestClosedConnectionErrorNamesBothProtocolVersions(t *testing.T) {
	expected := fmt.Sprintf("wire protocol version 1, expected %d", wire.Version)
	for _, cause := range []error{io.EOF, syscall.ECONNRESET} {
		if actual := explainError(cause).Error(); !strings.Contains(actual, expected) {
			t.Errorf("explainError(%v) = %q, expected it to contain %q", cause, actual, expected)
		}
	}
}
