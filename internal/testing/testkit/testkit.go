// Package testkit holds the helpers that the tests of several packages share.
package testkit

import (
	"testing"
	"time"
)

const (
	// Timeout only keeps a test from hanging. It is long enough for a busy machine.
	Timeout      = time.Minute
	pollInterval = 20 * time.Millisecond
)

// RequireNoError ends the test unless err is nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil polls isSatisfied, and ends the test if that is still false after Timeout.
func WaitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	PollUntil(t, pollInterval, description, isSatisfied)
}

// PollUntil is WaitUntil with the given interval between two calls of isSatisfied.
func PollUntil(t testing.TB, interval time.Duration, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !isSatisfied(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v while waiting until %s", Timeout, description)
		}
	}
}
