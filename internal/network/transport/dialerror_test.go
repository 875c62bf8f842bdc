package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"strings"
	"syscall"
	"testing"
)

func TestClosedConnectionErrorNamesThePossibleTLSMismatch(t *testing.T) {
	for expected, dialer := range map[string]Dialer{
		"requires TLS":                 {},
		"has no or other TLS settings": {TLS: &tls.Config{MinVersion: tls.VersionTLS13}},
	} {
		for _, cause := range []error{io.EOF, syscall.ECONNRESET} {
			if err := dialer.explainError(cause); !strings.Contains(err.Error(), expected) || !errors.Is(err, cause) {
				t.Errorf("explainError(%v) = %q, expected it to wrap the cause and contain %q", cause, err, expected)
			}
		}
	}
}
