package replica

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

const secretBytes = 32

// Metadata is the durable identity of a data directory. It is stored as one line of JSON followed by the manifest.
type Metadata struct {
	NodeID directory.NodeID `json:"node_id"`
	Secret []byte           `json:"secret"`

	// Manifest is nil, and the remaining fields are zero, until the node joins a cluster.
	Manifest    *directory.Manifest     `json:"-"`
	Group       directory.GroupManifest `json:"group,omitzero"`
	MemberIndex int                     `json:"member_index"`
	// Incarnation is zero from an untrusted join until step 2 of R16.
	Incarnation register.Tag `json:"incarnation"`
	IsTrusted   bool         `json:"is_trusted"`
	// IsIntactCopy reports that the latest damage was a complete copy or earlier state of a trusted data directory.
	IsIntactCopy bool `json:"is_intact_copy,omitempty"`
	// IsReplacing lets the next incarnation supersede one that has another address and is at most ReplacedIncarnation.
	IsReplacing         bool         `json:"is_replacing"`
	ReplacedIncarnation register.Tag `json:"replaced_incarnation,omitzero"`
	// IsSelfAuthorized reports that no command has set IsReplacing, but a damaged disk at a new address.
	IsSelfAuthorized bool `json:"is_self_authorized,omitempty"`
	// IsSpare reports that the node has joined as a spare, and that its disk has never been trusted (R35).
	IsSpare bool `json:"is_spare,omitempty"`
	// IsCopying reports that such a node is not the member yet. It counts as uninitialized, but has a directory.
	IsCopying bool `json:"is_copying,omitempty"`
	// AddressPredecessors are the other members that the directory listed at this node's address when it took
	// Incarnation. They had left that address.
	AddressPredecessors []wire.Target `json:"address_predecessors,omitempty"`
	// ReplacedAddress is the address that the member had before this node took it over.
	ReplacedAddress string `json:"replaced_address,omitempty"`
	// ReplacedHost is the host name that belongs to ReplacedAddress.
	ReplacedHost string `json:"replaced_host,omitempty"`
	// Seal is zero unless the node has stopped taking part in its cluster (R19).
	Seal wire.Seal `json:"seal,omitzero"`
	// AdoptedRegisters holds the encoded directory of a successor from its adoption until the segments have it.
	AdoptedRegisters []byte `json:"adopted_registers,omitempty"`
}

// sealPrefix precedes the metadata of a sealed node. Release 0.4.0, which would ignore the seal, fails to parse it.
const sealPrefix = `{"node_id":"sealed by group recover"}`

// IsSealed reports whether the node takes part in no cluster, because of a rebuild (R19).
func (m *Metadata) IsSealed() bool { return m.Seal != wire.Seal{} || len(m.AdoptedRegisters) > 0 }

func newMetadata(runtime platform.Runtime) Metadata {
	metadata := Metadata{NodeID: directory.NodeID(max(runtime.Random(), 1))}
	for len(metadata.Secret) < secretBytes {
		metadata.Secret = binary.LittleEndian.AppendUint64(metadata.Secret, runtime.Random())
	}
	return metadata
}

func (m *Metadata) encode() ([]byte, error) {
	encoded, err := json.Marshal(m)
	if m.IsSealed() {
		encoded = append([]byte(sealPrefix+"\n"), encoded...)
	}
	if m.Manifest != nil {
		encoded = append(append(encoded, '\n'), m.Manifest.Encoded...)
	}
	return encoded, err
}

func parseMetadata(encoded []byte) (metadata Metadata, err error) {
	line, manifest, hasManifest := bytes.Cut(bytes.TrimPrefix(encoded, []byte(sealPrefix+"\n")), []byte{'\n'})
	if err = json.Unmarshal(line, &metadata); err == nil && hasManifest {
		metadata.Manifest, err = directory.ParseManifest(manifest)
	}
	if err != nil {
		return metadata, fmt.Errorf("parse node metadata: %w", err)
	}
	return metadata, nil
}

// getStoredHasher implements storage.Options.GetHasher. Replica.load reports metadata that does not parse.
func getStoredHasher(encoded []byte) register.Hasher {
	if metadata, err := parseMetadata(encoded); err == nil && metadata.Manifest != nil {
		return metadata.Manifest.Hasher
	}
	return register.Hasher{}
}
