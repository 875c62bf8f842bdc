package process

import (
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestSchedulingAppliesToEveryThreadOfAProcess(t *testing.T) {
	const childVariable = "QUOREG_TEST_AFFINITY_CHILD"
	if os.Getenv(childVariable) != "" {
		_, _ = os.Stdout.WriteString("started")
		_, _ = os.Stdin.Read(make([]byte, 1))
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	_, err := command.StdinPipe()
	testkit.RequireNoError(t, err)
	output, err := command.StdoutPipe()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	_, err = output.Read(make([]byte, 1))
	testkit.RequireNoError(t, err)

	pid, cpu := command.Process.Pid, listCPUs()[0]
	threads, err := os.ReadDir("/proc/" + strconv.Itoa(pid) + "/task")
	testkit.RequireNoError(t, err)
	scheduleThreads(pid, []int{cpu}, unix.SCHED_BATCH)
	for _, thread := range threads {
		var actual unix.CPUSet
		threadID, _ := strconv.Atoi(thread.Name())
		testkit.RequireNoError(t, unix.SchedGetaffinity(threadID, &actual))
		if actual.Count() != 1 || !actual.IsSet(cpu) {
			t.Errorf("thread %d may use %d CPUs, expected only CPU %d", threadID, actual.Count(), cpu)
		}
		attributes, err := unix.SchedGetAttr(threadID, 0)
		testkit.RequireNoError(t, err)
		if attributes.Policy != unix.SCHED_BATCH {
			t.Errorf("thread %d has the policy %d, expected SCHED_BATCH", threadID, attributes.Policy)
		}
	}
	if actual := readProcessCPUTime(pid); actual <= 0 {
		t.Errorf("readProcessCPUTime(%d) = %v, expected the time of its start", pid, actual)
	}
}

func TestCrashLoopOfOneNodeIsNoStartOfItsHost(t *testing.T) {
	for ages, expected := range map[[2]time.Duration]bool{
		{3 * time.Second, time.Second}: true, {3 * time.Second, 2 * time.Second}: false, {time.Minute, 0}: false,
	} {
		now, host := time.Now(), packer{processes: map[int]*packedProcess{}}
		for pid, age := range ages {
			host.processes[pid] = &packedProcess{startTime: now.Add(-age)}
		}
		if actual := host.isHostStarting(now); actual != expected {
			t.Errorf("isHostStarting with nodes of the ages %v = %v, expected %v", ages, actual, expected)
		}
	}
}
