package loadgen

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/checker"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	// RewriteInterval is the time between two writes of a driver in the main job.
	RewriteInterval = 4 * time.Second
	// MaxRate is the highest Load.Rate. It selects a closed loop, which measures the peak: a request is sent as soon as
	// a session is free and Load.ReadsPerWrite allows it.
	MaxRate = 1e9

	minRate         = 1e-3
	maxRecordCount  = 90_000_000 // With the hot records of all generators, an index fits nameDigitCount.
	maxSessionCount = 1_000_000
	maxDuration     = 24 * time.Hour
	maxTTL          = 365 * maxDuration
)

// Dataset describes the records. Start from NewDataset.
type Dataset struct {
	NamePrefix string
	// NameBytes, unless zero, is the length to which leading zeros in the number extend a name.
	NameBytes int
	// RecordCount is the number of drivers of all generators together.
	RecordCount int
	ValueBytes  int
	// RegionCount, if positive, gives the name of each driver the hash tag of one of that many regions.
	RegionCount int
	// RunID distinguishes the values of different runs. Zero selects a random one. Generators that divide regions read
	// each other's records, and need the same RunID.
	RunID uint64
	// HasTimestamps makes every write, those of the preload included, a PutAt with the time at which it is sent.
	HasTimestamps bool
	// TTL, unless zero, is that of every write.
	TTL time.Duration
	// ZipfExponent is the skew of reads; 0 is uniform.
	ZipfExponent float64
	// HotRecordCount is the number of additional records of each generator that have concurrent writers.
	HotRecordCount int
	// LargeValueShare of the records have LargeValueBytes, and MaxSizeRecordCount of each generator have 1 MiB.
	LargeValueShare    float64
	LargeValueBytes    int
	MaxSizeRecordCount int
	// SampleCount limits the records, other than hot ones, whose histories porcupine checks.
	SampleCount int
	// Generator GeneratorIndex of GeneratorCount takes an equal share of the records and of Load.Rate.
	GeneratorIndex, GeneratorCount int
}

// NewDataset returns the records of the main job.
func NewDataset(recordCount int) Dataset {
	return Dataset{
		NamePrefix: "bench/", RecordCount: recordCount, ValueBytes: 100, ZipfExponent: 0.9, LargeValueBytes: 16 << 10,
		SampleCount: 256, GeneratorCount: 1,
	}
}

// Shape says how operations form requests.
type Shape struct {
	// SessionCount is the number of goroutines or connections. Each has at most one request in flight.
	SessionCount int
	// BatchSize, if above 1, lets up to that many operations share a request. Each has its own scheduled time, so the
	// wait for the batch, at most BatchDelay, is part of its latency.
	BatchSize  int
	BatchDelay time.Duration
	// GroupSize, if above 1 and there is no batching, is the mean number of operations that are scheduled together as
	// one request. SingleShare of the requests have one operation instead. In a batch of reads with regions, each
	// GroupSize names have a region of their own.
	GroupSize   int
	SingleShare float64
	// WakeDelay is how long a ready request waits for a busy session to finish before an idle one is woken. The wait
	// counts as latency. It saves most wakeups of blocking single calls, and is off because it raises their latency
	// far below the peak; the peer comparison tries it (journal/load-generator.md).
	WakeDelay time.Duration
}

// divideSessions returns the shape of part index of partCount, which has at least one session.
func (s Shape) divideSessions(index, partCount int) Shape {
	s.SessionCount = max(1, (s.SessionCount+index)/partCount)
	return s
}

// Phase is a named time window, which lasts until the next one starts.
type Phase struct {
	Name  string
	Start time.Duration
}

// Period is a half-open range of times since the start of the measurement.
type Period struct{ Start, End time.Duration }

// Contains reports whether moment is in the period.
func (p Period) Contains(moment time.Duration) bool { return moment >= p.Start && moment < p.End }

// Watchers describes the watches of one generator.
type Watchers struct {
	// AllCount watchers follow every record, and RegionCount watchers one region each.
	AllCount, RegionCount int
	// NameCount drivers are watched by name.
	NameCount int
}

// Load describes the traffic of one run. Start from NewLoad.
type Load struct {
	// Rate is the operations per second of all generators together, without the writes of hot records.
	Rate float64
	// GetRateFactor returns the positive factor by which Rate is multiplied at a time of the measurement.
	GetRateFactor func(moment time.Duration) float64
	ReadsPerWrite float64
	Reads, Writes Shape
	// RotateSessions uses all sessions in turn, as separate workers would. Otherwise the most recently used idle
	// session is next, as in a pool.
	RotateSessions bool
	// HotReadShare of the reads go to the hot records. Each has HotWriterCount writers, which all write at the same
	// instants, HotWriteInterval apart.
	HotReadShare     float64
	HotWriterCount   int
	HotWriteInterval time.Duration
	// HotPeriod is the part of the run in which the hot records have traffic.
	HotPeriod Period
	// StartTime, unless zero, is when the measurement starts. Traffic is checked but not measured for Warmup before it.
	StartTime time.Time
	Warmup    time.Duration
	// Duration is the length of the measurement. Zero means until Run.Stop.
	Duration time.Duration
	// MaxBacklog is how long an operation may wait for a session before it is dropped and counted as an error.
	MaxBacklog time.Duration
	// Phases lists phases in ascending order. Run.BeginPhase adds more.
	Phases []Phase
	// WriteTargets, if set, receive the writes in place of the run's target. They divide the name hashes into equal
	// ranges, and Writes.SessionCount among them.
	WriteTargets []target.Target
	// RegionTargets, if set, replace the run's target and WriteTargets for a dataset with regions. Each serves an equal
	// range of the drivers, and so a few regions or a part of one, with an equal share of the sessions.
	RegionTargets []target.Target
	// RegionReadTarget, if set, receives the reads of RegionTargets, which then need to hold only their own drivers.
	RegionReadTarget target.Target
	// StadiumPeriod is the part of the run in which the region of Generator.PlaceStadium has 10 times its reads.
	StadiumPeriod Period
	// Watchers need targets that are target.Watchable. They have their snapshots before the warmup.
	Watchers Watchers
	// OnSecond, if set, receives each second shortly after its end, without the operations that are still in flight.
	// It must not retain the argument.
	OnSecond func(second *report.Window)
}

