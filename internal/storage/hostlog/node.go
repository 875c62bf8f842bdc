package hostlog

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
)

// Node is the writer's end of a staging area. Its methods never block, and may be called at any time.
type Node struct {
	writer *Writer
	name   string
	// attachment is nil unless the node may stage entries. Writer.mutex guards it.
	attachment *attachment
	// checkDirectory and its last result belong to the caller of Writer.Commit. After a refusal the node writes the
	// batch to its segments, and finds the error itself.
	checkDirectory func() error
	hasDirectory   bool

	// Close writes area and isClosed with both Writer.mutex and mutex held, so either suffices to use the area.
	mutex    sync.Mutex
	area     stagingArea
	isClosed bool
}

// AddNode maps the staging area that announcement, a result of Staging.Announcement, names.
func (w *Writer) AddNode(announcement []byte) (*Node, error) {
	if len(announcement) <= announcementHeaderBytes {
		return nil, fmt.Errorf("announcement of a staging area has %d bytes, expected over %d",
			len(announcement), announcementHeaderBytes)
	}
	regionName := string(announcement[announcementHeaderBytes:])
	region, err := w.options.Memory.Open(regionName)
	if err != nil {
		return nil, err
	}
	if size := len(region.Bytes()); size <= stagingHeaderBytes || size > stagingHeaderBytes+MaxBatchBytes ||
		newStagingArea(region).header.token.Load() != decodeField(announcement, 0) {
		region.Close()
		return nil, fmt.Errorf("region %q is no longer the announced staging area", regionName)
	}
	added := &Node{
		writer: w, area: newStagingArea(region),
		name: string(bytes.TrimRight(announcement[fieldBytes:announcementHeaderBytes], "\x00")),
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.nodes = append(w.nodes, added)
	return added, nil
}

// NeedsCycle reports whether the node has an answer that it has not seen, and so has to be woken.
func (n *Node) NeedsCycle() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return !n.isClosed && n.area.header.answerSequence.Load() != n.area.header.consumedSequence.Load()
}

// Close unmaps the area. The log keeps the node's unreleased entries until the node has detached.
func (n *Node) Close() {
	w := n.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if n.isClosed {
		return
	}
	n.revokeAttachment()
	w.nodes = slices.DeleteFunc(w.nodes, func(other *Node) bool { return other == n })
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isClosed = true
	n.area.region.Close()
}

// revokeAttachment asks the node to detach. The caller holds Writer.mutex.
func (n *Node) revokeAttachment() {
	if revoked := n.attachment; revoked != nil {
		revoked.removeReleasedPins()
		n.area.header.revokedGeneration.Store(revoked.generation)
		n.attachment, revoked.node = nil, nil
	}
}

// answerRequest ends the staged request. The caller holds Writer.mutex.
func (n *Node) answerRequest(isDurable bool) {
	if n.isClosed {
		return
	}
	header := n.area.header
	header.isDurable.Store(isDurable)
	header.answerSequence.Store(header.requestSequence.Load())
}
