// Package xp switches settings every 2 s of a run, and records a histogram per setting and stage.
package xp

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type histogram [256]atomic.Uint32

type setting struct {
	values     map[string]float64
	histograms sync.Map
}

var (
	settings    []*setting
	current     atomic.Pointer[setting]
	isRecording atomic.Bool
)

// K returns the current value of a parameter.
func K(name string, fallback float64) float64 {
	if value, exists := current.Load().values[name]; exists {
		return value
	}
	return fallback
}

// D is K for milliseconds.
func D(name string, fallback float64) time.Duration { return time.Duration(K(name, fallback) * 1e6) }

// R records the duration of a stage.
func R(name string, duration time.Duration) {
	if !isRecording.Load() {
		return
	}
	histograms := &current.Load().histograms
	found, exists := histograms.Load(name)
	if !exists {
		found, _ = histograms.LoadOrStore(name, new(histogram))
	}
	found.(*histogram)[min(int(16*math.Log(1+max(float64(duration), 0)/1e3)), 255)].Add(1)
}

func init() {
	for _, text := range strings.Split(os.Getenv("XP"), "/") {
		parsed := &setting{values: map[string]float64{}}
		for _, pair := range strings.Split(text, ",") {
			if name, value, isPair := strings.Cut(pair, "="); isPair {
				parsed.values[name], _ = strconv.ParseFloat(value, 64)
			}
		}
		settings = append(settings, parsed)
	}
	current.Store(settings[0])
	startTime, _ := strconv.ParseInt(os.Getenv("XPT"), 10, 64)
	seconds, _ := strconv.ParseInt(os.Getenv("XPD"), 10, 64)
	if startTime == 0 {
		return
	}
	go func() {
		for index := int64(0); 2*index < seconds; index++ {
			time.Sleep(time.Until(time.Unix(startTime+2*index, 0).Add(-50 * time.Millisecond)))
			applyScheduling(settings[int(index)%len(settings)])
			isRecording.Store(true)
		}
		time.Sleep(time.Until(time.Unix(startTime+seconds, 0).Add(-50 * time.Millisecond)))
		isRecording.Store(false)
		var result []map[string]map[int]uint32
		for _, recorded := range settings {
			stages := map[string]map[int]uint32{}
			for name, found := range recorded.histograms.Range {
				counts := map[int]uint32{}
				for index := range found.(*histogram) {
					if count := found.(*histogram)[index].Load(); count > 0 {
						counts[index] = count
					}
				}
				stages[name.(string)] = counts
			}
			result = append(result, stages)
		}
		encoded, _ := json.Marshal(result)
		_ = os.WriteFile(fmt.Sprintf("%s/%d.json", os.Getenv("XPO"), os.Getpid()), encoded, 0o644)
	}()
}
