package wire

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"time"
	"unsafe"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/selector"
)

// KindWatch is the kind of the frames of a stream (R34), which has a connection of its own. The requests of a stream
// have consecutive IDs from 1, and so have its replies. A client sends the next request only after a reply has
// confirmed the previous one. A refusal ends the stream. Release 0.4.0 answers with StatusRefused.
const KindWatch Kind = 40

const (
	// MaxWatchCommandBytes bounds the commands of one request.
	MaxWatchCommandBytes = 64 << 10
	// WatchHeartbeatInterval is the longest time between the confirmation of a request and the next one.
	WatchHeartbeatInterval = time.Second
	// WatchCreditBytes is the size of the processed hints that a client reports without waiting for its heartbeat.
	WatchCreditBytes = 128 << 10

	watchRequestBytes  = 20
	watchReplyBytes    = 24
	commandHeaderBytes = 3
	hintHeaderBytes    = register.TagBytes + 2
	commandPrefixBit   = 1 << 7
)

// WatchRequest is the body of a request of KindWatch:
//
//	barrier (8) | processed bytes (8) | listing bytes (4) | commands
type WatchRequest struct {
	// Barrier never falls. The node returns it as WatchReply.Barrier.
	Barrier uint64
	// ProcessedBytes is the size of all the hints of the stream that the client has processed.
	ProcessedBytes uint64
	// ListingBytes is about the size of the hints that the listings of prefixes may add until the next request.
	ListingBytes uint32
	Commands     []byte
}

// AppendHeader appends the part of r that precedes its commands.
func (r WatchRequest) AppendHeader(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, r.Barrier), r.ProcessedBytes)
	return binary.LittleEndian.AppendUint32(buffer, r.ListingBytes)
}

// ParseWatchRequest validates body, which the result aliases.
func ParseWatchRequest(body []byte) (WatchRequest, error) {
	if len(body) < watchRequestBytes || len(body) > watchRequestBytes+MaxWatchCommandBytes {
		return WatchRequest{}, fmt.Errorf("%w: watch request has %d bytes, expected %d to %d",
			ErrMalformed, len(body), watchRequestBytes, watchRequestBytes+MaxWatchCommandBytes)
	}
	for commands := body[watchRequestBytes:]; len(commands) > 0; {
		if len(commands) < commandHeaderBytes || len(commands) < getCommandSize(commands) {
			return WatchRequest{}, fmt.Errorf("%w: watch command of %d bytes is truncated", ErrMalformed, len(commands))
		}
		var command WatchCommand
		command, commands = CutWatchCommand(commands)
		isKnown := command.Action < WatchList || (command.Action == WatchList && !command.IsPrefix)
		if !isKnown || command.Validate() != nil {
			return WatchRequest{}, fmt.Errorf("%w: watch command has action %d and a name of %d bytes",
				ErrMalformed, command.Action, len(command.Name))
		}
	}
	return WatchRequest{
		Barrier: binary.LittleEndian.Uint64(body), ProcessedBytes: binary.LittleEndian.Uint64(body[8:]),
		ListingBytes: binary.LittleEndian.Uint32(body[16:]), Commands: body[watchRequestBytes:],
	}, nil
}

// WatchAction is what a WatchCommand does with its selector.
type WatchAction uint8

const (
	// WatchSubscribe requests a hint for each matching record, and for each of their later changes.
	WatchSubscribe WatchAction = iota
	// WatchUnsubscribe ends a subscription.
	WatchUnsubscribe
	// WatchList requests one hint for the record of a name, if it has one.
	WatchList
)

// WatchCommand is one element of WatchRequest.Commands:
//
//	action, with IsPrefix in the top bit (1) | name length (2) | name
type WatchCommand struct {
	selector.Selector
	Action WatchAction
}

// Append appends the encoding of c to commands.
func (c WatchCommand) Append(commands []byte) []byte {
	first := byte(c.Action)
	if c.IsPrefix {
		first |= commandPrefixBit
	}
	return append(binary.LittleEndian.AppendUint16(append(commands, first), uint16(len(c.Name))), c.Name...)
}

func getCommandSize(commands []byte) int {
	return commandHeaderBytes + int(binary.LittleEndian.Uint16(commands[1:]))
}

