package main

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen"
)

// asyncSessionCount lets 4,000 requests per second take 64 ms each.
const asyncSessionCount = 256

// Sessions per gateway or client with --regions. Each sends its own batch of writes every 1 ms, which may take 50 ms.
const (
	minRegionSessionCount     = 4
	minRegionBatchWriterCount = 50
)

// datasetFlags describes the records of the bench command.
type datasetFlags struct {
	Records         int           `default:"${default_records}" help:"Number of drivers, each with one record."`
	Regions         int           `placeholder:"N" help:"Give each driver the hash tag of one of N regions. Each gateway or client then serves its own regions."`
	NamePrefix      string        `default:"bench/" help:"Prefix of the names that the run overwrites. Eight digits follow it."`
	NameSize        byteCount     `placeholder:"SIZE" help:"Extend the names to this size with leading zeros."`
	ValueSize       byteCount     `default:"100" help:"Size of a value, from 16 bytes to 1 MiB."`
	Timestamps      bool          `help:"Write with PutAt or QUOREG.SETAT."`
	TTL             time.Duration `name:"ttl" placeholder:"DURATION" help:"Let every written value expire after this time. An earlier absence is a wrong answer."`
	Zipf            float64       `default:"0.9" help:"Zipf exponent of reads; 0 is uniform."`
	LargeValueShare float64       `placeholder:"FRACTION" help:"Fraction of the records that have --large-value-size."`
	LargeValueSize  byteCount     `default:"16KiB" help:"Size of a large value."`
	MaxSizeRecords  int           `placeholder:"N" help:"Number of records per generator whose values have 1 MiB."`
	SampledRecords  int           `default:"256" help:"Most records per generator, besides hot ones, whose histories porcupine checks."`
}

// buildDataset takes the --start-at that the generators of a run share.
func (f datasetFlags) buildDataset(start startTime) loadgen.Dataset {
	dataset := loadgen.Dataset{
		NamePrefix: f.NamePrefix, NameBytes: int(f.NameSize), RecordCount: f.Records, ValueBytes: int(f.ValueSize),
		ZipfExponent: f.Zipf, LargeValueShare: f.LargeValueShare, LargeValueBytes: int(f.LargeValueSize),
		MaxSizeRecordCount: f.MaxSizeRecords, SampleCount: f.SampledRecords, HasTimestamps: f.Timestamps,
		TTL: f.TTL, RegionCount: f.Regions, GeneratorCount: 1,
	}
	if f.Regions > 0 && !start.time.IsZero() {
		dataset.RunID = uint64(start.time.UnixNano())
	}
	return dataset
}

// trafficFlags describes the traffic of the bench command.
type trafficFlags struct {
	Rate             *float64      `placeholder:"OPS" help:"Reads and writes per second (default: each driver writes every 4 s)."`
	Bursts           bool          `help:"Send twice the mean rate for 100 ms of every 500 ms."`
	ReadsPerWrite    float64       `default:"3" help:"Names read per write."`
	Duration         time.Duration `default:"10s" help:"Length of the measurement."`
	Warmup           time.Duration `default:"${default_warmup}" help:"Unmeasured traffic before the measurement."`
	StartAt          startTime     `placeholder:"TIME" help:"Start of the measurement, in RFC 3339 or Unix seconds. Required with several generators."`
	Mode             keyword       `default:"${default_mode}" enum:"mixed,groups,single,batch,async" help:"Requests: mixed (single reads and groups), groups, single, batch or async."`
	GroupSize        int           `default:"20" help:"Mean number of names in a group of reads."`
	ReadBatchSize    int           `placeholder:"N" help:"Most reads per GetMany, MGET or pipeline (default: 2048 in batch mode, else no batching)."`
	WriteBatchSize   int           `placeholder:"N" help:"Most writes per PutMany or pipeline (default: 2048 in batch mode, 50 for gateways in modes mixed and groups, else 1)."`
	BatchDelay       time.Duration `default:"1ms" help:"Longest wait for a batch to fill. It counts as latency."`
	Readers          int           `placeholder:"N" help:"Reading goroutines or connections (default: 16 in batch mode, 256 in async mode, else 4096 goroutines or 256 connections; 3000 in the acceptance test)."`
	Writers          int           `placeholder:"N" help:"Writing goroutines or connections (default: 32 with batching, else as for --readers; 500 connections or 16000 goroutines in the acceptance test)."`
	HotWriters       int           `default:"8" help:"Concurrent writers of each hot record."`
	HotWriteInterval time.Duration `default:"20ms" help:"Time between two writes of each of those writers."`
	MaxBacklog       time.Duration `default:"2s" help:"Longest wait for a free goroutine or connection. After it, an operation counts as an error."`
	WatchAll         int           `placeholder:"N" help:"Watchers of all records, per generator."`
	WatchRegions     int           `placeholder:"N" help:"Watchers of one region each, per generator. Needs --regions."`
	WatchNames       int           `placeholder:"N" help:"Drivers that are watched by name, per generator. 100 share a connection or a Watch."`
}

