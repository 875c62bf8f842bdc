package process

import (
	"fmt"
	"io"
	"net"
	"slices"

	"golang.org/x/sys/unix"
)

// cpuSelection holds CPUs that no other selection of this network namespace has, as far as there are enough. The
// nodes of two hosts on one machine would otherwise wait for each other, most of all when one resumes or is killed.
type cpuSelection struct {
	cpus []int
	// locks holds, for the first of cpus, an abstract socket that is named after the CPU. It ends with the process.
	locks []io.Closer
	// lockPrefix separates the selections of tests.
	lockPrefix string
}

// resize returns count of candidates, which start with those of the previous call.
func (s *cpuSelection) resize(candidates []int, count int) []int {
	for len(s.locks) > count {
		_ = s.locks[len(s.locks)-1].Close()
		s.locks = s.locks[:len(s.locks)-1]
	}
	if len(s.cpus) >= count {
		s.cpus = s.cpus[:count]
		return s.cpus
	}
	s.cpus = s.cpus[:len(s.locks)]
	var shared []int
	for _, cpu := range candidates {
		if len(s.cpus) == count || slices.Contains(s.cpus, cpu) {
			continue
		}
		if lock, err := net.ListenPacket("unixgram", fmt.Sprintf("@%squoreg-cpu-%d", s.lockPrefix, cpu)); err == nil {
			s.cpus, s.locks = append(s.cpus, cpu), append(s.locks, lock)
		} else {
			shared = append(shared, cpu)
		}
	}
	s.cpus = append(s.cpus, shared[:count-len(s.cpus)]...)
	return s.cpus
}

// listCPUs returns the CPUs that this process may use.
func listCPUs() (cpus []int) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // After a failure the list is empty, and nothing is packed.
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}
