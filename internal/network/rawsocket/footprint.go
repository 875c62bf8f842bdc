package rawsocket

import (
	"crypto/tls"
	"reflect"

	"github.com/korimo/quoreg/internal/platform/prefetch"
)

// Footprint is the memory that one direction of a TLS connection uses for a small record. Each part is reached through
// the previous one, so among thousands of connections their cache misses cost more than the encryption.
type Footprint [4]prefetch.Region

// FindFootprints must follow the handshake of conn. It reads only addresses from the private fields of crypto/tls. If
// a release of Go renames one, or a key update replaces its value, that part is merely not prefetched.
func FindFootprints(conn *tls.Conn) (input, output Footprint) {
	findRegion := func(path ...string) prefetch.Region { return prefetch.FindRegion(reflect.ValueOf(conn), path...) }
	findCipher := func(direction string) Footprint {
		return Footprint{findRegion(), findRegion(direction, "cipher"), findRegion(direction, "cipher", "aead")}
	}
	input, output = findCipher("in"), findCipher("out")
	input[len(input)-1] = findRegion("rawInput", "buf")
	return input, output
}

// Prefetch starts loading f into the CPU's cache.
func (f *Footprint) Prefetch() { prefetch.Regions(f[:]) }
