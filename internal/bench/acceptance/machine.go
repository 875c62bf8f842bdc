package acceptance

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/platform/process"
)

const (
	pollInterval = 20 * time.Millisecond
	// waitTimeout bounds each wait for a server or for another machine.
	waitTimeout = 2 * time.Minute
)

// machine is one machine's part of a test.
type machine struct {
	config   Config
	schedule schedule
	// hosts are those of all machines.
	hosts            []*nodeHost
	firstGatewayPort int

	directory, logDirectory, certificateDirectory string
	// credentials are those of a client, or nil without TLS.
	credentials *security.Credentials
	group       *process.Group
	supervisors []*supervisor
	// spare is the element of supervisors that replaces getLostHost, if that is local.
	spare    *supervisor
	gateways []*localcluster.Server
	throttle *diskThrottle
	cleanups []func()

	// startTime is the start of the measurement.
	startTime time.Time
	// faults is a copy of schedule.faults that receives their measurements.
	faults []report.Fault
	tasks  sync.WaitGroup
	mutex  sync.Mutex
	// failures describes the tasks that failed, which make the test incomplete.
	failures []string
}

// Run runs this machine's part of the test that config describes, and removes its processes and data. config must be
// valid. report.Merge combines the results of a fleet.
func Run(ctx context.Context, config Config) (*report.Report, error) {
	m := &machine{config: config, schedule: planSchedule(&config), startTime: config.Load.StartTime}
	defer m.cleanUp()
	if err := m.deployNodes(ctx); err != nil {
		return nil, err
	}
	measure := m.measureWorker
	if m.getWorkerIndex() < 0 {
		measure = m.measureNodes
	}
	result, err := measure(ctx)
	if err := cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	m.waitForWorkers(ctx)
	m.finishReport(result)
	return result, nil
}

func (m *machine) deployNodes(ctx context.Context) error {
	if err := m.planAddresses(); err != nil {
		return err
	}
	if err := m.prepareFiles(); err != nil {
		return err
	}
	return m.startCluster(ctx)
}

func (m *machine) cleanUp() {
	for _, cleanup := range slices.Backward(m.cleanups) {
		cleanup()
	}
}

func (m *machine) printProgress(line string) { fmt.Fprintln(m.config.Progress, line) }

func (m *machine) hasFault(name string) bool { return slices.Contains(m.config.FaultNames, name) }

func (m *machine) prepareFiles() (err error) {
	m.directory, err = os.MkdirTemp(m.config.DataDirectory, "quoreg-acceptance-")
	if err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	removeDirectory, err := process.RegisterRemoval(m.directory)
	if err != nil {
		return err
	}
	m.cleanups = append(m.cleanups, removeDirectory)
	m.logDirectory = cmp.Or(m.config.OutputDirectory, m.directory)
	if err := os.MkdirAll(m.logDirectory, 0o755); err != nil {
		return fmt.Errorf("--output-dir: %w", err)
	}
	if m.hasFault(faultSlowDisk) && len(m.listLocalHosts(faultyZone)) > 0 {
		m.throttle, err = newDiskThrottle(m.directory)
		if err != nil {
			return fmt.Errorf("--faults=%s needs root and a --data-dir on a block device: %w", faultSlowDisk, err)
		}
		m.cleanups = append(m.cleanups, m.throttle.remove)
	}
	return m.prepareCertificates()
}

func (m *machine) prepareCertificates() (err error) {
	if !m.config.UsesTLS {
		return nil
	}
	m.certificateDirectory = m.config.Fleet.CertificateDirectory
	if m.certificateDirectory == "" {
		m.certificateDirectory = filepath.Join(m.directory, "certs")
		requests := certificates.NewStandardRequests(nil, time.Now().AddDate(0, 1, 0))
		if err := certificates.Generate(m.certificateDirectory, requests...); err != nil {
			return err
		}
	}
	m.credentials, err = security.Load(m.getTLSFiles("client"))
	if err != nil {
		return fmt.Errorf("--certs: %w", err)
	}
	return nil
}

// measureNodes is measureWorker for a machine without a generator, which has no answer to check.
func (m *machine) measureNodes(ctx context.Context) (*report.Report, error) {
	if lateness := time.Since(m.startTime); lateness > 0 {
		return nil, fmt.Errorf("--start-at is %v too early to start the nodes", lateness.Round(time.Millisecond))
	}
	return &report.Report{
		StartTime: m.startTime.UTC(), Verdict: report.Verdict{IsCorrect: true}, Seconds: m.runSchedule(ctx),
		Total: report.Window{Name: "total", DurationSeconds: float64(m.schedule.totalSeconds)},
	}, nil
}

