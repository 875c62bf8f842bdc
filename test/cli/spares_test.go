package cli_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// These tests follow "Spares" in docs/operations.md.

var (
	lostHostCount = flag.Int("lost-hosts", 6, "number of hosts that TestSoakOfLostHosts kills")
	lostHostSeed  = flag.Uint64("lost-hosts-seed", 0, "if not 0, the seed of further faults in TestSoakOfLostHosts")
)

// startSpareHost returns when status lists the spare.
func startSpareHost(s shell, name, zone string, nodeCount int, replaceAfter time.Duration) *storageHost {
	s.t.Helper()
	spare := startStorageHost(s.withVariable("QUOREG_SPARE=true").withVariable("QUOREG_REPLACE_INTERVAL=0").
		withVariable("QUOREG_REPLACE_AFTER="+replaceAfter.String()), name, zone, nodeCount)
	testkit.WaitUntil(s.t, "status lists "+name, func() bool {
		return slices.ContainsFunc(s.getClusterStatus().Spares, func(r wire.SpareReport) bool { return r.Host == name })
	})
	return spare
}

func (s shell) waitForFullRedundancy() {
	s.t.Helper()
	testkit.PollUntil(s.t, 100*time.Millisecond, "status --check succeeds", func() bool {
		return s.newCommand("status", "--check").Run() == nil
	})
}

func TestStatusAndMetricsExplainWhyAHostIsNotReplaced(t *testing.T) {
	t.Parallel()
	const noSpare = "No spare is running"
	s := newShell(t)
	member := &localcluster.Server{HTTPAddress: reservePorts(t, 2).Address}
	hosts := []*storageHost{startStorageHost(s.withVariable("QUOREG_HTTP="+member.HTTPAddress), "host-0", "zone-0", 2)}
	addresses := hosts[0].nodes[0].Address + " " + hosts[0].nodes[1].Address
	for index := 1; index < 5; index++ {
		hosts = append(hosts, startStorageHost(s, fmt.Sprint("host-", index), fmt.Sprint("zone-", index), 2))
		addresses += " " + hosts[index].nodes[0].Address + " " + hosts[index].nodes[1].Address
	}
	s.expectExit(0, "", "init", addresses, "--shard-count=16")
	s = s.withVariable("QUOREG_SEEDS=" + addresses)
	waitForSample := func(series string, expected float64) {
		t.Helper()
		testkit.WaitUntil(t, fmt.Sprint(series, " is ", expected), func() bool {
			actual, exists := scrapeMetrics(t, member)[series]
			return exists && actual == expected
		})
	}
	if output := s.expectExit(0, "", "status"); strings.Contains(strings.ToLower(output), "spare") {
		t.Errorf("status of a healthy cluster without spares:\n%s\nexpected no word of them", output)
	}
	waitForSample("quoreg_largest_spare_nodes", 0)
	hosts[4].kill()
	s.requireText(3, noSpare, "status", "--check")

	s.requireText(2, "--for", "spares", "suspend", "--for=0")
	s.requireText(0, "suspended until 2", "spares", "suspend", "--for=1d")
	if end := time.Until(s.getClusterStatus().Replacement.EndTime); end.Round(time.Hour) != 24*time.Hour {
		t.Errorf("the suspension ends in %v, expected a day", end)
	}
	s.requireText(0, `{"is_suspended":true}`, "spares", "suspend", "--json")
	spare := startSpareHost(s, "spare", "zone-4", 2, 2*time.Second)
	s = s.withVariable("QUOREG_SEEDS=" + addresses + " " + spare.nodes[1].Address)
	waitForSample(`quoreg_spares{reason="suspended",state="waiting"}`, 1)
	waitForSample("quoreg_largest_spare_nodes", 2)
	waitForSample("quoreg_replacement_suspended", 1)
	testkit.WaitUntil(t, "status gives the reason", func() bool {
		output := s.expectExit(0, "", "status", "--summary")
		return strings.Contains(output, "2 members on host-4") && strings.Count(output, "suspended") == 2 &&
			!strings.Contains(output, noSpare) && !strings.Contains(output, spare.nodes[1].Address)
	})
	s.requireServingCount("spare", 0)

	s.requireText(0, "enabled", "spares", "resume")
	s.waitForFullRedundancy()
	s.requireServingCount("spare", 2)
	waitForSample("quoreg_replacement_suspended", 0)
	waitForSample("quoreg_largest_spare_nodes", 0)
	testkit.WaitUntil(t, "status lists no spare", func() bool { return len(s.getClusterStatus().Spares) == 0 })
}

