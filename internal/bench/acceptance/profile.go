package acceptance

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/korimo/quoreg/internal/bench/loadgen"
)

// profileMargin is the time beyond its phase that a profile may take, for example because its node restarts first.
const profileMargin = 3 * time.Second

// listProfiledServers returns the HTTP addresses of the first gateway, and of the first node and the relay of each
// host, by name.
func (m *machine) listProfiledServers() map[string]string {
	addresses := map[string]string{}
	for _, host := range m.listLocalHosts() {
		addresses[host.name+"-node"] = host.members.getHTTPAddress(0)
		if len(host.supervisor.listRelayPIDs()) > 0 {
			addresses[host.name+"-relay"] = host.members.getHTTPAddress(host.members.count)
		}
	}
	if len(m.gateways) > 0 {
		addresses["gateway"] = m.gateways[0].HTTPAddress
	}
	return addresses
}

// saveProfiles writes NAME.pprof for period, and NAME.metrics at its end, for each of listProfiledServers, and
// generator.pprof.
func (m *machine) saveProfiles(ctx context.Context, period loadgen.Period) error {
	servers := m.listProfiledServers()
	if err := sleepUntil(ctx, m.startTime.Add(period.Start)); err != nil {
		return err
	}
	// The profiles end a second early, because the next fault can kill their processes.
	duration := max(time.Second, period.End-period.Start-time.Second)
	for name, address := range servers {
		m.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, duration+profileMargin)
			defer cancel()
			m.saveEndpoint(ctx, address, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", duration.Seconds()),
				name+".pprof")
			m.saveEndpoint(ctx, address, "/metrics", name+".metrics")
		})
	}
	profile, err := os.Create(filepath.Join(m.config.OutputDirectory, "generator.pprof"))
	if err != nil {
		return err
	}
	defer profile.Close()
	if err := pprof.StartCPUProfile(profile); err != nil {
		return err
	}
	defer pprof.StopCPUProfile()
	return sleepUntil(ctx, time.Now().Add(duration))
}

// saveEndpoint only reports a failure as progress, because a server that a fault has stopped cannot answer.
func (m *machine) saveEndpoint(ctx context.Context, address, path, fileName string) {
	err := retryUntilSuccess(ctx, func() error {
		body, err := fetchHTTP(ctx, address, path, waitTimeout)
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(m.config.OutputDirectory, fileName), body, 0o644)
	})
	if err != nil {
		m.printProgress(fmt.Sprintf("%s is not saved: %v", fileName, err))
	}
}
