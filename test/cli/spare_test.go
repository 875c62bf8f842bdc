package cli_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// withCertificate gives the following commands the certificate that the certs command has written for role.
func (s shell) withCertificate(role string) shell {
	prefix := filepath.Join(s.directory, "certs")
	return s.withVariable("QUOREG_TLS_CA=" + filepath.Join(prefix, "ca.crt")).
		withVariable("QUOREG_TLS_CERT=" + filepath.Join(prefix, role+".crt")).
		withVariable("QUOREG_TLS_KEY=" + filepath.Join(prefix, role+".key"))
}

func (s shell) waitUntilHostServes(host *storageHost) {
	s.t.Helper()
	testkit.WaitUntil(s.t, host.name+" serves", func() bool {
		return len(host.nodes) == len(slices.DeleteFunc(s.getClusterStatus().Nodes, func(node admin.NodeReport) bool {
			return node.Host != host.name || node.State != wire.StateServing
		}))
	})
}

func TestSpareHostWithNodeCertificateReplacesHostAndRestartsAsIt(t *testing.T) {
	s := newShell(t)
	s.expectExit(0, "", "certs")
	hosts, addresses := startHostSet(s.withCertificate("node"), "host-", 2)
	s = s.withVariable("QUOREG_SEEDS=" + addresses).withCertificate("admin")
	s.expectExit(0, "", "init", addresses, "--shard-count=16", "--hash-tags")
	verifyIdleRecords, lost := importIdleRecords(s), hosts[0]
	s.expectExit(0, "", "put", "lease", "held", "--ttl=1h")
	spareShell := s.withCertificate("node").withVariable("QUOREG_SPARE=true").withVariable("QUOREG_REPLACE_AFTER=1s")
	spare := startStorageHost(spareShell, "spare", "zone-0", 2)
	spare.waitForCheck("/readyz", "")

	lost.kill()
	s.waitUntilHostServes(spare)
	spare.restart()
	s.waitUntilHostServes(spare)
	lost.start(len(lost.nodes))
	s.requireServingCount(lost.name, 0)

	hosts[1].kill() // Each quorum now includes the spare.
	hosts[2].kill()
	verifyIdleRecords(s)
	s.expectOutput("held", "get", "lease")
}

func TestSpareFlagsAreValidated(t *testing.T) {
	t.Parallel()
	s := shell{t: t, directory: t.TempDir()}
	for _, command := range [][]string{{"node", "--data-dir=data"}, {"nodes", "--data-dir=data", "--count=2"}} {
		s.expectExit(2, "--spare needs --seeds", append(command, "--spare", "--replace-after=1d")...)
		s.expectExit(2, "--replace-after=0s: expected at least 1s", append(command, "--replace-after=0")...)
		s.expectExit(2, `invalid duration "-1s"`, append(command, "--replace-interval=-1s")...)
	}
}
