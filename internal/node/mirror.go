package node

import (
	"cmp"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/node/replica"
)

// openMirror leaves n.mirror nil if the host has no shared memory. The relay then forwards every query.
func (n *Node) openMirror() {
	if n.config.Relay.Address == "" || n.config.Relay.Memory == nil {
		return
	}
	var err error
	if n.mirror, err = mirror.NewWriter(mirror.Config{
		Runtime: n.config.Runtime, Memory: n.config.Relay.Memory, ID: n.startID,
		MaxBytes: cmp.Or(n.config.Relay.MaxMirrorBytes, replica.ComputeMirrorLimit(&n.config.Storage)),
	}); err != nil {
		n.config.Logger.Warn("the relay cannot answer queries for this node", "error", err)
	}
}

func (n *Node) closeMirror() {
	if n.mirror != nil {
		n.mirror.Close()
	}
}

func (n *Node) countMirrorBytes() int64 {
	if n.mirror == nil {
		return 0
	}
	return n.mirror.CountBytes()
}

// countQueries includes the frames and queries that the relay has answered for the node.
func (n *Node) countQueries() (frameCount, queryCount uint64) {
	var answered mirror.QueryCounts
	if n.mirror != nil {
		answered = n.mirror.CountAnswers()
	}
	return answered.FrameCount + n.queryFrameCount.Load(), answered.QueryCount + n.queryCount.Load()
}

// collectRelaySamples adds the names that the relay has sampled to n.hotNames.
func (n *Node) collectRelaySamples() {
	layout := n.Snapshot().Directory
	if n.mirror == nil || layout == nil {
		return
	}
	for _, name := range n.mirror.TakeSamples() {
		n.hotNames.add(name, layout.GetShard(layout.Manifest.Hasher.HashName(name)))
	}
}
