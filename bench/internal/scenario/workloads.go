package scenario

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/korimo/quoreg/bench/internal/deployment"
	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

func addHotRecord(dataset *loadgen.Dataset, _ float64) { dataset.HotRecordCount = 1 }

// measureHotRecord compares the other records without and with the hot record's traffic, at the same total rate.
func (e *experiment) measureHotRecord(ctx context.Context) error {
	baseline, err := e.runLoad(ctx, e.job.Durations.Phase, func(load *loadgen.Load) {
		load.HotReadShare, load.HotWriterCount = 0, 0
	})
	if err != nil {
		return err
	}
	e.addP99Metrics("base", baseline.GetClass("ordinary"))
	if err := e.measureClasses(ctx, "hot"); err != nil {
		return err
	}
	getWriteP99 := func(total *report.Window) float64 {
		return float64(total.GetClass(report.ClassOrdinary).Writes.GetQuantile(0.99))
	}
	if baseline.CountErrors() == 0 {
		e.result.AddMetric("w99_ratio", getWriteP99(&e.result.Report.Total)/getWriteP99(baseline))
	}
	return nil
}

// addLargeValues gives 1% of the records 16 KiB, and 1 MiB to as many as are written in one second, or to one.
func addLargeValues(dataset *loadgen.Dataset, rate float64) {
	writeRate := rate / (1 + loadgen.NewLoad(rate).ReadsPerWrite)
	dataset.LargeValueShare = 0.01
	dataset.MaxSizeRecordCount = max(1, int(float64(dataset.RecordCount)/max(writeRate, 1)))
}

func (e *experiment) measureLargeValues(ctx context.Context) error {
	return e.measureClasses(ctx, "large")
}

func (e *experiment) measureClasses(ctx context.Context, specialClass string) error {
	total, err := e.runLoad(ctx, e.job.Durations.Phase)
	if err != nil {
		return err
	}
	e.addP99Metrics("other", total.GetClass("ordinary"))
	e.addP99Metrics(specialClass, total.GetClass(specialClass))
	e.result.AddMetric("errors", float64(total.CountErrors()))
	return nil
}

// measureOverload offers twice the peak between two periods at the job's rate. It uses more sessions than any tuning,
// so that the excess reaches the system and does not only wait in the generator.
func (e *experiment) measureOverload(ctx context.Context) error {
	const sessionFactor = 8
	peak, err := e.measurePeak(ctx)
	if err != nil {
		return err
	}
	e.result.Tuning = peak.Tuning
	e.result.Tuning.ReaderCount *= sessionFactor
	e.result.Tuning.WriterCount *= sessionFactor
	run, err := e.startLoad(ctx, e.result.Tuning, e.job.Rate, 0, shortenBacklog)
	if err != nil {
		return err
	}
	runPhase := func(name string, rate float64, duration time.Duration) {
		run.BeginPhase(name)
		run.SetRate(rate)
		time.Sleep(duration)
	}
	runPhase("before", e.job.Rate, e.getWarmup()+e.job.Durations.Trial)
	runPhase("overload", 2*peak.Goodput, e.job.Durations.Phase)
	runPhase("recovery", e.job.Rate, time.Second)
	runPhase("after", e.job.Rate, e.job.Durations.Trial)
	e.result.Report = run.Stop()
	overload := &e.result.Report.Phases[1]
	e.result.AddMetric("goodput_%", 100*overload.GetGoodput()/peak.Goodput)
	e.result.AddMetric("write_%",
		100*float64(overload.Writes.CompletedCount)/float64(max(1, overload.CountCompletions())))
	e.addP99Metrics("after", &e.result.Report.Phases[3].Traffic)
	return errors.Join(e.addMemoryMetric("server_mb", e.deployment.ListPIDs()...),
		e.addMemoryMetric("client_mb", os.Getpid()))
}

func (e *experiment) addMemoryMetric(name string, pids ...int) error {
	peakBytes, err := deployment.ReadPeakRSSBytes(pids...)
	e.result.AddMetric(name, float64(peakBytes)/1e6)
	return err
}

// measureNode reports the highest RSS and disk use under load, and then the time from SIGKILL until a node serves.
func (e *experiment) measureNode(ctx context.Context) error {
	node := e.deployment.Cluster.Nodes[0]
	run, err := e.startLoad(ctx, e.result.Tuning, e.job.Rate, 0)
	if err != nil {
		return err
	}
	var diskBytes, peakDiskBytes int64
	for sampleIndex := 0; sampleIndex < 40 && err == nil; sampleIndex++ {
		time.Sleep(e.job.Durations.Phase / 10)
		diskBytes, err = sumFileSizes(node.DataDirectory)
		peakDiskBytes = max(peakDiskBytes, diskBytes)
	}
	e.result.Report = run.Stop()
	if err := errors.Join(err, e.addMemoryMetric("rss_mb", node.PID())); err != nil {
		return err
	}
	e.result.AddMetric("disk_mb", float64(peakDiskBytes)/1e6)
	killTime := time.Now()
	if err := errors.Join(node.Restart(ctx), node.WaitUntilReady(ctx)); err != nil {
		return err
	}
	e.result.AddMetric("restart_s", time.Since(killTime).Seconds())
	return e.addMemoryMetric("restart_rss_mb", node.PID())
}

// sumFileSizes ignores files that disappear meanwhile.
func sumFileSizes(directory string) (totalBytes int64, err error) {
	err = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			totalBytes += info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
	return totalBytes, err
}
