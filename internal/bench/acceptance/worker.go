package acceptance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/bench/localcluster"
)

const (
	// hotReadRate is the reads per second of the hot record, unless that is over maxHotReadShare of its generator's.
	hotReadRate     = 10_000
	maxHotReadShare = 0.5
	// replyTimeout exceeds the gateway's default timeout of 2 s, so that a slow request does not cost a connection.
	replyTimeout = 5 * time.Second
)

// listWorkerHosts returns the machines that generate load.
func (m *machine) listWorkerHosts() []string {
	if !m.config.Fleet.isEnabled() {
		return []string{loopbackHost}
	}
	return m.config.Fleet.WorkerHosts
}

// getWorkerIndex returns this machine's index in listWorkerHosts, or -1.
func (m *machine) getWorkerIndex() int {
	if !m.config.Fleet.isEnabled() {
		return 0
	}
	return slices.Index(m.config.Fleet.WorkerHosts, m.config.Fleet.Host)
}

// measureWorker generates this machine's share of the load while the schedule runs, and checks every answer.
func (m *machine) measureWorker(ctx context.Context) (*report.Report, error) {
	host := m.listWorkerHosts()[m.getWorkerIndex()]
	listener, err := serveStatus(m.getWorkerStatusAddress(host), func() bool { return true })
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	store, writeTargets, err := m.startCoordinators(ctx)
	if err != nil {
		return nil, err
	}
	generator, err := m.newGenerator(ctx)
	if err != nil {
		return nil, err
	}
	m.printProgress("Writing the records.")
	if err := generator.Preload(ctx, store); err != nil {
		return nil, err
	}
	run, err := generator.Start(ctx, store, m.buildLoad(writeTargets))
	if err != nil {
		return nil, err
	}
	m.startTime = run.StartTime()
	seconds := m.runSchedule(ctx)
	result := run.Wait()
	for index := range result.Seconds {
		result.Seconds[index].Usage = seconds[index].Usage
		result.Seconds[index].RoundTrips = seconds[index].RoundTrips
	}
	result.Verdict = generator.Verify(ctx, store)
	return result, nil
}

// startCoordinators returns the result of dialClients or of startGateways.
func (m *machine) startCoordinators(ctx context.Context) (target.Target, []target.Target, error) {
	if m.config.ClientCount > 0 {
		return m.dialClients(ctx)
	}
	return m.startGateways(ctx)
}

// startGateways returns a target for this machine's gateways, and one for each gateway of all machines.
func (m *machine) startGateways(ctx context.Context) (store target.Target, writeTargets []target.Target, err error) {
	local := m.getGateways(m.listWorkerHosts()[m.getWorkerIndex()])
	for index := range local.count {
		arguments := append([]string{"gateway"}, m.config.GatewayFlags...)
		gateway, err := m.startServer(fmt.Sprintf("gateway-%d", index), "gateway", local, index, arguments)
		if err != nil {
			return nil, nil, err
		}
		m.gateways = append(m.gateways, gateway)
	}
	if err := localcluster.WaitUntilReady(ctx, m.gateways...); err != nil {
		return nil, nil, err
	}
	gateways := target.RESP{TLS: m.credentials.GatewayClientConfig(), Timeout: replyTimeout}
	if gateways.TLS != nil {
		gateways.TLS.ServerName = "localhost" // Every gateway certificate of "quoreg certs" has this name.
	}
	for _, host := range m.listWorkerHosts() {
		for _, address := range m.getGateways(host).listAddresses() {
			gateways.Addresses = []string{address}
			writeTargets = append(writeTargets, gateways)
		}
	}
	gateways.Addresses = local.listAddresses()
	return gateways, writeTargets, nil
}

func (m *machine) buildClientConfig() quoreg.Config {
	return quoreg.Config{Seeds: m.listSeeds(), TLS: m.credentials.ClientConfig()}
}

// dialClients returns a target for this machine's Go clients, and one for each of them.
func (m *machine) dialClients(ctx context.Context) (store target.Target, writeTargets []target.Target, err error) {
	var clients target.Clients
	err = retryUntilSuccess(ctx, func() (err error) { // Another machine may still be forming the cluster.
		clients, err = target.DialClients(ctx, m.buildClientConfig(), m.config.ClientCount)
		return err
	})
	m.cleanups = append(m.cleanups, clients.Close)
	var all target.Divisible = clients
	if m.config.IsAsync {
		all = target.AsyncClients{Clients: clients}
	}
	return all, all.Divide(), err
}

// newGenerator marks the group of the node of wipeNode as affected. The first worker's hot record is in that group too.
func (m *machine) newGenerator(ctx context.Context) (*loadgen.Generator, error) {
	dataset := m.config.Dataset
	dataset.GeneratorIndex, dataset.GeneratorCount = m.getWorkerIndex(), len(m.listWorkerHosts())
	if m.hasFault(faultHotRecord) && dataset.GeneratorIndex == 0 {
		dataset.HotRecordCount = 1
	}
	generator, err := loadgen.New(dataset)
	if err != nil {
		return nil, err
	}
	wipedAddress := m.hosts[faultyZone].members.getAddress(0)
	isAffected, err := target.BuildGroupFilter(ctx, m.buildClientConfig(), []string{wipedAddress})
	switch {
	case err == nil:
		generator.MarkAffected(isAffected)
		generator.PlaceHotRecords(isAffected)
	case m.config.IsOtherBinary: // Its nodes may speak another version of the wire protocol.
		m.printProgress("The affected records are not reported separately: " + err.Error())
	default:
		return nil, err
	}
	if m.hasFault(report.FaultStadium) {
		region, driverCount, err := generator.PlaceStadium()
		if err != nil {
			return nil, fmt.Errorf("--regions=%d is too low for the fault stadium: %w", dataset.RegionCount, err)
		}
		m.printProgress(fmt.Sprintf("The stadium is in region %d, which has %d drivers.", region, driverCount))
	}
	return generator, nil
}

func (m *machine) buildLoad(writeTargets []target.Target) loadgen.Load {
	load, workerCount := m.config.Load, len(m.listWorkerHosts())
	load.Duration = time.Duration(m.schedule.totalSeconds) * time.Second
	if m.config.DividesWrites {
		load.WriteTargets = writeTargets
	}
	if m.config.Dataset.RegionCount > 0 {
		load.RegionTargets = writeTargets
		if m.config.ClientCount == 0 { // writeTargets has the gateways of all machines.
			load.RegionTargets = writeTargets[m.getWorkerIndex()*m.config.GatewayCount:][:m.config.GatewayCount]
		}
		load.StadiumPeriod, _ = m.schedule.findPhase(report.FaultStadium)
	}
	load.Reads.SessionCount = max(load.Reads.SessionCount/workerCount, 1)
	load.Writes.SessionCount = max(load.Writes.SessionCount/workerCount, len(load.WriteTargets), 1)
	load.OnSecond = func(second *report.Window) { m.printProgress(second.FormatProgress()) }

	readRate := load.Rate * load.ReadsPerWrite / (1 + load.ReadsPerWrite) / float64(workerCount)
	load.HotReadShare = min(hotReadRate/readRate, maxHotReadShare)
	load.HotPeriod, _ = m.schedule.findPhase(faultHotRecord)

	doublePeriod, _ := m.schedule.findPhase(faultDoubleRate)
	getBaseFactor := load.GetRateFactor
	load.GetRateFactor = func(moment time.Duration) float64 {
		if doublePeriod.Contains(moment) {
			return 2 * getBaseFactor(moment)
		}
		return getBaseFactor(moment)
	}
	return load
}
