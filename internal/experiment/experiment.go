// Package experiment switches pacing settings during one run, and traces the duration of each hop of an operation.
//
// PACING_SETTINGS holds settings such as "a=1,b=2;a=3". All processes move to the next one every 2 s of the wall clock.
// Each appends the medians and means of that period, and its CPU time, to a file in PACING_TRACE_DIRECTORY.
package experiment

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const period = 2 * time.Second

type hop struct {
	samples []time.Duration
	count   int
	total   time.Duration
}

var (
	current atomic.Pointer[map[string]float64]
	mutex   sync.Mutex
	hops    = map[string]*hop{}
)

// GetValue returns the current value of the setting name.
func GetValue(name string, defaultValue float64) float64 {
	if value, isSet := (*current.Load())[name]; isSet {
		return value
	}
	return defaultValue
}

// GetDuration is GetValue for milliseconds.
func GetDuration(name string, defaultValue float64) time.Duration {
	return time.Duration(GetValue(name, defaultValue) * 1e6)
}

// Scale multiplies duration by the setting name.
func Scale(name string, defaultValue float64, duration time.Duration) time.Duration {
	return time.Duration(GetValue(name, defaultValue) * float64(duration))
}

// RecordHop adds one sample.
func RecordHop(name string, duration time.Duration) {
	mutex.Lock()
	defer mutex.Unlock()
	h := hops[name]
	if h == nil {
		h = new(hop)
		hops[name] = h
	}
	h.count++
	h.total += duration
	if len(h.samples) < 200 {
		h.samples = append(h.samples, duration)
	} else if index := rand.IntN(h.count); index < 200 {
		h.samples[index] = duration
	}
}

func init() {
	var settings []map[string]float64
	for text := range strings.SplitSeq(os.Getenv("PACING_SETTINGS"), ";") {
		setting := map[string]float64{}
		for pair := range strings.SplitSeq(text, ",") {
			name, value, _ := strings.Cut(pair, "=")
			setting[name], _ = strconv.ParseFloat(value, 64)
		}
		settings = append(settings, setting)
	}
	current.Store(&settings[0])
	directory := os.Getenv("PACING_TRACE_DIRECTORY")
	if directory == "" {
		return
	}
	file, _ := os.OpenFile(directory+"/trace", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	go func() {
		var previousCPU int64
		for {
			start := time.Now().Truncate(period)
			current.Store(&settings[int(start.Unix()/2)%len(settings)])
			time.Sleep(time.Until(start.Add(period)))
			var usage syscall.Rusage
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
			cpu := usage.Utime.Nano() + usage.Stime.Nano()
			text := fmt.Sprintf("%d cpu.%s %d\n", start.Unix(), os.Args[1], cpu-previousCPU)
			previousCPU = cpu
			mutex.Lock()
			ended := hops
			hops = map[string]*hop{}
			mutex.Unlock()
			for name, h := range ended {
				slices.Sort(h.samples)
				text += fmt.Sprintf("%d %s %d %d %d\n", start.Unix(), name, h.count, h.samples[len(h.samples)/2], h.total)
			}
			_, _ = file.WriteString(text)
		}
	}()
}
