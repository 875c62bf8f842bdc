package cli_test

import (
	"strings"
	"testing"
)

func TestF54EmptySecuritySettingIsUsageError(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	const tlsFlags = " tls-cert tls-key tls-ca"
	// --pprof without --http ends a server that has accepted the empty setting.
	for commandLine, flags := range map[string]string{
		"gateway --listen 127.0.0.1:0 --pprof": "password password-file users-file require-client-cert insecure" +
			tlsFlags,
		"node --listen 127.0.0.1:0 --data-dir d --pprof":  "insecure" + tlsFlags,
		"relay --listen 127.0.0.1:0 --socket r/s --pprof": "insecure" + tlsFlags,
		"nodes --count 1 --data-dir d --pprof":            "insecure" + tlsFlags,
		"get x":                                           tlsFlags,
		"status":                                          tlsFlags,
		"bench":                                           "password password-file" + tlsFlags,
		"import redis://" + reservePorts(t, 1).Address: "source-password source-ca source-cert source-key",
	} {
		for flag := range strings.FieldsSeq(flags) {
			variable := "QUOREG_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
			s.expectExit(2, "--"+flag, append(strings.Fields(commandLine), "--"+flag+"=")...)
			s.withVariable(variable+"=\r").expectExit(2, "--"+flag, strings.Fields(commandLine)...)
		}
	}
}

func TestF70FlagOverridesInvalidVariable(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	for variable, flag := range map[string]string{
		"QUOREG_TIMEOUT=":        "--timeout=10s",
		"QUOREG_SEEDS=localhost": "--seeds=" + reservePorts(t, 1).Address,
		"QUOREG_LOG_LEVEL=loud":  "--log-level=warn",
		"QUOREG_JSON=":           "--json",
	} {
		s.withVariable(variable).expectExit(3, "connection refused", "get", "x", flag)
	}
	s.withVariable("QUOREG_RELAY_PORT=tcp://127.0.0.1:7399").
		expectExit(2, "--count=0", "nodes", "--data-dir=d", "--count=0", "--relay-port=7399")
	s.withVariable("QUOREG_PASSWORD_FILE=").expectExit(2, "absent: no such file", "gateway", "--password-file=absent")
}
