package wire

import (
	"strings"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// CanCommit reports whether a node with the NodeStatus.State state and the NodeStatus.Failure failure acknowledges
// stores. A full node does, except for growth.
func CanCommit(state State, failure string) bool {
	return state == StateServing && (failure == "" || strings.HasPrefix(failure, register.ErrNoSpace.Error()+":"))
}
