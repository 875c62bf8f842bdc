package process

import (
	"os/exec"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestBackgroundPriorityEnds(t *testing.T) {
	if !canRestorePriority() {
		t.Skip("leaving SCHED_IDLE needs CAP_SYS_NICE or an RLIMIT_NICE of 20")
	}
	child := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	testkit.RequireNoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	getPolicy := func() uint32 {
		attributes, err := unix.SchedGetAttr(child.Process.Pid, 0)
		testkit.RequireNoError(t, err)
		return attributes.Policy
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { RunInBackground(t.Context(), child.Process.Pid) })
	testkit.WaitUntil(t, "the child runs under SCHED_IDLE", func() bool { return getPolicy() == unix.SCHED_IDLE })
	tasks.Wait()
	if actual := getPolicy(); actual != unix.SCHED_NORMAL {
		t.Errorf("policy after RunInBackground = %d, expected SCHED_NORMAL", actual)
	}
}
