package simulation

import (
	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// blockPackets holds the matching packets for a random duration, and then delivers or drops them.
func (r *run) blockPackets(matches func(*network.Packet) bool) {
	rule := r.network.Hold(matches)
	r.scheduleEnd(drawElement(r.Scheduler, rule.Release, rule.Release, rule.Discard))
}

// drawSubset returns the membership test of a random set that contains each string with probability 1/2.
func (r *run) drawSubset() func(string) bool {
	multiplier := r.Random.Uint64() | 1
	return func(element string) bool { return int64(xxhash.Sum64String(element)*multiplier) < 0 }
}

func injectPartition(isBlocked func(sourceSide, destinationSide bool) bool) func(*run, func()) {
	return func(r *run, count func()) {
		getSide := r.drawSubset()
		cut := r.network.Cut(func(packet *network.Packet) bool {
			return isBlocked(getSide(packet.Source), getSide(packet.Destination))
		})
		r.scheduleEnd(drawElement(r.Scheduler, cut.Release, cut.Release, cut.Discard))
		if r.DrawBool(0.5) {
			r.scheduleEnd(cut.Deactivate) // If this is the earlier end, the old connections stay in backoff.
		}
		count()
	}
}

func (r *run) blockRandomLinks(count func()) {
	isBlocked := r.drawSubset()
	r.blockPackets(func(packet *network.Packet) bool {
		return isBlocked(min(packet.Source, packet.Destination) + max(packet.Source, packet.Destination))
	})
	count()
}

// delayStores leaves the writes of one client at some of the members, while its queries proceed.
func (r *run) delayStores(count func()) {
	writer, isDelayed := drawElement(r.Scheduler, r.clients...), r.drawSubset()
	r.blockPackets(func(packet *network.Packet) bool {
		return packet.Source == writer.Address && getFrameKind(packet) == wire.KindStore &&
			isDelayed(packet.Destination)
	})
	count()
}

var delayableKinds = []wire.Kind{
	wire.KindQuery, wire.ExchangeDirectory.Kind, wire.Probe.Kind, wire.Transfer.Kind, wire.Move.Kind,
}

func (r *run) delayRequests(count func()) {
	kind, isDelayed := drawElement(r.Scheduler, delayableKinds...), r.drawSubset()
	r.blockPackets(func(packet *network.Packet) bool {
		return !packet.IsReply && getFrameKind(packet) == kind && isDelayed(packet.Source+packet.Destination)
	})
	count()
}

// restrictToQuorum lets each client and command reach only three members of each group, and each another three.
func (r *run) restrictToQuorum(count func()) {
	salt := r.Random.Uint64()
	r.blockPackets(func(packet *network.Packet) bool {
		destination := r.findReceiver(selectFirstSection(packet))
		return destination != nil && r.byAddress[packet.Source] == nil &&
			!destination.isInQuorum(xxhash.Sum64String(packet.Source)^salt)
	})
	count()
}

// dropStoresBeyondQuorum lets each store reach only three members, and each another three.
func (r *run) dropStoresBeyondQuorum(count func()) {
	rule := r.network.Hold(func(packet *network.Packet) bool {
		if packet.IsReply || getFrameKind(packet) != wire.KindStore {
			return false
		}
		packet = selectFirstSection(packet)
		receiver := r.findReceiver(packet)
		return receiver != nil && !receiver.isInQuorum(xxhash.Sum64(packet.Frame[wire.RequestHeaderBytes:]))
	})
	r.scheduleEndAfter(r.maxFaultDuration/2, rule.Discard)
	count()
}

// selectFirstSection returns packet, or for a host frame a packet with its first section, whose fate the others share.
func selectFirstSection(packet *network.Packet) *network.Packet {
	header, body, err := wire.ParseRequest(packet.Frame)
	if err != nil || packet.IsReply || !header.Kind.IsHostKind() {
		return packet
	}
	sections, _ := wire.AppendSections(nil, &header, body) // The relay reports a malformed frame.
	for index, section := range sections {
		if !section.IsOmitted() {
			frame := append(section.ExpandHeader(&header, index).Append(nil), section.Body...)
			return &network.Packet{Source: packet.Source, Destination: packet.Destination, Frame: frame}
		}
	}
	return packet
}

// isInQuorum reports whether the member is among the three consecutive ones that selector chooses.
func (m *machine) isInQuorum(selector uint64) bool {
	return (m.target.MemberIndex+int(selector%quorum.MemberCount))%quorum.MemberCount < quorum.Size
}
