package cli_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
)

func TestPutAtKeepsTheLatestVersion(t *testing.T) {
	t.Parallel()
	s := newShell(t, localcluster.StartForTest(t, localcluster.Options{}).Seeds()...)
	for _, sameTime := range []string{
		"1767225600000002", "2026-01-01T00:00:00.000002Z", " 2026-01-01 01:00:00.000002+01:00\r\n",
		"2026-01-01t00:00:00.000002z", "1767225600000002",
	} {
		s.expectOutput("", "put", "driver/1", "north", "--at", sameTime)
	}
	s.expectExit(6, "superseded", "put", "driver/1", "south", "--at=1767225600000001")
	for _, invalid := range []string{"", "0", "now", "2026-01-01T00:00:00", "1767225600", "1767225600000000000"} {
		s.expectExit(2, "microseconds", "put", "driver/1", "south", "--at", invalid)
	}
	s.expectOutput("north", "get", "driver/1")
}

func TestDeleteAtIsOrderedByItsTimestamp(t *testing.T) {
	t.Parallel()
	s := newShell(t, localcluster.StartForTest(t, localcluster.Options{}).Seeds()...)
	s.expectOutput("", "put", "driver/1", "north", "--at=1767225600000002")
	s.expectExit(6, "superseded", "delete", "driver/1", "--at=1767225600000001")
	for _, invalid := range []string{"", "0", "now", "1767225600"} {
		s.expectExit(2, "microseconds", "delete", "driver/1", "--at", invalid)
	}
	s.expectOutput("north", "get", "driver/1")
	s.expectOutput("", "delete", "driver/1", "--at", "2026-01-01T00:00:00.000002Z")
	s.expectExit(6, "superseded", "put", "driver/1", "north", "--at=1767225600000002")
	s.expectOutput("", "put", "driver/1", "south", "--at=1767225600000003")
	s.expectOutput("south", "get", "driver/1")
}
