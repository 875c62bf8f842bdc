package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// Replica is one member's version of a register.
type Replica struct {
	Address string            `json:"address"`
	Group   directory.GroupID `json:"group"`
	// Tag is nil if Error is set, and zero if the member has never stored the register.
	Tag   *register.Tag `json:"tag"`
	Error string        `json:"error,omitempty"`
}

// NameReplica is one member's version of a name.
type NameReplica struct {
	Replica
	IsDeleted  bool `json:"is_deleted"`
	ValueBytes int  `json:"value_bytes"`
}

// NameInspection lists the replicas of a name in its owner and then in its targets.
type NameInspection struct {
	Shard    int           `json:"shard"`
	Replicas []NameReplica `json:"replicas"`
}

// RegisterInspection lists the replicas of a directory register in one of the groups that have authority over it.
type RegisterInspection struct {
	// Register is a name such as member/GROUP/0. A name such as owner/0-63 covers shards whose tags are all the same.
	Register string                      `json:"register"`
	Replicas [quorum.MemberCount]Replica `json:"replicas"`
}

// InspectName asks each replica of name once. It needs no quorum and repairs nothing.
func (c *Client) InspectName(ctx context.Context, name string) (inspection NameInspection, err error) {
	if err := register.ValidateNameLength(len(name)); err != nil {
		return inspection, err
	}
	s, err := c.probeCluster(ctx, c.config.Timeout)
	if err != nil {
		return inspection, err
	}
	current := s.connection.Directory()
	hash := current.Manifest.Hasher.HashNameString(name)
	inspection.Shard = current.GetShard(hash)
	placement := current.GetPlacement(inspection.Shard)
	inspection.Replicas = make([]NameReplica, len(placement.Groups)*quorum.MemberCount)
	err = c.runConcurrently(len(inspection.Replicas), func(index int) error {
		replica, endpoint := c.locateReplica(current, placement.Groups[index/quorum.MemberCount],
			index%quorum.MemberCount)
		request := wire.TransferRequest{
			Hashes: register.HashRange{First: hash, Last: hash}, Fingerprint: placement.Fingerprint,
		}
		inspection.Replicas[index] = fetchNameReplica(replica, endpoint, request, name)
		return ctx.Err()
	})
	return inspection, err
}

func (c *Client) locateReplica(
	current *directory.Directory, group directory.GroupID, memberIndex int,
) (Replica, rpc.Endpoint) {
	replica := Replica{Address: current.GetGroup(group).Members[memberIndex].Address, Group: group}
	endpoint := c.getEndpoint(replica.Address)
	endpoint.Target = getMemberTarget(current, group, memberIndex)
	return replica, endpoint
}

func fetchNameReplica(replica Replica, endpoint rpc.Endpoint, request wire.TransferRequest, name string) NameReplica {
	result := NameReplica{Replica: replica}
	reply, err := transfer.FetchRecords(endpoint, request)
	if errors.Is(err, wire.StatusNotServing) || errors.Is(err, wire.StatusPlacementMismatch) {
		request.IsInspection = true // A node answers this in any state, but not to the role client.
		reply, err = transfer.FetchRecords(endpoint, request)
	}
	if err != nil {
		result.Error = err.Error()
		return result
	}
	result.Tag = new(register.Tag)
	for record := range register.Records(reply.Payload) {
		if string(record.Name()) == name {
			*result.Tag, result.IsDeleted, result.ValueBytes = record.Tag(), record.IsTombstone(), len(record.Value())
		}
	}
	return result
}

// InspectDirectory reads the directory of each member, and changes none.
func (c *Client) InspectDirectory(ctx context.Context) ([]RegisterInspection, error) {
	connection, err := cluster.Connect(ctx, c.pool, c.config.Seeds)
	if err != nil {
		return nil, err
	}
	current := connection.Directory()
	groups := current.ListLiveGroups()
	inspections := make([][]RegisterInspection, len(groups))
	err = c.runConcurrently(len(groups), func(groupIndex int) error {
		copies := directoryCopies{group: groups[groupIndex]}
		err := c.runConcurrently(quorum.MemberCount, func(memberIndex int) error {
			replica, endpoint := c.locateReplica(current, copies.group, memberIndex)
			reader := cluster.NewClient(c.pool, c.config.Seeds, directory.New(current.Manifest))
			if _, err := rpc.SyncDirectory(endpoint, reader); err != nil {
				replica.Error = err.Error()
			} else {
				copies.directories[memberIndex] = reader.Directory()
			}
			copies.replicas[memberIndex] = replica
			return ctx.Err()
		})
		inspections[groupIndex] = copies.listRegisters(current.Manifest.ShardCount)
		return err
	})
	return slices.Concat(inspections...), err
}

// directoryCopies holds the directories of the members of one group. A member that did not answer has none.
type directoryCopies struct {
	group       directory.GroupID
	replicas    [quorum.MemberCount]Replica
	directories [quorum.MemberCount]*directory.Directory
}

// listRegisters returns the registers over which the group has authority according to any of its members.
func (d *directoryCopies) listRegisters(shardCount int) []RegisterInspection {
	inspections := []RegisterInspection{d.inspectRegister(directory.Key{Kind: directory.KindGroup, Group: d.group})}
	for memberIndex := range quorum.MemberCount {
		inspections = append(inspections,
			d.inspectRegister(directory.Key{Kind: directory.KindMember, Index: memberIndex, Group: d.group}))
	}
	answers := slices.DeleteFunc(slices.Clone(d.directories[:]), func(answer *directory.Directory) bool {
		return answer == nil
	})
	for firstShard := 0; firstShard < shardCount; {
		lastShard, isNamed := shardCount-1, false
		var targets []directory.GroupID
		for _, answer := range answers {
			placement := answer.GetPlacement(firstShard)
			lastShard = min(lastShard, answer.GetLastShardOfRun(firstShard))
			isNamed = isNamed || placement.Contains(d.group)
			for _, target := range placement.Targets {
				targets = append(targets, target.Group)
			}
		}
		if isNamed {
			slices.Sort(targets)
			inspections = append(inspections, d.inspectPlacement(firstShard, lastShard, slices.Compact(targets))...)
		}
		firstShard = lastShard + 1
	}
	return inspections
}

func (d *directoryCopies) inspectPlacement(
	firstShard, lastShard int, targets []directory.GroupID,
) []RegisterInspection {
	owner := d.inspectRegister(directory.Key{Kind: directory.KindOwner, Index: firstShard})
	owner.Register = fmt.Sprintf("owner/%d-%d", firstShard, lastShard)
	inspections := []RegisterInspection{owner}
	for _, group := range targets {
		target := d.inspectRegister(directory.Key{Kind: directory.KindTarget, Index: firstShard, Group: group})
		target.Register = fmt.Sprintf("target/%d-%d/%v", firstShard, lastShard, group)
		inspections = append(inspections, target)
	}
	return inspections
}

func (d *directoryCopies) inspectRegister(key directory.Key) RegisterInspection {
	inspection := RegisterInspection{Register: key.String(), Replicas: d.replicas}
	for memberIndex, answer := range d.directories {
		if answer != nil {
			inspection.Replicas[memberIndex].Tag = new(answer.GetRegister(key).Tag)
		}
	}
	return inspection
}
