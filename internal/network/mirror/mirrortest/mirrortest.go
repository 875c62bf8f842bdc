// Package mirrortest reads mirrors as a relay does.
package mirrortest

import (
	"bytes"
	"testing"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// Relay answers single requests from one mirror.
type Relay struct {
	Pool   *mirror.Pool
	Reader *mirror.Reader
}

// Open maps the mirror at address until t ends.
func Open(t testing.TB, address mirror.Address) Relay {
	t.Helper()
	pool := mirror.NewPool(platform.System{}, platform.NewSharedMemory())
	reader, err := pool.OpenReader(address)
	testkit.RequireNoError(t, err)
	t.Cleanup(reader.Close)
	return Relay{pool, reader}
}

// Answer returns the body of the reply to section, unless only the node can give it.
func (r Relay) Answer(section wire.Section) (body []byte, isAnswered bool) {
	session := r.Pool.AcquireSession(0)
	defer session.Release()
	session.Add(r.Reader, 0, &section, 0)
	body, answered := session.Answer()
	return bytes.Clone(body), answered != 0
}
