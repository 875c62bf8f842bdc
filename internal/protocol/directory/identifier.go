package directory

import (
	"fmt"
	"strconv"
	"strings"
)

type (
	// ClusterID is the hash of a cluster's Manifest.
	ClusterID = identifier[Manifest]
	// GroupID is the hash of the node IDs that founded a group.
	GroupID = identifier[GroupManifest]
	// NodeID is the random identifier of a data directory.
	NodeID = identifier[Founder]
)

// identifier is a 64-bit value that is written in hexadecimal. Zero means none. Subject only separates the types.
type identifier[Subject Manifest | GroupManifest | Founder] uint64

// String returns 16 hexadecimal digits.
func (id identifier[Subject]) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements encoding.TextMarshaler.
func (id identifier[Subject]) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *identifier[Subject]) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(strings.TrimSpace(string(text)), 16, 64)
	if err != nil {
		return fmt.Errorf("identifier %q is not a hexadecimal number of at most 16 digits", text)
	}
	*id = identifier[Subject](value)
	return nil
}
