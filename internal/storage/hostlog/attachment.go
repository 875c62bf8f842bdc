package hostlog

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/storage/vfs"
)

// attachment is a slot in memory. Writer.mutex guards it, except that its generation and name are immutable.
type attachment struct {
	slot
	// node is nil once the attachment takes no further entries. That is so for all those of an earlier run.
	node *Node
	// pins holds the files with unreleased entries, oldest first.
	pins []pin
	// isDiscarded is set once no manifest needs the attachment. The next marker omits its slot.
	isDiscarded bool
	// discardTime is 0 unless the node's directory has not claimed the attachment since a grace period before it.
	discardTime time.Duration
}

// pin keeps a file from being reused until the node has released lastSequence. A paused or crashed node thus keeps only
// the files that it had written to, and the log continues in others. The writer does not copy such entries to a newer
// file, because the node may be replaying them.
type pin struct {
	file         *logFile
	lastSequence uint64
}

func (a *attachment) pinFile(file *logFile, sequence uint64) {
	if last := len(a.pins) - 1; last >= 0 && a.pins[last].file == file {
		a.pins[last].lastSequence = sequence
		return
	}
	a.pins = append(a.pins, pin{file, sequence})
	file.pinCount++
}

// removePins removes the pins through sequence.
func (a *attachment) removePins(sequence uint64) {
	for len(a.pins) > 0 && a.pins[0].lastSequence <= sequence {
		a.pins[0].file.pinCount--
		a.pins = a.pins[1:]
	}
}

// removeReleasedPins requires a node.
func (a *attachment) removeReleasedPins() { a.removePins(a.node.area.header.releasedSequence.Load()) }

// requestRelease asks the node to release its entries in the files before ordinal. It requires a node.
func (a *attachment) requestRelease(ordinal uint64) {
	for _, pinned := range slices.Backward(a.pins) {
		if pinned.file.header.ordinal < ordinal {
			a.node.area.header.releaseTarget.Store(pinned.lastSequence)
			return
		}
	}
}

func (a *attachment) discard() {
	if a.node != nil {
		a.node.revokeAttachment()
	}
	a.removePins(a.last.sequence)
	a.isDiscarded = true
}

// isUnclaimed reports whether the result of Options.ReadGeneration shows that the directory no longer needs a.
func (a *attachment) isUnclaimed(generation uint64, err error) bool {
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	// A node writes its manifest before its first entry, but may be paused until then.
	return generation != a.generation && (generation != 0 || a.last.sequence > 0)
}

// listAttachments returns those that are not discarded.
func (l *openLog) listAttachments() []*attachment {
	return slices.DeleteFunc(slices.Clone(l.attachments), func(a *attachment) bool { return a == nil || a.isDiscarded })
}

// listSilentNames returns the nodes that have not released a file in time.
func (l *openLog) listSilentNames(now time.Duration) (names []string) {
	for _, listed := range l.listAttachments() {
		if len(listed.pins) > 0 && listed.pins[0].file.isKept(now) {
			names = append(names, listed.name)
		}
	}
	return names
}

// addAttachment refuses a second member of a group, so that a damaged file costs a group at most one disk. An
// attachment with the same name is an earlier one of the same member.
func (l *openLog) addAttachment(node *Node, generation, groupKey uint64) (isAdded bool) {
	isOtherMember := func(other *attachment) bool { return other.groupKey == groupKey && other.name != node.name }
	if slices.ContainsFunc(l.listAttachments(), isOtherMember) {
		return false
	}
	index := slices.Index(l.attachments, nil)
	if index < 0 {
		if index = len(l.attachments); index == maxMarkerBytes/slotBytes {
			return false
		}
		l.attachments = append(l.attachments, nil)
	}
	node.attachment = &attachment{node: node, slot: slot{
		generation: generation, groupKey: groupKey, name: node.name, run: l.run, markerIdentity: l.markerInfo.Identity,
	}}
	l.attachments[index] = node.attachment
	node.area.header.releaseTarget.Store(0)
	return true
}

// encodeMarker returns the marker in buffer, or in a larger one. A slot never changes its index: if it moved to another
// sector, a torn write could leave it in neither, which replay would take for damage.
func (l *openLog) encodeMarker(buffer []byte) []byte {
	markerBytes := vfs.RoundUpToBlock(len(l.attachments) * slotBytes)
	if markerBytes > cap(buffer) {
		buffer = vfs.NewAlignedBuffer(markerBytes)
	}
	buffer = buffer[:markerBytes]
	clear(buffer)
	for index, encoded := range l.attachments {
		if encoded == nil || encoded.isDiscarded {
			l.attachments[index] = nil
			continue
		}
		if encoded.run == l.run {
			encoded.tail, encoded.firstOrdinal, encoded.lastOrdinal = l.tail, 0, 0
			if pins := encoded.pins; len(pins) > 0 {
				encoded.firstOrdinal = pins[0].file.header.ordinal
				encoded.lastOrdinal = pins[len(pins)-1].file.header.ordinal
			}
		}
		encoded.appendTo(buffer[index*slotBytes:][:0])
	}
	return buffer
}