// NewLoad returns the traffic of the main job: single writes, and three times as many reads, singly and in groups.
func NewLoad(rate float64) Load {
	return Load{
		Rate: rate, ReadsPerWrite: 3, MaxBacklog: 2 * time.Second,
		Reads: Shape{SessionCount: 4096, GroupSize: 20, SingleShare: 0.5}, Writes: Shape{SessionCount: 4096},
		HotReadShare: 0.5, HotWriterCount: 8, HotWriteInterval: 20 * time.Millisecond,
		HotPeriod: Period{-maxDuration, maxDuration}, GetRateFactor: func(time.Duration) float64 { return 1 },
	}
}

// GetBurstFactor is a Load.GetRateFactor with a mean of 1, whose rate is twice the mean for 100 ms of every 500 ms.
func GetBurstFactor(moment time.Duration) float64 {
	const burstPeriod, burstDuration = 500 * time.Millisecond, 100 * time.Millisecond
	if (moment+maxDuration)%burstPeriod < burstDuration { // The addition makes the times of the warmup positive.
		return 2
	}
	return float64(burstPeriod-2*burstDuration) / float64(burstPeriod-burstDuration)
}

func checkRange[Number int | float64 | time.Duration](parameter string, value, lowest, highest Number) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("%w: %s is %v, expected %v to %v", register.ErrInvalidArgument, parameter, value, lowest, highest)
}

// Validate returns ErrInvalidArgument for the first parameter that is out of range.
func (d Dataset) Validate() error {
	return cmp.Or(
		checkRange("name prefix length", len(d.NamePrefix), 0, register.MaxNameBytes-d.getMinSuffixBytes()),
		checkRange("name size", d.getNameBytes(), len(d.NamePrefix)+d.getMinSuffixBytes(), register.MaxNameBytes),
		checkRange("generator count", d.GeneratorCount, 1, 10_000),
		checkRange("generator index", d.GeneratorIndex, 0, d.GeneratorCount-1),
		checkRange("record count", d.RecordCount, d.GeneratorCount, maxRecordCount),
		checkRange("region count", d.RegionCount, 0, min(d.RecordCount, maxRegionCount)),
		checkRange("value size", d.ValueBytes, checker.MinValueBytes, register.MaxValueBytes),
		checkRange("TTL", d.TTL, 0, maxTTL),
		checkRange("Zipf exponent", d.ZipfExponent, 0, 10),
		checkRange("hot record count", d.HotRecordCount, 0, 1000),
		checkRange("large value share", d.LargeValueShare, 0, 1),
		checkRange("large value size", d.LargeValueBytes, checker.MinValueBytes, register.MaxValueBytes),
		checkRange("count of 1 MiB records", d.MaxSizeRecordCount, 0, d.RecordCount/max(d.GeneratorCount, 1)),
		checkRange("sample count", d.SampleCount, 1, 100_000),
	)
}

func (s Shape) validate(kind string, minSessionCount int) error {
	return cmp.Or(
		checkRange(kind+" session count", s.SessionCount, minSessionCount, maxSessionCount),
		checkRange(kind+" batch size", s.BatchSize, 0, register.MaxNamesPerRequest),
		checkRange(kind+" batch delay", s.BatchDelay, 0, time.Second),
		checkRange(kind+" group size", s.GroupSize, 0, register.MaxNamesPerRequest*4/5),
		checkRange("share of single "+kind+"s", s.SingleShare, 0, 1),
	)
}

// Validate returns ErrInvalidArgument for parameters that are out of range.
func (l Load) Validate() error {
	failures := []error{
		checkRange("rate", l.Rate, minRate, MaxRate),
		checkRange("reads per write", l.ReadsPerWrite, 0, 1e6),
		l.Reads.validate("read", 1), l.Writes.validate("write", max(len(l.WriteTargets), 1)),
		checkRange("hot read share", l.HotReadShare, 0, 1),
		checkRange("hot writer count", l.HotWriterCount, 0, 1000),
		checkRange("hot write interval", l.HotWriteInterval, time.Microsecond, maxDuration),
		checkRange("count of watchers of all records", l.Watchers.AllCount, 0, 1000),
		checkRange("count of watchers of regions", l.Watchers.RegionCount, 0, maxSessionCount),
		checkRange("warmup", l.Warmup, 0, maxDuration),
		checkRange("duration", l.Duration, 0, maxDuration),
		checkRange("maximum backlog", l.MaxBacklog, max(l.Reads.BatchDelay, l.Writes.BatchDelay)+time.Millisecond,
			maxDuration),
	}
	var earliest time.Duration
	for _, phase := range l.Phases {
		failures = append(failures, checkRange(fmt.Sprintf("start of phase %q", phase.Name), phase.Start, earliest,
			cmp.Or(l.Duration, maxDuration)))
		earliest = phase.Start
	}
	return errors.Join(failures...)
}