// CutWatchCommand splits valid commands after the first one, which it copies.
func CutWatchCommand(commands []byte) (command WatchCommand, remaining []byte) {
	size := getCommandSize(commands)
	command.Action, command.IsPrefix = WatchAction(commands[0]&^commandPrefixBit), commands[0]&commandPrefixBit != 0
	command.Name = string(commands[commandHeaderBytes:size])
	return command, commands[size:]
}

// CutWatchCommands splits valid commands after those that fit one request.
func CutWatchCommands(commands []byte) (first, remaining []byte) {
	size := 0
	for size < len(commands) && size+getCommandSize(commands[size:]) <= MaxWatchCommandBytes {
		size += getCommandSize(commands[size:])
	}
	return commands[:size], commands[size:]
}

// WatchReply is the body of a reply of KindWatch:
//
//	request ID (8) | barrier (8) | placement digest (8) | hints
type WatchReply struct {
	// RequestID is the ID of the last request that the node has applied.
	RequestID uint64
	// Barrier is that of the last request whose subscriptions, and all earlier ones, have been listed.
	Barrier uint64
	// PlacementDigest is from ComputePlacementDigests. At an instant after that request at which the node had those
	// placements, it held no record of those subscriptions that the stream has not hinted (R9).
	PlacementDigest uint64
	Hints           []byte
}

// AppendHeader appends the part of r that precedes its hints.
func (r WatchReply) AppendHeader(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, r.RequestID), r.Barrier)
	return binary.LittleEndian.AppendUint64(buffer, r.PlacementDigest)
}

// ParseWatchReply validates body, which the result aliases.
func ParseWatchReply(body []byte) (WatchReply, error) {
	if len(body) < watchReplyBytes {
		return WatchReply{}, fmt.Errorf("%w: watch reply has %d of %d bytes", ErrMalformed, len(body), watchReplyBytes)
	}
	for hints := body[watchReplyBytes:]; len(hints) > 0; hints = hints[getHintSize(hints):] {
		if len(hints) <= hintHeaderBytes || getHintSize(hints) == hintHeaderBytes ||
			getHintSize(hints) > min(len(hints), hintHeaderBytes+register.MaxNameBytes) {
			return WatchReply{}, fmt.Errorf("%w: the last %d bytes of a watch reply do not begin with a hint",
				ErrMalformed, len(hints))
		}
	}
	return WatchReply{
		RequestID: binary.LittleEndian.Uint64(body), Barrier: binary.LittleEndian.Uint64(body[8:]),
		PlacementDigest: binary.LittleEndian.Uint64(body[16:]), Hints: body[watchReplyBytes:],
	}, nil
}

// Hint reports that a member holds a value or tombstone, which may never reach a quorum:
//
//	tag (24) | name length (2) | name
type Hint []byte

// AppendHint appends the Hint for record, whose header begins in the same way, to hints.
func AppendHint(hints []byte, record register.Record) []byte {
	return append(append(hints, record[:hintHeaderBytes]...), record.Name()...)
}

func getHintSize(hints []byte) int {
	return hintHeaderBytes + int(binary.LittleEndian.Uint16(hints[register.TagBytes:]))
}

// CutHint splits valid hints after the first one.
func CutHint(hints []byte) (first Hint, remaining []byte) {
	size := getHintSize(hints)
	return hints[:size], hints[size:]
}

// Tag returns the tag of the record.
func (h Hint) Tag() register.Tag { return register.DecodeTag(h) }

// Name returns the name. It aliases h, so the caller must clone it to keep it.
func (h Hint) Name() string { return unsafe.String(&h[hintHeaderBytes], len(h)-hintHeaderBytes) }

// ComputePlacementDigests returns, for each group, a digest of the placements that name it and of their shards.
func ComputePlacementDigests(current *directory.Directory) map[directory.GroupID]uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	digests := make(map[directory.GroupID]uint64)
	for shard := range current.Manifest.ShardCount {
		placement := current.GetPlacement(shard)
		high, low := bits.Mul64(placement.Fingerprint, uint64(2*shard+1)*multiplier)
		for _, group := range placement.Groups {
			digests[group] += high ^ low
		}
	}
	return digests
}