func (f trafficFlags) validateTraffic(usesGateways, hasTimestamps bool) error {
	switch {
	case f.Mode == "async" && (usesGateways || hasTimestamps):
		return errors.New("--mode=async needs Go clients, and has no --timestamps")
	case !f.StartAt.time.IsZero() && time.Until(f.StartAt.time) < f.Warmup:
		return fmt.Errorf("--start-at=%s: expected a future time that allows for the preload and --warmup",
			f.StartAt.time.Format(time.RFC3339))
	}
	return nil
}

func (f trafficFlags) buildLoad(recordCount int, usesGateways bool) loadgen.Load {
	load := loadgen.NewLoad(float64(recordCount) * (1 + f.ReadsPerWrite) / loadgen.RewriteInterval.Seconds())
	if f.Rate != nil {
		load.Rate = *f.Rate
	}
	load.ReadsPerWrite = f.ReadsPerWrite
	load.Duration = f.Duration
	load.Warmup = f.Warmup
	load.StartTime = f.StartAt.time
	load.HotWriterCount, load.HotWriteInterval = f.HotWriters, f.HotWriteInterval
	load.MaxBacklog, load.RotateSessions = f.MaxBacklog, usesGateways
	load.Watchers = loadgen.Watchers{AllCount: f.WatchAll, RegionCount: f.WatchRegions, NameCount: f.WatchNames}
	if f.Bursts {
		load.GetRateFactor = loadgen.GetBurstFactor
	}

	reads, writes := &load.Reads, &load.Writes
	reads.GroupSize, reads.BatchDelay, writes.BatchDelay = f.GroupSize, f.BatchDelay, f.BatchDelay
	if usesGateways {
		reads.SessionCount, writes.SessionCount, writes.BatchSize = 256, 256, 50
	}
	switch f.Mode {
	case "groups":
		reads.SingleShare = 0
	case "single":
		reads.SingleShare, writes.BatchSize = 1, 1
	case "batch", "async":
		reads.SessionCount, reads.BatchSize, writes.BatchSize, reads.SingleShare = 16, 2048, 2048, 1
	}
	if f.Mode == "async" { // A session only collects the callbacks of the calls that were due together.
		reads.SessionCount, reads.BatchDelay, writes.BatchDelay = asyncSessionCount, 0, 0
	}
	reads.BatchSize = cmp.Or(f.ReadBatchSize, reads.BatchSize)
	writes.BatchSize = cmp.Or(f.WriteBatchSize, writes.BatchSize)
	if f.Mode == "async" {
		writes.SessionCount = asyncSessionCount
	} else if writes.BatchSize > 1 {
		writes.SessionCount = 32
	}
	reads.SessionCount = cmp.Or(f.Readers, reads.SessionCount)
	writes.SessionCount = cmp.Or(f.Writers, writes.SessionCount)
	return load
}

// raiseRegionSessionCounts adapts the default session counts to coordinatorCount gateways or clients, which do not
// share their sessions if each serves its own regions.
func (f trafficFlags) raiseRegionSessionCounts(load *loadgen.Load, coordinatorCount int) {
	writerCount := minRegionSessionCount
	if load.Writes.BatchSize > 1 {
		writerCount = minRegionBatchWriterCount
	}
	load.Reads.SessionCount = cmp.Or(f.Readers, max(load.Reads.SessionCount, minRegionSessionCount*coordinatorCount))
	load.Writes.SessionCount = cmp.Or(f.Writers, max(load.Writes.SessionCount, writerCount*coordinatorCount))
}

// startTime is a time in RFC 3339 format or in Unix seconds.
type startTime struct{ time time.Time }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *startTime) UnmarshalText(text []byte) error {
	trimmed := strings.ToUpper(strings.TrimSpace(string(text)))
	if seconds, err := strconv.ParseUint(trimmed, 10, 32); err == nil {
		s.time = time.Unix(int64(seconds), 0)
	} else if parsed, err := time.Parse(time.RFC3339, trimmed); err == nil {
		s.time = parsed
	} else {
		return fmt.Errorf("invalid time %q: expected Unix seconds or RFC 3339, such as 2030-01-31T12:00:00Z", text)
	}
	return nil
}

// phaseFlag is NAME=START.
type phaseFlag loadgen.Phase

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *phaseFlag) UnmarshalText(text []byte) (err error) {
	name, start, _ := strings.Cut(string(text), "=")
	p.Name = strings.TrimSpace(name)
	p.Start, err = time.ParseDuration(strings.TrimSpace(start))
	if err != nil || p.Name == "" {
		return fmt.Errorf("invalid phase %q: expected NAME=START, such as pause=10s", text)
	}
	return nil
}
