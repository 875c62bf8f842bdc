package wire

import "github.com/korimo/quoreg/internal/protocol/directory"

// Seal is the reason for which a node no longer takes part in its cluster (R19).
type Seal struct {
	// Ballot is the highest one of the commands that have sealed the node. Only that command can make it adopt a
	// successor.
	Ballot uint64 `json:"ballot,omitzero"`
	// HasSuccessor reports that the node has met a serving successor, and so cannot be unsealed.
	HasSuccessor bool `json:"has_successor,omitzero"`
	// IsExcluded reports that the node has refused the invitation of that successor, which may lack some of its
	// records. It accepts no later one, because later registers of the successor can supersede the evidence.
	IsExcluded bool `json:"is_excluded,omitzero"`
}

// RebuildStep selects the effect of Rebuild. Each step can be repeated.
type RebuildStep string

// Steps of a rebuild.
const (
	// StepSeal makes the Seal durable. The node reports StateSealed once its commits have ended.
	StepSeal   RebuildStep = "seal"
	StepUnseal RebuildStep = "unseal"
	// StepLoad stores the records in the payload at a member of a lost group.
	StepLoad RebuildStep = "load"
	// StepTrust follows the last StepLoad of all five members.
	StepTrust RebuildStep = "trust"
	// StepErase empties the data directory of a member of a removed group.
	StepErase RebuildStep = "erase"
)

// RebuildRequest is the request of Rebuild.
type RebuildRequest struct {
	Step RebuildStep `json:"step"`
	// Ballot belongs to StepSeal.
	Ballot uint64 `json:"ballot,omitzero"`
	// StartID makes the node refuse any other step if its NodeStatus.StartID differs.
	StartID uint64 `json:"start_id,omitzero"`
}

// GetOrigin returns the cluster that init formed, of which that of the node is a successor or the same.
func (s *NodeStatus) GetOrigin() directory.ClusterID {
	if s.Origin == 0 {
		return s.Cluster
	}
	return s.Origin
}
