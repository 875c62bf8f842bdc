package relay

import (
	"encoding/binary"
	"fmt"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// envelopeKind says what follows an envelope.
type envelopeKind uint8

const (
	// kindFrame is followed by a request of the sender, or by a reply to it.
	kindFrame envelopeKind = iota + 1
	// kindClose asks the relay to close the connection of a sender whose frame was malformed.
	kindClose
	// kindIdentity is followed by the Identity of the node. It has no sender.
	kindIdentity
	// kindMirror is followed by the address of the node's mirror. Its sender is noSender.
	kindMirror
	// A relay of release 0.4.0 sends this kind for a mirror of its own layout.
	_
	// kindChannel is followed by the regionAddress of the node's rings. Its sender is noSender.
	kindChannel
	// kindLog is followed by the argument for Log.AddNode. Its sender is noSender.
	kindLog
)

// senderID identifies one connection to the relay. The relay reuses the index of a closed connection with the next
// generation, so the tables of senders stay dense and a node needs no notice of a close.
type senderID struct{ index, generation uint32 }

var (
	// mergerID is the sender of the stores that the relay has merged.
	mergerID = senderID{index: 0}
	// noSender makes a relay ignore a frame whose kind it does not know.
	noSender = senderID{index: maxSenderCount}
)

// envelope precedes every frame between the relay and a node:
//
//	kind (1) | role (1) | sender index (4) | sender generation (4)
type envelope struct {
	kind   envelopeKind
	role   platform.Role
	sender senderID
}

func (e envelope) encode() []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte{byte(e.kind), byte(e.role)}, e.sender.index)
	return binary.LittleEndian.AppendUint32(encoded, e.sender.generation)
}

func parseEnvelope(frame []byte) (parsed envelope, content []byte, err error) {
	if len(frame) < envelopeBytes {
		return parsed, nil, fmt.Errorf("%w: envelope has %d of %d bytes", wire.ErrMalformed, len(frame), envelopeBytes)
	}
	sender := senderID{index: binary.LittleEndian.Uint32(frame[2:]), generation: binary.LittleEndian.Uint32(frame[6:])}
	return envelope{envelopeKind(frame[0]), platform.Role(frame[1]), sender}, frame[envelopeBytes:], nil
}

// Identity tells the relay which frames a node receives.
type Identity struct {
	// Target is zero while the node is uninitialized.
	Target wire.Target
	// Incarnation decides between a replaced node and its replacement, if both run behind one relay.
	Incarnation register.Tag
}

// encode returns a request header for i.Target, followed by i.Incarnation. The header includes the protocol version.
func (i Identity) encode() []byte {
	return register.AppendTag(wire.RequestHeader{Target: i.Target}.Append(nil), i.Incarnation)
}

func parseIdentity(encoded []byte) (Identity, error) {
	header, tag, err := wire.ParseRequest(encoded)
	if err != nil {
		return Identity{}, err
	}
	if len(tag) != register.TagBytes {
		return Identity{}, fmt.Errorf("%w: incarnation has %d of %d bytes",
			wire.ErrMalformed, len(tag), register.TagBytes)
	}
	return Identity{Target: header.Target, Incarnation: register.DecodeTag(tag)}, nil
}

// encodeMirrorAddress returns: layout version (1) | ID (8) | region name.
func encodeMirrorAddress(address mirror.Address) []byte {
	return append(binary.LittleEndian.AppendUint64([]byte{mirror.LayoutVersion}, address.ID), address.RegionName...)
}

func parseMirrorAddress(encoded []byte) (mirror.Address, error) {
	const nameOffset = 9
	if len(encoded) < nameOffset || encoded[0] != mirror.LayoutVersion {
		return mirror.Address{}, fmt.Errorf("%w: mirror address %q does not have layout version %d",
			wire.ErrMalformed, encoded, mirror.LayoutVersion)
	}
	return mirror.Address{ID: binary.LittleEndian.Uint64(encoded[1:]), RegionName: string(encoded[nameOffset:])}, nil
}