// runSchedule injects the faults, and returns the Usage and RoundTrips of each second.
func (m *machine) runSchedule(ctx context.Context) []report.Window {
	m.printProgress(fmt.Sprintf("Ready. The measurement starts in %v and takes %d s.",
		time.Until(m.startTime).Round(time.Second), m.schedule.totalSeconds))
	seconds := make([]report.Window, m.schedule.totalSeconds)
	for index := range seconds {
		seconds[index] = report.Window{StartSeconds: float64(index), DurationSeconds: 1}
	}
	m.startTask("measure CPU time", func() error { return m.measureCPU(ctx, seconds) })
	m.startTask("sample the nodes", func() error { return m.sampleNodes(ctx, seconds) })
	if m.config.Fleet.isEnabled() && m.getWorkerIndex() >= 0 {
		m.tasks.Go(func() { m.measureRoundTrips(ctx, seconds) })
	}
	if period, exists := m.schedule.findPhase(m.config.ProfilePhase); exists {
		m.startTask("save profiles", func() error { return m.saveProfiles(ctx, period) })
	}
	m.startTask("suspend replacement", func() error { return m.suspendReplacement(ctx) })
	m.faults = slices.Clone(m.schedule.faults)
	for index, kind := range m.schedule.kinds {
		m.startTask("check before fault "+kind.name, func() error { return m.checkOtherZones(ctx, kind) })
		m.startTask("fault "+kind.name, func() error { return m.runFault(ctx, kind, &m.faults[index]) })
	}
	m.tasks.Wait()
	return seconds
}

func (m *machine) startTask(name string, task func() error) {
	m.tasks.Go(func() {
		if err := task(); err != nil {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.failures = append(m.failures, fmt.Sprintf("%s: %v", name, err))
		}
	})
}

// checkOtherZones fails if, just before a fault, a member outside its two zones does not serve. The phase would then
// measure three failed members of a group.
func (m *machine) checkOtherZones(ctx context.Context, kind faultKind) error {
	period, _ := m.schedule.findPhase(kind.name)
	if err := sleepUntil(ctx, m.startTime.Add(period.Start-scrapeLead)); err != nil {
		return err
	}
	failedZones := kind.failedZones
	if failedZones == nil {
		failedZones = killedZones
	}
	for _, host := range m.listLocalHosts() {
		if slices.Contains(failedZones, host.zone) {
			continue
		}
		for index := range host.members.count {
			if _, err := fetchHTTP(ctx, host.members.getHTTPAddress(index), "/readyz", waitTimeout); err != nil {
				return fmt.Errorf("%s in zone %d does not serve, so its group could have three failed members: %w",
					host.members.getAddress(index), host.zone, err)
			}
		}
	}
	return nil
}

func (m *machine) runFault(ctx context.Context, kind faultKind, fault *report.Fault) error {
	period, _ := m.schedule.findPhase(kind.name)
	if err := sleepUntil(ctx, m.startTime.Add(period.Start)); err != nil {
		return err
	}
	m.printProgress("== " + kind.name)
	if kind.inject == nil {
		return nil
	}
	endTime := m.startTime.Add(period.End)
	readyDuration, err := kind.inject(m, ctx, endTime)
	fault.ReadySeconds = readyDuration.Seconds()
	switch {
	case err != nil, fault.ReplaceAfterSeconds > 0: // The report judges the duration of a replacement.
	case fault.IsProcedure && time.Now().After(endTime):
		err = fmt.Errorf("it took %.1f s, but its phase has %d s; raise --fault-duration", fault.ReadySeconds,
			fault.DurationSeconds)
	case kind.restartsZones && !m.config.IsOtherBinary && fault.ReadySeconds < report.AfterFaultSeconds-1:
		// After a longer recovery, the next fault could stop the members while they are asked.
		fault.TransferRatio, err = m.measureTransferRatio()
	}
	return err
}

func (m *machine) finishReport(result *report.Report) {
	if fleet := m.config.Fleet; fleet.isEnabled() {
		result.GeneratorIndex = slices.Index(fleet.listHosts(), fleet.Host)
		result.GeneratorCount = len(fleet.listHosts())
	}
	verdict := &result.Verdict
	verdict.IncompleteChecks = slices.Concat(verdict.IncompleteChecks, m.failures, m.listCrashes())
	verdict.IsCorrect = verdict.IsCorrect && len(verdict.IncompleteChecks) == 0
	for _, second := range result.Seconds {
		result.Total.RoundTrips.Add(&second.RoundTrips)
	}
	result.SteadySeconds, result.Faults = m.schedule.steadySeconds, m.faults
	result.DeriveFaultPhases()
}

func sleepUntil(ctx context.Context, moment time.Time) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(time.Until(moment)):
		return nil
	}
}

// retryUntilSuccess repeats attempt for up to waitTimeout, and returns its last error.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for deadline := time.Now().Add(waitTimeout); ; {
		err := attempt()
		if err == nil || time.Now().After(deadline) || sleepUntil(ctx, time.Now().Add(pollInterval)) != nil {
			return err
		}
	}
}
