package cli_test

import "testing"

func TestF74CertsNamesWhatItDoesNotRenew(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.expectExit(0, "", "certs", "user-ingest", "node-7")
	s.expectExit(0, "Not renewed: node-7 user-ingest\n", "certs")
}
