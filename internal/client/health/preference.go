package health

import (
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

// GetFirstIndex returns the firstIndex that all clients pass to Group.Rank for group.
func GetFirstIndex(group directory.GroupID) int { return int(group % quorum.MemberCount) }
