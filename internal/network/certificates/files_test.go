package certificates

import (
	"crypto/tls"
	"os"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestRenewalKeepsHostsAndRestrictsTheKey(t *testing.T) {
	directory, expiry := t.TempDir(), time.Now().Add(time.Hour)
	files := GetFiles(directory, "gateway")
	if err := Generate(directory, NewStandardRequests([]string{"gateway.example"}, expiry)...); err != nil {
		t.Fatal(err)
	}
	if err := os.Chmod(files.Key, 0o644); err != nil {
		t.Fatal(err)
	}
	if err := Generate(directory, NewStandardRequests(nil, expiry)...); err != nil {
		t.Fatal(err)
	}
	renewed, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	if err != nil {
		t.Fatal(err)
	}
	if err := renewed.Leaf.VerifyHostname("gateway.example"); err != nil {
		t.Error(err)
	}
	if info, err := os.Stat(files.Key); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat of the renewed key = %v, %v, expected mode 0600", info, err)
	}
}

func TestF118RenewalKeepsHostsWithoutTheKey(t *testing.T) {
	directory, expiry := t.TempDir(), time.Now().Add(time.Hour)
	files := GetFiles(directory, "gateway")
	testkit.RequireNoError(t, Generate(directory, NewStandardRequests([]string{"gateway.example"}, expiry)...))
	testkit.RequireNoError(t, os.Remove(files.Key))
	testkit.RequireNoError(t, Generate(directory, NewStandardRequests(nil, expiry)...))
	renewed, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, renewed.Leaf.VerifyHostname("gateway.example"))

	testkit.RequireNoError(t, os.Truncate(files.Certificate, 100))
	if Generate(directory, NewStandardRequests(nil, expiry)...) == nil {
		t.Error("Generate succeeded, although the hosts of the previous certificate are unknown")
	}
}
