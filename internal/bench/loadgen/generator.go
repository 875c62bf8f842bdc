// Package loadgen generates the open-loop traffic of drivers and dispatchers, and checks every answer.
//
// Call New, Preload, then Start and Wait for each run, and Verify last.
package loadgen

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/bench/loadgen/checker"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
)

// Parameters of the preload and the read-back.
const (
	sweepSessionCount   = 8
	sweepBatchSize      = 1000
	sweepBatchBytes     = 512 << 10
	sweepAttemptCount   = 8
	sweepFirstBackoff   = 20 * time.Millisecond
	historyCheckTimeout = time.Minute
)

// Generator owns a set of records, which nothing else may write. Its methods must not run concurrently with each
// other or with a Run. Its targets may differ if they reach the same store.
type Generator struct {
	// OnProgress, if set, is called concurrently with the finished fraction of Preload and of the read-back of Verify.
	OnProgress func(fraction float64)

	records *recordSet
	checker *checker.Checker
}

// New returns a generator for dataset.
func New(dataset Dataset) (*Generator, error) {
	if err := dataset.Validate(); err != nil {
		return nil, err
	}
	records := newRecordSet(dataset)
	generator := &Generator{
		records: records,
		checker: checker.New(records.driverCount, dataset.HotRecordCount, dataset.SampleCount, records.getName),
	}
	generator.checker.SetTTL(dataset.TTL, int64(readClock()))
	if dataset.RunID != 0 {
		generator.checker.ShareRun(dataset.RunID, uint32(records.drivers.start))
	}
	return generator, nil
}

// MarkAffected makes later runs report the ordinary records that isAffected selects as the class "affected".
func (g *Generator) MarkAffected(isAffected func(name string) bool) {
	for index := range uint32(g.records.driverCount) {
		if g.records.getClass(index) == classOrdinary && isAffected(g.records.getName(index)) {
			g.records.setClass(int(index), classAffected)
		}
	}
	for region := range g.records.dataset.RegionCount {
		if isAffected(g.records.formatName(g.records.regions.getDrivers(region).start)) {
			g.records.regions.classes[region] = classAffected
			g.records.enableClasses() // Every generator reads the region, so it reports classes.
		}
	}
}

// PlaceStadium gives the class "stadium" to the largest region that MarkAffected has selected, and returns its index
// and its number of drivers.
func (g *Generator) PlaceStadium() (region, driverCount int, err error) {
	records := g.records
	region = slices.Index(records.regions.classes, classAffected)
	if region < 0 {
		return 0, 0, errors.New("the affected group has no region")
	}
	records.regions.classes[region] = classStadium
	drivers := records.regions.getDrivers(region)
	own := drivers.intersect(records.drivers)
	for number := own.start; number < own.end; number++ {
		if index := number - records.drivers.start; records.getClass(uint32(index)) == classAffected {
			records.setClass(index, classStadium)
		}
	}
	return region, drivers.getLength(), nil
}

// PlaceHotRecords renames the hot records until isSelected accepts their names. It must precede Preload.
func (g *Generator) PlaceHotRecords(isSelected func(name string) bool) {
	g.records.placeHotRecords(isSelected)
}

// Preload writes every record, which replaces the data of any previous generator.
func (g *Generator) Preload(ctx context.Context, store target.Target) error {
	if _, err := g.sweepRecords(ctx, store, true); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	return nil
}

// Verify reads every record back, checks the sampled histories, and returns the verdict on all answers since New.
func (g *Generator) Verify(ctx context.Context, store target.Target) (verdict report.Verdict) {
	var err error
	verdict.ReadBackCount, err = g.sweepRecords(ctx, store, false)
	if err != nil {
		verdict.IncompleteChecks = append(verdict.IncompleteChecks, "read-back: "+err.Error())
	}
	verdict.CheckedHistoryCount, err = g.checker.CheckHistories(historyCheckTimeout)
	if err != nil {
		verdict.IncompleteChecks = append(verdict.IncompleteChecks, err.Error())
	}
	verdict.ViolationCount, verdict.Violations = g.checker.GetViolations()
	verdict.IsCorrect = verdict.ViolationCount == 0 && len(verdict.IncompleteChecks) == 0
	return verdict
}

func (g *Generator) openCaller(ctx context.Context, store target.Target, sessionIndex int) (caller, error) {
	session, err := store.OpenSession(ctx, sessionIndex)
	return caller{records: g.records, checker: g.checker, session: session}, err
}

// sweepRecords writes or reads every record, and returns the number that succeeded.
func (g *Generator) sweepRecords(ctx context.Context, store target.Target, isWrite bool) (int, error) {
	totalCount, batchSize := g.records.totalCount, min(sweepBatchSize, g.records.countFittingValues(sweepBatchBytes))
	var finishedCount atomic.Int64
	tasks, ctx := errgroup.WithContext(ctx)
	for sessionIndex := range sweepSessionCount {
		tasks.Go(func() error {
			sender, err := g.openCaller(ctx, store, sessionIndex)
			if err != nil {
				return err
			}
			defer sender.session.Close()
			for start := sessionIndex * batchSize; start < totalCount; start += sweepSessionCount * batchSize {
				count := min(batchSize, totalCount-start)
				sender.operations = resizeSlice(sender.operations, count)
				for offset := range count {
					sender.operations[offset].recordIndex = g.records.getIndexInWriteOrder(start + offset)
				}
				if err := sendWithRetries(ctx, &sender, isWrite); err != nil {
					return err
				}
				if finished := finishedCount.Add(int64(count)); g.OnProgress != nil {
					g.OnProgress(float64(finished) / float64(totalCount))
				}
			}
			return nil
		})
	}
	err := tasks.Wait()
	return int(finishedCount.Load()), err
}

// sendWithRetries repeats the failed operations. A repeated write has a new version.
func sendWithRetries(ctx context.Context, sender *caller, isWrite bool) error {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		if _, err := sender.sendRequest(isWrite, readClock()); err == nil || attempt == sweepAttemptCount-1 {
			return err
		}
		sender.operations = slices.DeleteFunc(sender.operations, func(sent operation) bool { return !sent.hasFailed })
		time.Sleep(sweepFirstBackoff << attempt)
	}
	return ctx.Err()
}
