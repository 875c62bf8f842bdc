package xp

import (
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

var running, waiting float64

// applyScheduling records the run-queue wait per running time of the last setting, and applies the current one.
func applyScheduling(next *setting) {
	role := os.Args[1]
	threads, _ := procfs.AllThreads(os.Getpid())
	var run, wait float64
	for _, thread := range threads {
		times, _ := thread.Schedstat()
		run, wait = run+float64(times.RunningNanoseconds), wait+float64(times.WaitingNanoseconds)
	}
	R("rq."+role, time.Duration(1e6*(wait-waiting)/max(run-running, 1)))
	running, waiting = run, wait
	current.Store(next)
	if role != "node" && role != "relay" && role != "gateway" || settings[0].values["sched"] == 0 {
		return
	}
	count, reserved := runtime.NumCPU(), int(K("res", 0))
	var set unix.CPUSet
	for cpu := range count {
		switch {
		case role == "node" && K("pin", 0) == 1 && cpu != reserved+getIndex()%(count-reserved):
		case role == "node" && cpu < reserved:
		case role == "relay" && K("rpin", 0) == 1 && cpu >= reserved:
		default:
			set.Set(cpu)
		}
	}
	attributes := unix.SchedAttr{Policy: uint32(K("pol"+role[:1], 0)), Runtime: uint64(D("sl"+role[:1], 0))}
	for _, thread := range threads {
		_ = unix.SchedSetaffinity(thread.PID, &set)
		_ = unix.SchedSetAttr(thread.PID, &attributes, 0)
	}
}

func getIndex() (index int) {
	for _, argument := range os.Args {
		if len(argument) > 9 && argument[:9] == "--listen=" {
			for _, digit := range argument[len(argument)-3:] {
				index = 10*index + int(digit-'0')
			}
		}
	}
	return index
}
