package wire

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

// maxMessageBytes bounds the JSON part of a control body, and with it the memory that decoding allocates.
const maxMessageBytes = 128 << 10

// Message is the JSON part of a control request or reply. Unknown fields are ignored, so releases can add fields.
type Message interface {
	Empty | NodeStatus | ExchangeReply | JoinRequest | ProbeRequest | ProbeReply |
		TransferRequest | TransferReply | MoveRequest | HotNames | Announcements | ForwardRequest | ForwardReply |
		MeasureRequest | MeasureReply | QuotaReport | RebuildRequest | SpareAnnouncement | SpareReply
}

// Method describes one control request. Its body and the body of its reply are:
//
//	message length (4) | message as JSON | binary payload
type Method[Request, Reply Message] struct {
	Kind Kind
	// Role is the lowest role that may call the method.
	Role platform.Role
}

var (
	// GetStatus describes a node in any state.
	GetStatus = Method[Empty, NodeStatus]{Kind: 3, Role: platform.RoleClient}
	// GetManifest returns the encoded cluster manifest as its payload.
	GetManifest = Method[Empty, Empty]{Kind: 4, Role: platform.RoleClient}
	// ExchangeDirectory merges the request's registers durably, and then returns those that the caller may lack. Both
	// payloads are encoded by EncodeExchange.
	ExchangeDirectory = Method[Empty, ExchangeReply]{Kind: 5, Role: platform.RoleClient}
	// Join makes a node a member (R19, R20). The request payload is encoded by EncodeDirectory. Replace and Ballot need
	// platform.RoleAdmin. The invitation and the steps of a spare have neither.
	Join = Method[JoinRequest, Empty]{Kind: 6, Role: platform.RoleNode}
	// Probe exchanges the state that R17 and R18 need.
	Probe = Method[ProbeRequest, ProbeReply]{Kind: 7, Role: platform.RoleNode}
	// Transfer returns one chunk of records as its payload. For replication, the request payload is a Listing, and the
	// reply payload is a summary or the output of AppendChunkRegisters.
	Transfer = Method[TransferRequest, TransferReply]{Kind: 8, Role: platform.RoleClient}
	// Move stores the records in its payload as one chunk of a move (R11).
	Move = Method[MoveRequest, Empty]{Kind: 9, Role: platform.RoleAdmin}
	// GetHotNames returns the most requested names of the last 10 to 20 seconds, sampled.
	GetHotNames = Method[Empty, HotNames]{Kind: 10, Role: platform.RoleClient}
	// Announce exchanges the latest known addresses of the members of one group with a node of any group.
	Announce = Method[Announcements, Announcements]{Kind: 11, Role: platform.RoleNode}
	// Forward passes a request to another member of the node's group, and returns its reply.
	// StatusOverloaded reports that the member may still run, and that the caller should ask again.
	Forward = Method[ForwardRequest, ForwardReply]{Kind: 12, Role: platform.RoleNode}
	// Rebuild performs one RebuildStep (R19). Release 0.4.0 refuses it.
	Rebuild = Method[RebuildRequest, Empty]{Kind: 32, Role: platform.RoleAdmin}
	// AnnounceSpare tells a member of a spare, and returns what that needs to decide (R35). Release 0.4.0 refuses it.
	AnnounceSpare = Method[SpareAnnouncement, SpareReply]{Kind: 48, Role: platform.RoleNode}
	// DiscardCopy makes a spare that copies empty again. It has no effect on any other node.
	DiscardCopy = Method[Empty, Empty]{Kind: 49, Role: platform.RoleNode}
)

// EncodeControl returns the body of a control request or reply.
func EncodeControl[M Message](message M, payload []byte) []byte {
	return AppendControl(nil, message, payload)
}

// AppendControl appends the result of EncodeControl to body.
func AppendControl[M Message](body []byte, message M, payload []byte) []byte {
	encoded, err := json.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err)) // No Message has a field that can fail to encode.
	}
	return appendSections(body, encoded, payload)
}

// ParseControl decodes the output of EncodeControl. The payload aliases body.
func ParseControl[M Message](body []byte) (message M, payload []byte, err error) {
	encoded, payload, err := cutSections(body, maxMessageBytes)
	if err != nil {
		return message, nil, err
	}
	if err := json.Unmarshal(encoded, &message); err != nil {
		return message, nil, fmt.Errorf("%w: %T: %w", ErrMalformed, message, err)
	}
	return message, payload, nil
}

// EncodeExchange returns the digests of local, and the registers that a member of group with the digests remote needs.
func EncodeExchange(local *directory.Directory, remote directory.Digests, group directory.GroupID) []byte {
	return directory.AppendRegisters(encodeDirectoryDigests(local.Digests()), local.GetDifference(remote, group))
}

// ParseExchange decodes the output of EncodeExchange.
func ParseExchange(payload []byte) (digests directory.Digests, registers []directory.Register, err error) {
	digests, payload, err = cutDirectoryDigests(payload)
	if err == nil {
		registers, err = directory.ParseRegisters(payload)
	}
	return digests, registers, err
}

func encodeDirectoryDigests(digests directory.Digests) []byte {
	payload := make([]byte, 0, 16*directory.BucketCount)
	for _, digest := range digests {
		payload = binary.LittleEndian.AppendUint64(payload, digest)
	}
	return payload
}

func cutDirectoryDigests(payload []byte) (digests directory.Digests, remaining []byte, err error) {
	size, err := binary.Decode(payload, binary.LittleEndian, digests[:])
	if err != nil {
		return digests, nil, fmt.Errorf("%w: directory digests: %w", ErrMalformed, err)
	}
	return digests, payload[size:], nil
}

// EncodeDirectory returns the manifest and all registers of source.
func EncodeDirectory(source *directory.Directory) []byte {
	return appendSections(nil, source.Manifest.Encoded, directory.AppendRegisters(nil, source.Registers()))
}

// ParseDirectory decodes the output of EncodeDirectory.
func ParseDirectory(payload []byte) (*directory.Directory, error) {
	encoded, records, err := cutSections(payload, MaxFrameBytes)
	if err != nil {
		return nil, err
	}
	manifest, err := directory.ParseManifest(encoded)
	if err != nil {
		return nil, err
	}
	registers, err := directory.ParseRegisters(records)
	if err != nil {
		return nil, err
	}
	return directory.New(manifest).Merge(registers), nil
}

func appendSections(body, first, second []byte) []byte {
	body = binary.LittleEndian.AppendUint32(slices.Grow(body, 4+len(first)+len(second)), uint32(len(first)))
	return append(append(body, first...), second...)
}

func cutSections(body []byte, maxFirstBytes int) (first, second []byte, err error) {
	if len(body) < 4 || int(binary.LittleEndian.Uint32(body)) > min(len(body)-4, maxFirstBytes) {
		return nil, nil, fmt.Errorf("%w: body of %d bytes has an invalid section length", ErrMalformed, len(body))
	}
	end := 4 + int(binary.LittleEndian.Uint32(body))
	return body[4:end], body[end:], nil
}
