package coordinator

import (
	"slices"

	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// hostFrameWriter combines the sections of a new batch into one frame for each host index and relay.
type hostFrameWriter struct {
	*loopContext
	// frames is indexed by host index. An element has several frames only if members have moved, or a host has several
	// relays.
	frames [quorum.MemberCount][]hostFrame
	// sectionCount counts the sections of all frames so far.
	sectionCount int
	// table and bodies are reusable memory.
	table, bodies []byte
}

type hostFrame struct {
	relay    *relayConnection
	sections wire.SectionSet
}

// addSection adds the section of receiver to the frame for its relay. It returns false for one of release 0.4.0.
func (w *hostFrameWriter) addSection(receiver *member) bool {
	relay, frames := receiver.route.relay, &w.frames[receiver.id.hostIndex]
	if relay.refusesHostFrames {
		return false
	}
	index := slices.IndexFunc(*frames, func(frame hostFrame) bool { return frame.relay == relay })
	if index < 0 {
		index, *frames = len(*frames), append(*frames, hostFrame{relay: relay})
	}
	(*frames)[index].sections |= receiver.id.getSectionBit()
	return true
}

// sendFrames queues the frames of b for the host at hostIndex. It returns the sections that need an ordinary frame
// instead, because they are the only one for their relay, or the relay's connection has dropped them.
func (w *hostFrameWriter) sendFrames(b *batch, receivers *host, hostIndex int) (unsent wire.SectionSet) {
	for _, frame := range w.frames[hostIndex] {
		if frame.sections.Count() == 1 || !w.sendFrame(b, receivers, frame) {
			unsent |= frame.sections
		}
	}
	w.frames[hostIndex] = w.frames[hostIndex][:0]
	return unsent
}

func (w *hostFrameWriter) sendFrame(b *batch, receivers *host, frame hostFrame) (isQueued bool) {
	var row wire.Section
	w.table = wire.AppendSectionSet(w.table[:0], frame.sections)
	for sectionIndex := range frame.sections.All() {
		s, memberIndex := b.getSection(sectionIndex), receivers.members[sectionIndex].index
		row.Group, row.MemberIndex = s.description.ID, uint8(memberIndex)
		row.StampHash = s.description.stampHashes[memberIndex]
		row.Flags, row.WriteBytes, row.Body = s.getFlags(memberIndex), s.writeBytes, s.body
		w.table = row.AppendRow(w.table)
	}
	first, kind := receivers.members[0], getRequestKind(b.phase)
	header := wire.RequestHeader{
		Kind: getHostKind(kind), ID: requestID{memberID: first.id, sequence: b.sequence}.encode(),
		Target: wire.Target{Cluster: first.target.Cluster},
	}
	if !frame.relay.sendWithTable(header, w.table, w.joinBodies(b, frame.sections)) {
		return false
	}
	w.sectionCount += frame.sections.Count()
	receivers.backlogs.get(kind).recordRequest(w.newSentRequest(b.sequence, frame.sections))
	for sectionIndex := range frame.sections.All() {
		s, receiver := b.getSection(sectionIndex), receivers.members[sectionIndex]
		receiver.recordRequest(&s.request)
		s.recordTransmission(receiver.index, true, w.lastSequence)
	}
	return true
}

// joinBodies returns the concatenated bodies of the sections of b that are in included.
func (w *hostFrameWriter) joinBodies(b *batch, included wire.SectionSet) []byte {
	if included == b.present {
		return b.body
	}
	w.bodies = w.bodies[:0]
	for sectionIndex := range included.All() {
		w.bodies = append(w.bodies, b.getSection(sectionIndex).body...)
	}
	return w.bodies
}

func getHostKind(kind wire.Kind) wire.Kind {
	if kind == wire.KindStore {
		return wire.KindHostStore
	}
	return wire.KindHostQuery
}