// hostSoak is the state of TestSoakOfLostHosts.
type hostSoak struct {
	shell
	// hosts holds the present host of each zone.
	hosts []*storageHost
	// expected holds the lines of a scan of the names that the load does not rewrite.
	expected []string
}

const (
	soakNodeCount    = 2
	soakReplaceAfter = 2 * time.Second
)

// TestSoakOfLostHosts kills the oldest host for good, again and again, so that the records end on hosts that have copied
// them from copies. The client of the load knows only the first host.
func TestSoakOfLostHosts(t *testing.T) {
	s, hosts := startHostCluster(t, soakNodeCount)
	soak, random := &hostSoak{shell: s, hosts: hosts}, rand.New(rand.NewPCG(*lostHostSeed, 0))
	runUnderLoad(t, hosts[0].nodes[0].Address, func() {
		for round := 0; round < *lostHostCount && !t.Failed(); round++ {
			zone := round % len(hosts)
			if *lostHostSeed == 0 { // On a busy machine, a running host can be silent for soakReplaceAfter.
				soak.requireText(0, "", "spares", "suspend")
			}
			spare := startSpareHost(soak.shell, fmt.Sprint("spare-", round), fmt.Sprint("zone-", zone), soakNodeCount,
				soakReplaceAfter)
			soak.changeRecords(fmt.Sprint(round, "-before"))
			hosts[zone].kill()
			hosts[zone] = spare
			soak.updateSeeds()
			soak.changeRecords(fmt.Sprint(round, "-during"))
			if *lostHostSeed != 0 {
				soak.disturbReplacement(random, zone)
			} else {
				soak.requireText(0, "", "spares", "resume")
			}
			soak.waitForFullRedundancy()
			soak.requireServingCount(spare.name, soakNodeCount)
			soak.checkRecords()
		}
		// Every quorum now consists of the three hosts that joined last.
		hosts[*lostHostCount%len(hosts)].kill()
		hosts[(*lostHostCount+1)%len(hosts)].kill()
	})
	soak.checkRecords()
}

func (s *hostSoak) updateSeeds() {
	seeds := "QUOREG_SEEDS="
	for _, host := range s.hosts {
		seeds += host.nodes[0].Address + " "
	}
	s.shell = s.withVariable(seeds)
}

// changeRecords writes new names that are never written again, and deletes the oldest one.
func (s *hostSoak) changeRecords(label string) {
	var lines strings.Builder
	for index := range 100 {
		name := fmt.Sprintf("idle/%s/%d", label, index)
		fmt.Fprintf(&lines, `{"name":%q,"value":%q}`+"\n", name, label)
		s.expected = append(s.expected, name+"\t"+label+"\n")
	}
	s.withStdin(lines.String()).requireText(0, "", "import", "-", "--overwrite")
	s.requireText(0, "", "delete", strings.Fields(s.expected[0])[0])
	s.expected = s.expected[1:]
}

func (s *hostSoak) checkRecords() {
	actual := slices.Sorted(strings.Lines(s.expectExit(0, "", "scan", "idle/")))
	if !slices.Equal(actual, slices.Sorted(slices.Values(s.expected))) {
		s.t.Fatalf("the %d idle records differ from the %d expected ones", len(actual), len(s.expected))
	}
}

// disturbReplacement crashes or pauses a random host, which may be the spare of zone, near the time of the copy.
func (s *hostSoak) disturbReplacement(random *rand.Rand, zone int) {
	host := s.hosts[zone]
	if random.IntN(2) == 0 {
		host = s.hosts[random.IntN(len(s.hosts))]
	}
	time.Sleep(soakReplaceAfter/2 + time.Duration(random.Int64N(int64(soakReplaceAfter))))
	duration, isCrash := time.Duration(random.Int64N(int64(2*soakReplaceAfter))), random.IntN(2) == 0
	s.t.Logf("disturbing %s for %v, isCrash=%t", host.name, duration, isCrash)
	if isCrash {
		host.kill()
		time.Sleep(duration)
		host.start(soakNodeCount)
		return
	}
	for _, node := range host.nodes {
		node.sendSignal(s.t, syscall.SIGSTOP)
		defer node.sendSignal(s.t, syscall.SIGCONT)
	}
	time.Sleep(duration)
}
