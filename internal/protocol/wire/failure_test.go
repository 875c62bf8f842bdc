package wire

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestF103FullVolumePreventsCommits(t *testing.T) {
	for failure, expected := range map[string]bool{
		"": true,
		fmt.Sprintf("%v: the node's memory is too small", register.ErrNoSpace): true,
		fmt.Sprintf("write segment: %v", syscall.ENOSPC):                       false,
		syscall.ENOSPC.Error(): false,
	} {
		if actual := CanCommit(StateServing, failure); actual != expected {
			t.Errorf("CanCommit with the failure %q = %t, expected %t", failure, actual, expected)
		}
	}
}
