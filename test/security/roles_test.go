package security_test

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func expectForbidden[Request, Reply wire.Message](t *testing.T, endpoint rpc.Endpoint, method wire.Method[Request, Reply], request Request, payload []byte) {
	t.Helper()
	if _, err := rpc.Call(endpoint, method, request, payload); !errors.Is(err, wire.StatusForbidden) {
		t.Errorf("request kind %d, %+v: error = %v, expected %v", method.Kind, request, err, wire.StatusForbidden)
	}
}

// directoryCopy implements rpc.DirectoryStore.
type directoryCopy struct{ current *directory.Directory }

func (c *directoryCopy) Directory() *directory.Directory { return c.current }

func (c *directoryCopy) MergeRemoteDirectory(_ directory.ClusterID, registers []directory.Register) error {
	c.current = c.current.Merge(registers)
	return nil
}

func fetchDirectory(t *testing.T, endpoint rpc.Endpoint) *directory.Directory {
	t.Helper()
	reply, err := rpc.Call(endpoint, wire.GetManifest, wire.Empty{}, nil)
	testkit.RequireNoError(t, err)
	manifest, err := directory.ParseManifest(reply.Payload)
	testkit.RequireNoError(t, err)
	local := &directoryCopy{directory.New(manifest)}
	endpoint.Target.Cluster = manifest.ClusterID
	_, err = rpc.SyncDirectory(endpoint, local)
	testkit.RequireNoError(t, err)
	return local.current
}

func TestClientCannotForgeDirectoryRegisters(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t, localcluster.Options{TLS: true})
	node := cluster.Nodes[0]
	client := openEndpoint(t, node, cluster.ClientTLS)
	original := fetchDirectory(t, client)
	group := original.GetPlacement(0).Owner.Group
	assignment := directory.Assignment{Group: group, Tag: register.Tag{Counter: 1000}}
	encodeExchange := func(entry directory.Register, secret []byte) []byte {
		if secret != nil {
			entry.Sign(secret)
		}
		return directory.AppendRegisters(wire.EncodeExchange(original, original.Digests(), 0), []directory.Register{entry})
	}

	owner := directory.NewOwnerRegister(0, assignment)
	for _, forged := range []directory.Register{
		owner,
		directory.NewTargetRegister(0, assignment),
		directory.NewMemberRegister(group, 1, assignment.Tag, directory.Member{Address: node.Address}),
		directory.NewGroupRegister(group, directory.GroupRemoved),
		original.NewQuotaRegister(directory.Quota{Prefix: "driver/"}, 1),
	} {
		expectForbidden(t, client, wire.ExchangeDirectory, wire.Empty{}, encodeExchange(forged, nil))
		expectForbidden(t, client, wire.ExchangeDirectory, wire.Empty{}, encodeExchange(forged, []byte("another secret")))
		if fetchDirectory(t, client).Supersedes(forged) {
			t.Errorf("the node merged the forged register %v", forged.Key)
		}
	}

	var secret []byte
	for _, name := range []string{"client", "gateway", "node", "admin"} {
		status, err := getStatus(t, node, loadCredentials(t, cluster.GetTLSFiles(name)).ClientConfig())
		testkit.RequireNoError(t, err)
		if secret = status.Secret; (len(secret) > 0) != (name == "admin") {
			t.Fatalf("the %s certificate got %d bytes of the secret, expected only admin to get any", name, len(secret))
		}
	}
	// The same request with a valid signature is accepted, so the signature caused the refusals above.
	_, err := rpc.Call(client, wire.ExchangeDirectory, wire.Empty{}, encodeExchange(owner, secret))
	if err != nil || !fetchDirectory(t, client).Supersedes(owner) {
		t.Errorf("the node did not merge a signed register that a client relayed: %v", err)
	}
}

func TestClientCannotChangeMembership(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t, localcluster.Options{TLS: true})
	spares, err := cluster.AddNodes(t.Context(), localcluster.NodesPerGroup)
	testkit.RequireNoError(t, err)
	member := openEndpoint(t, cluster.Nodes[0], cluster.ClientTLS)
	original := fetchDirectory(t, member)
	group := original.Manifest.Groups()[0]

	join := wire.JoinRequest{Group: group, Secret: []byte("another secret")}
	expectForbidden(t, openEndpoint(t, spares[0], cluster.ClientTLS), wire.Join, join, wire.EncodeDirectory(original))
	join.Replace = true
	nodeTLS := loadCredentials(t, cluster.GetTLSFiles("node")).ClientConfig()
	expectForbidden(t, openEndpoint(t, spares[0], nodeTLS), wire.Join, join, wire.EncodeDirectory(original))
	join.Replace, join.Ballot = false, 1
	expectForbidden(t, openEndpoint(t, spares[0], nodeTLS), wire.Join, join, wire.EncodeDirectory(original))
	seal := wire.RebuildRequest{Step: wire.StepSeal, Ballot: 1}
	expectForbidden(t, member, wire.Rebuild, seal, nil)
	expectForbidden(t, openEndpoint(t, cluster.Nodes[0], nodeTLS), wire.Rebuild, seal, nil)
	expectForbidden(t, member, wire.Move, wire.MoveRequest{}, nil)
	expectForbidden(t, member, wire.ReportQuotas, wire.QuotaReport{}, nil)
	expectForbidden(t, member, wire.Probe, wire.ProbeRequest{}, nil)
	expectForbidden(t, member, wire.Transfer, wire.TransferRequest{IsReplication: true}, nil)

	testkit.RequireNoError(t, cluster.Nodes[4].Kill())
	replaceArguments := []string{"replace", cluster.Nodes[4].Address, spares[0].Address}
	for _, arguments := range [][]string{
		replaceArguments,
		{"quota", "set", "driver/", "0"},
		{"group", "recover", group.ID().String(), "--accept-data-loss"},
		{"salvage", filepath.Join(t.TempDir(), "backup")},
		append([]string{"init"}, localcluster.GetAddresses(spares)...),
		append([]string{"group", "add"}, localcluster.GetAddresses(spares)...),
	} {
		command := cluster.NewCommand(t.Context(), arguments...)
		command.Env = append(command.Env, cluster.GetTLSFiles("client").Environment()...)
		_, err := cluster.RunPreparedCommand(command)
		expectErrorText(t, arguments[0], err, "admin")
	}
	for _, spare := range spares {
		if status, err := getStatus(t, spare, cluster.ClientTLS); status.State != wire.StateUninitialized {
			t.Errorf("%s is %q (error %v), expected uninitialized", spare.Name, status.State, err)
		}
	}
	if fetchDirectory(t, member).Digest() != original.Digest() {
		t.Error("the directory changed")
	}

	_, err = cluster.RunCommand(t.Context(), replaceArguments...)
	testkit.RequireNoError(t, err)
	members := fetchDirectory(t, openEndpoint(t, spares[0], cluster.ClientTLS)).GetGroup(group.ID()).Addresses()
	if !slices.Contains(members, spares[0].Address) {
		t.Errorf("members after replace by an admin = %v, expected them to include %s", members, spares[0].Address)
	}
}

func TestDataFilesAreReadableOnlyByTheirOwner(t *testing.T) {
	t.Parallel()
	node := localcluster.StartForTest(t, localcluster.Options{}).Nodes[0]
	testkit.RequireNoError(t, node.Terminate())
	testkit.RequireNoError(t, filepath.Walk(node.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v, expected no access for group and others", path, info.Mode())
		}
		return err
	}))
}
