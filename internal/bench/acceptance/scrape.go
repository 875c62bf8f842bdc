package acceptance

import (
	"context"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

const (
	stageBucketPrefix  = "quoreg_gateway_stage_duration_seconds_bucket{"
	commitBucketPrefix = "quoreg_node_store_duration_seconds_bucket{"
	// pointsPerBucket is the number of evenly spaced durations that stand for the samples of a server's bucket.
	pointsPerBucket = 4
)

var bucketLabelPattern = regexp.MustCompile(`\{(?:operation="(\w+)",stage="(\w+)",)?le="(.+)"\}`)

// metricSums holds the increase of some series of /metrics, summed over processes.
type metricSums struct {
	syncCount float64
	// bucketSeries lists the keys of bucketCounts in the servers' order, in which the bounds of a histogram ascend.
	bucketSeries []string
	bucketCounts map[string]float64
}

// metricScraper holds the last value of each series of each process ID.
type metricScraper map[int]counterSet[string]

// addIncrease adds the increase since the previous call, unless the process is paused or does not answer.
func (s metricScraper) addIncrease(ctx context.Context, sums *metricSums, pid int, httpAddress string) {
	if readStat(pid).State == "T" {
		return
	}
	metrics, _ := fetchHTTP(ctx, httpAddress, "/metrics", statusTimeout)
	if s[pid] == nil {
		s[pid] = counterSet[string]{}
	}
	sums.addMetrics(string(metrics), s[pid])
}

func (s *metricSums) addMetrics(metrics string, counters counterSet[string]) {
	for line := range strings.Lines(metrics) {
		series, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		isBucket := strings.HasPrefix(series, stageBucketPrefix) || strings.HasPrefix(series, commitBucketPrefix)
		if !isBucket && series != "quoreg_node_commits_total" && series != "quoreg_relay_commits_total" {
			continue
		}
		series = strings.Clone(series) // A key must not retain metrics.
		total, _ := strconv.ParseFloat(text, 64)
		increase := counters.update(series, total)
		if !isBucket {
			s.syncCount += increase
			continue
		}
		if _, exists := s.bucketCounts[series]; !exists {
			s.bucketSeries = append(s.bucketSeries, series)
		}
		s.bucketCounts[series] += increase
	}
}

// buildStages converts the cumulative buckets. A sample in an unbounded bucket counts as that bucket's lower bound.
func (s *metricSums) buildStages() (stages report.Stages) {
	var lowerBound, lowerCount float64
	for _, series := range s.bucketSeries {
		labels := bucketLabelPattern.FindStringSubmatch(series)
		if labels == nil {
			continue
		}
		stage, isWrite := labels[2], labels[1] != "read"
		if stage == "" {
			stage = report.StageCommit
		}
		upperBound, _ := strconv.ParseFloat(labels[3], 64)
		isLast := math.IsInf(upperBound, 1)
		if isLast {
			upperBound = lowerBound
		}
		count := uint64(max(0, s.bucketCounts[series]-lowerCount))
		for index := range uint64(pointsPerBucket) {
			seconds := lowerBound + (upperBound-lowerBound)*(float64(index)+0.5)/pointsPerBucket
			if share := (count + index) / pointsPerBucket; share > 0 {
				stages.GetSeries(stage, isWrite).RecordLatency(time.Duration(seconds*float64(time.Second)), share)
			}
		}
		lowerBound, lowerCount = upperBound, s.bucketCounts[series]
		if isLast {
			lowerBound, lowerCount = 0, 0
		}
	}
	return stages
}

// scrapeServers returns the increase of the metrics of this machine's servers since the previous call.
func (m *machine) scrapeServers(ctx context.Context, scraper metricScraper) *metricSums {
	sums := &metricSums{bucketCounts: map[string]float64{}}
	for _, gateway := range m.gateways {
		if gateway.IsRunning() {
			scraper.addIncrease(ctx, sums, gateway.PID(), gateway.HTTPAddress)
		}
	}
	for _, current := range m.supervisors {
		for _, pid := range current.listRelayPIDs() {
			scraper.addIncrease(ctx, sums, pid, current.nodes.getHTTPAddress(current.nodes.count))
		}
		for index := range current.nodes.count {
			for _, pid := range current.listPIDs(formatNodeName(index)) {
				scraper.addIncrease(ctx, sums, pid, current.nodes.getHTTPAddress(index))
			}
		}
	}
	return sums
}
