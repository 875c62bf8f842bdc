package gateway

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/topology"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// This file answers the commands with which Redis clients ask about shards and replicas.

// acknowledgedReplicaCount is the number of durable copies of an acknowledged write, besides the first.
const acknowledgedReplicaCount = quorum.Size - 1

func handleCluster(caller *session, arguments []string) ([]byte, error) {
	config := &caller.server.config
	node, err := topology.NewNode(cmp.Or(config.AdvertisedAddress, caller.localAddress.String()))
	if err != nil {
		return nil, err
	}
	switch strings.ToUpper(strings.Join(arguments, " ")) {
	case "SLOTS":
		return node.EncodeSlots(caller.version), nil
	case "SHARDS":
		return node.EncodeShards(caller.version), nil
	case "NODES":
		return node.EncodeNodes(caller.version), nil
	case "INFO":
		return encodeInfoText(caller.version, topology.FormatInfo(config.Backend.CheckReady() == nil)), nil
	case "MYID":
		return resp.AppendBulk(nil, node.ID), nil
	}
	return nil, newSubcommandError(arguments, "CLUSTER SLOTS, SHARDS, NODES, INFO or MYID")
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
