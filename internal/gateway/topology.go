package gateway

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// Any gateway serves any name, so each presents itself as the primary of the only shard of a Redis cluster.
const (
	slotCount = 16384
	// acknowledgedReplicaCount is the number of durable copies of an acknowledged write, besides the first.
	acknowledgedReplicaCount = quorum.Size - 1
)

// clusterNode describes the gateway to a cluster-mode client.
type clusterNode struct {
	id, host string
	port     int
}

// getClusterNode derives the ID from the address, so that all gateways behind one address are one node.
func getClusterNode(caller *session) (clusterNode, error) {
	const idBytes = 20
	address := cmp.Or(caller.server.config.AdvertisedAddress, caller.localAddress.String())
	host, port, err := hostport.Parse(address)
	hash := sha256.Sum256([]byte(address))
	return clusterNode{id: hex.EncodeToString(hash[:idBytes]), host: host, port: port}, err
}

func handleCluster(caller *session, arguments []string) ([]byte, error) {
	node, err := getClusterNode(caller)
	if err != nil {
		return nil, err
	}
	switch strings.ToUpper(strings.Join(arguments, " ")) {
	case "SLOTS":
		return node.encodeSlots(caller.version), nil
	case "SHARDS":
		return node.encodeShards(caller.version), nil
	case "NODES":
		return caller.version.AppendText(nil, fmt.Sprintf("%s %s:%d@0 myself,master - 0 0 1 connected 0-%d\n",
			node.id, node.host, node.port, slotCount-1)), nil
	case "INFO":
		return encodeInfoText(caller.version, formatClusterInfo(caller.server.config.Backend.CheckReady() == nil)), nil
	case "MYID":
		return resp.AppendBulk(nil, node.id), nil
	}
	return nil, newSubcommandError(arguments, "CLUSTER SLOTS, SHARDS, NODES, INFO or MYID")
}

// formatClusterInfo reports a failure only if no group has a quorum, like Redis with cluster-require-full-coverage off.
// Clients stop using a failed cluster, also for the names of the other groups.
func formatClusterInfo(isReady bool) string {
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

func (n clusterNode) encodeSlots(version resp.Version) []byte {
	reply := appendSlotRange(resp.AppendArrayHeader(resp.AppendArrayHeader(nil, 1), 3))
	reply = resp.AppendInteger(resp.AppendBulk(resp.AppendArrayHeader(reply, 4), n.host), n.port)
	return version.AppendMapHeader(resp.AppendBulk(reply, n.id), 0)
}

func (n clusterNode) encodeShards(version resp.Version) []byte {
	reply := version.AppendMapHeader(resp.AppendArrayHeader(nil, 1), 2)
	reply = appendSlotRange(resp.AppendArrayHeader(resp.AppendBulk(reply, "slots"), 2))
	reply = version.AppendMapHeader(resp.AppendArrayHeader(resp.AppendBulk(reply, "nodes"), 1), 7)
	reply = resp.AppendInteger(resp.AppendBulks(reply, "id", n.id, "port"), n.port)
	reply = resp.AppendBulks(reply, "ip", n.host, "endpoint", n.host, "role", "master")
	reply = resp.AppendInteger(resp.AppendBulk(reply, "replication-offset"), 0)
	return resp.AppendBulks(reply, "health", "online")
}

// handleReadMode answers READONLY and READWRITE. Reads are linearizable in both modes.
func handleReadMode(*session, []string) ([]byte, error) { return []byte(resp.OK), nil }

func handleRole(*session, []string) ([]byte, error) {
	reply := resp.AppendBulk(resp.AppendArrayHeader(nil, 3), "master")
	return resp.AppendArrayHeader(resp.AppendInteger(reply, 0), 0), nil
}

// handleWait need not wait: its reply follows those of the earlier writes, which are durable when acknowledged.
func handleWait(_ *session, arguments []string) ([]byte, error) {
	for _, argument := range arguments {
		if _, err := strconv.ParseUint(argument, 10, 63); err != nil {
			return nil, fmt.Errorf("invalid argument %.64q, expected a non-negative integer", argument)
		}
	}
	return resp.AppendInteger(nil, acknowledgedReplicaCount), nil
}

func handleWaitAOF(caller *session, arguments []string) ([]byte, error) {
	encodedReplicaCount, err := handleWait(caller, arguments)
	return append(resp.AppendInteger(resp.AppendArrayHeader(nil, 2), 1), encodedReplicaCount...), err
}
