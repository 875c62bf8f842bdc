// Package topology describes a gateway to the clients of Redis Cluster. Any gateway serves any name, so each presents
// itself as the primary of the only shard.
package topology

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/network/hostport"
)

const slotCount = 16384

// Node is a gateway as a node of a Redis cluster.
type Node struct {
	ID   string
	host string
	port int
}

// NewNode derives the ID from address, which is HOST:PORT, so that all gateways behind one address are one node.
func NewNode(address string) (Node, error) {
	const idBytes = 20
	host, port, err := hostport.Parse(address)
	hash := sha256.Sum256([]byte(address))
	return Node{ID: hex.EncodeToString(hash[:idBytes]), host: host, port: port}, err
}

// EncodeNodes returns the reply to CLUSTER NODES.
func (n Node) EncodeNodes(version resp.Version) []byte {
	return version.AppendText(nil,
		fmt.Sprintf("%s %s:%d@0 myself,master - 0 0 1 connected 0-%d\n", n.ID, n.host, n.port, slotCount-1))
}

// FormatInfo returns the text of CLUSTER INFO. isReady is true if any group has a quorum, like Redis with
// cluster-require-full-coverage off: clients stop using a failed cluster, also for the names of the other groups.
func FormatInfo(isReady bool) string {
	state, servedSlotCount := "fail", 0
	if isReady {
		state, servedSlotCount = "ok", slotCount
	}
	return fmt.Sprintf("cluster_state:%s\ncluster_slots_assigned:%d\ncluster_slots_ok:%d\n"+
		"cluster_slots_pfail:0\ncluster_slots_fail:%d\ncluster_known_nodes:1\ncluster_size:1\n"+
		"cluster_current_epoch:1\ncluster_my_epoch:1\n", state, slotCount, servedSlotCount, slotCount-servedSlotCount)
}

func appendSlotRange(buffer []byte) []byte {
	return resp.AppendInteger(resp.AppendInteger(buffer, 0), slotCount-1)
}

// EncodeSlots returns the reply to CLUSTER SLOTS.
func (n Node) EncodeSlots(version resp.Version) []byte {
	reply := appendSlotRange(resp.AppendArrayHeader(resp.AppendArrayHeader(nil, 1), 3))
	reply = resp.AppendInteger(resp.AppendBulk(resp.AppendArrayHeader(reply, 4), n.host), n.port)
	return version.AppendMapHeader(resp.AppendBulk(reply, n.ID), 0)
}

// EncodeShards returns the reply to CLUSTER SHARDS.
func (n Node) EncodeShards(version resp.Version) []byte {
	reply := version.AppendMapHeader(resp.AppendArrayHeader(nil, 1), 2)
	reply = appendSlotRange(resp.AppendArrayHeader(resp.AppendBulk(reply, "slots"), 2))
	reply = version.AppendMapHeader(resp.AppendArrayHeader(resp.AppendBulk(reply, "nodes"), 1), 7)
	reply = resp.AppendInteger(resp.AppendBulks(reply, "id", n.ID, "port"), n.port)
	reply = resp.AppendBulks(reply, "ip", n.host, "endpoint", n.host, "role", "master")
	reply = resp.AppendInteger(resp.AppendBulk(reply, "replication-offset"), 0)
	return resp.AppendBulks(reply, "health", "online")
}
