package acceptance

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/platform/process"
)

var (
	httpClient   = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	crashPattern = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)
)

func (m *machine) getTLSFiles(name string) security.Files {
	if !m.config.UsesTLS {
		return security.Files{}
	}
	return certificates.GetFiles(m.certificateDirectory, name)
}

func (m *machine) buildEnvironment(certificateName string) []string {
	seeds := "QUOREG_SEEDS=" + strings.Join(m.listSeeds(), ",")
	return process.BuildEnvironment(m.getTLSFiles(certificateName).Environment(), []string{seeds})
}

// runCommand runs an administrative command, and returns its output.
func (m *machine) runCommand(ctx context.Context, arguments ...string) (string, error) {
	var output strings.Builder
	command := exec.CommandContext(ctx, m.config.Binary, arguments...)
	command.Env, command.Stdout, command.Stderr = m.buildEnvironment("admin"), &output, &output
	child, err := m.group.Start(command)
	if err == nil {
		err = child.Wait()
	}
	if err != nil {
		return "", fmt.Errorf("quoreg %s: %w: %s", arguments[0], err, strings.TrimSpace(output.String()))
	}
	return output.String(), nil
}

// startServer starts the process that serves element index of servers.
func (m *machine) startServer(
	name, certificateName string, servers serverRange, index int, arguments []string,
) (*localcluster.Server, error) {
	server := localcluster.NewServer(m.group)
	server.Name, server.LogPath = name, filepath.Join(m.logDirectory, name+".log")
	server.Address, server.HTTPAddress = servers.getAddress(index), servers.getHTTPAddress(index)
	server.Environment = m.buildEnvironment(certificateName)
	if m.hasFault(faultCutOff) { // Go's default listener is a Multipath TCP socket, which accepts no filter.
		server.Environment = append(server.Environment, "GODEBUG=multipathtcp=0,"+os.Getenv("GODEBUG"))
	}
	server.Arguments = slices.Concat([]string{m.config.Binary}, arguments,
		[]string{"--listen=" + getListenAddress(server.Address), "--http=" + server.HTTPAddress, "--pprof"})
	if err := os.WriteFile(server.LogPath, nil, 0o600); err != nil { // A previous run's crash must not count.
		return nil, err
	}
	return server, server.Start()
}

// startCluster starts this machine's nodes and waits until they serve. The machine of the first host runs "init".
func (m *machine) startCluster(ctx context.Context) (err error) {
	m.group, err = process.NewGroup()
	if err != nil {
		return err
	}
	m.cleanups = append(m.cleanups, m.stopServers)
	m.printProgress("Starting the servers.")
	for _, host := range m.listLocalHosts() {
		if err := m.startHost(ctx, host); err != nil {
			return err
		}
	}
	if m.hosts[0].isLocal {
		arguments := []string{"init", "--timeout=" + waitTimeout.String()}
		if m.config.Dataset.RegionCount > 0 {
			arguments = append(arguments, "--hash-tags")
		}
		for _, host := range m.hosts {
			arguments = append(arguments, host.members.listAddresses()...)
		}
		if _, err := m.runCommand(ctx, arguments...); err != nil {
			return err
		}
	}
	return waitUntilServing(ctx, m.listLocalHosts())
}

func (m *machine) startHost(ctx context.Context, host *nodeHost) error {
	listener, err := serveStatus(host.statusAddress, host.hasRolled.Load)
	if err != nil {
		return err
	}
	m.cleanups = append(m.cleanups, func() { listener.Close() })
	host.supervisor, err = m.startSupervisor(ctx, host.name, host, host.members)
	if err == nil && m.hasFault(faultGrowth) {
		_, err = m.startSupervisor(ctx, host.name+"-added", host, host.added)
	}
	if err == nil && m.hasFault(faultHostLoss) && host == m.getLostHost() {
		err = m.startSpare(ctx, host)
	}
	return err
}

// stopServers kills every server. The children of a supervisor are killed by its own watchdog, slightly later.
func (m *machine) stopServers() {
	var children []int
	for _, current := range m.supervisors {
		children = append(children, current.listChildPIDs()...)
	}
	m.group.Close()
	if err := waitForExit(context.Background(), children); err != nil {
		m.printProgress(err.Error())
	}
}

// listCrashes describes the panics in the servers' logs, which a supervisor would otherwise hide by a restart.
func (m *machine) listCrashes() (crashes []string) {
	servers := slices.Clone(m.gateways)
	for _, current := range m.supervisors {
		servers = append(servers, current.Server)
	}
	for _, server := range servers {
		if log, err := os.ReadFile(server.LogPath); err != nil {
			crashes = append(crashes, err.Error())
		} else if line := crashPattern.Find(log); line != nil {
			crashes = append(crashes, fmt.Sprintf("%s crashed: %q", server.Name, line))
		}
	}
	return crashes
}

// fetchHTTP returns the body of path at address, or an error unless the status is 200 within timeout.
func fetchHTTP(ctx context.Context, address, path string, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}
