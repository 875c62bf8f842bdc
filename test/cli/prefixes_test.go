package cli_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func startPrefixCluster(t *testing.T, options localcluster.Options) (*localcluster.Cluster, shell, *quoreg.Client) {
	t.Helper()
	cluster := localcluster.StartForTest(t, options)
	client, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: cluster.Seeds(), Timeout: longTimeout})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return cluster, newShell(t, cluster.Seeds()...), client
}

// waitForOutput repeats a command until it prints expected, because two members can store a write after its end.
func (s shell) waitForOutput(expected string, arguments ...string) {
	s.t.Helper()
	testkit.WaitUntil(s.t, fmt.Sprintf("quoreg %q prints %s", arguments, expected), func() bool {
		return s.expectExit(0, "", arguments...) == expected
	})
}

func (s shell) expectJSON(expected string, arguments ...string) {
	s.t.Helper()
	s.waitForOutput(expected+"\n", append(arguments, "--json")...)
}

func TestUsageDividesNamesByPrefix(t *testing.T) {
	t.Parallel()
	cluster, s, client := startPrefixCluster(t, localcluster.Options{GroupCount: 2, InitFlags: []string{"--hash-tags"}})
	entries := []quoreg.Entry{{Name: "\xff\x00/a"}, {Name: "log:{a:b}:x", Value: []byte("12")}, {Name: "deleted"}}
	for index := range 40_000 {
		entries = append(entries, quoreg.Entry{Name: fmt.Sprintf("id/%05d/x", index)})
	}
	for index := range 10 {
		entries = append(entries, quoreg.Entry{Name: fmt.Sprint("id/{hot}/", index), Value: make([]byte, 2000)})
	}
	for batch := range slices.Chunk(entries, quoreg.MaxNamesPerRequest) {
		testkit.RequireNoError(t, errors.Join(client.PutMany(t.Context(), batch)...))
	}
	testkit.RequireNoError(t, client.Delete(t.Context(), "deleted"))
	s.expectExit(0, "", "quota", "set", "id/000", "14.8KB")
	testkit.RequireNoError(t, cluster.Nodes[0].Kill())

	s.expectJSON(`{"prefix":"","name_count":40012,"bytes":2980885,"tombstone_count":1,"prefixes":[`+
		`{"prefix":"id/","name_count":40010,"bytes":2980740},`+
		`{"prefix":"id/000","name_count":100,"bytes":7400,"quota_bytes":14800},`+
		`{"prefix":"log:","name_count":1,"bytes":77},{"prefix_base64":"/wAv","name_count":1,"bytes":68}],`+
		`"omitted_count":0,"is_partial":false}`, "usage")
	s.expectJSON(`{"prefix":"log:","name_count":1,"bytes":77,"tombstone_count":0,"prefixes":[`+
		`{"prefix":"log:{a:b}:","name_count":1,"bytes":77}],"omitted_count":0,"is_partial":false}`, "usage", "log:")
	s.waitForOutput("NAMES  BYTES    QUOTA              PREFIX\n10     20 KiB   -                  id/{hot}/\n"+
		"100    7.2 KiB  14 KiB (50% used)  id/000\n\nTotal: 40010 names with 2.8 MiB, and 0 tombstones.\n"+
		"There are too many small prefixes to rank them all.\n", "usage", "id/", "--limit=1")
	s.waitForOutput("NAMES  BYTES  QUOTA  PREFIX\n1      68 B   -      \"\\xff\\x00/a\"\n\n"+
		"Total: 1 name with 68 B, and 0 tombstones.\n", "usage", "--quoted", `"\xff\x00/"`)
}

func TestDeletePrefixFreesAFullCluster(t *testing.T) {
	t.Parallel()
	_, s, client := startPrefixCluster(t, localcluster.Options{NodeFlags: []string{"--max-memory-bytes=1MiB"}})
	ctx, future := t.Context(), time.Now().Add(30*time.Second)
	testkit.RequireNoError(t, errors.Join(client.Put(ctx, "analytics", []byte("kept")),
		client.PutAt(ctx, "analytics/timestamped", future, nil),
		client.PutEntry(ctx, quoreg.Entry{Name: "analytics/expiring", TTL: time.Hour})))
	nameCount := 2
	for refusalCount := 0; refusalCount < 10; {
		err := client.Put(ctx, fmt.Sprint("analytics/", nameCount), make([]byte, 4000))
		if errors.Is(err, quoreg.ErrNoSpace) {
			refusalCount++
		} else {
			testkit.RequireNoError(t, err)
			nameCount++
		}
	}
	s.expectExit(1, "quoreg delete --prefix", "put", "new", "x")
	s.expectExit(2, "would delete every name", "delete", "--prefix=")
	s.withVariable("QUOREG_PREFIX=a").expectExit(2, "either a name or --prefix", "delete")
	s.expectExit(2, "need --prefix", "delete", "analytics", "--dry-run")
	if output := s.expectExit(0, "", "delete", "--prefix=analytics/", "--dry-run"); !strings.HasPrefix(output,
		fmt.Sprintf("Would delete %d names, such as:\n  analytics/", nameCount)) {
		t.Errorf("the dry run printed %q, expected %d names", output, nameCount)
	}
	for _, expectedCount := range []int{nameCount, 0} {
		s.expectOutput(fmt.Sprintf(`{"prefix":"analytics/","name_count":%d,"is_dry_run":false}`+"\n", expectedCount),
			"delete", "--prefix=analytics/", "--json")
	}
	s.expectOutput("analytics\tkept\n", "scan")
	s.expectOutput("", "put", "new", "x")
	if err := client.PutAt(ctx, "analytics/timestamped", future, nil); !errors.Is(err, quoreg.ErrSuperseded) {
		t.Errorf("repeated PutAt = %v, expected ErrSuperseded", err)
	}
}

func TestQuotaRefusesWritesThroughEachInterface(t *testing.T) {
	t.Parallel()
	cluster, s, client := startPrefixCluster(t, localcluster.Options{
		GroupCount: 2, GatewayCount: 1, GatewayFlags: []string{"--timeout=1m"},
	})
	testkit.WaitUntil(t, "all members hold a/old", func() bool { // Two members without it would refuse its growth.
		testkit.RequireNoError(t, client.Put(t.Context(), "a/old", []byte("12345")))
		return strings.Count(s.expectExit(0, "", "inspect", "a/old", "--json"), `"value_bytes":5`) == quorum.MemberCount
	})
	s.expectOutput("Names that begin with \"a/\" have a quota of 0 B.\n", "quota", "set", "a/", "0")
	s.expectJSON(`{"quotas":[{"prefix":"a/","name_count":1,"bytes":74,"quota_bytes":0}]}`, "quota", "list")
	testkit.WaitUntil(t, "all members enforce the quota", func() bool {
		return !slices.ContainsFunc(cluster.Nodes, func(node *localcluster.Server) bool {
			return !strings.Contains(node.ReadLogTail(), "has reached its quota")
		})
	})
	s.expectExit(8, `prefix "a/" has reached its quota`, "put", "a/new", "x")
	if err := client.PutAt(t.Context(), "a/new", time.Now(), nil); !errors.Is(err, quoreg.ErrQuotaExceeded) {
		t.Errorf("PutAt = %v, expected ErrQuotaExceeded", err)
	}
	redis := resptest.Dial(t, cluster.Gateways[0].Address)
	redis.SendBytes("SET a/new x\nGET a/new\nSET a/old 123456\nSET a/old " + strings.Repeat("x", 200) + "\nGET a/old\nSET b x\n")
	redis.ExpectReplies("-QUOTA ", "$-1\r\n", resp.OK, "-QUOTA ", resptest.EncodeBulk("123456"), resp.OK)

	s.expectExit(0, "", "quota", "remove", "a/")
	s.expectExit(4, "has no quota", "quota", "remove", "a/")
	testkit.WaitUntil(t, "a new name is accepted", func() bool { return client.Put(t.Context(), "a/new", nil) == nil })
}

// Such a command selects nothing and succeeds, so "import --verify" would seem to confirm a migration.
func TestCommandsSayThatAnAsteriskIsNoWildcard(t *testing.T) {
	t.Parallel()
	const hint = `The * in "driver/*" is a literal character, not a wildcard.`
	_, s, _ := startPrefixCluster(t, localcluster.Options{})
	s.expectOutput("", "put", "driver/*/literal", "kept")
	s.expectExit(0, "", "backup", "cluster.backup")
	if output := s.expectExit(0, hint, "scan", "driver/*"); output != "driver/*/literal\tkept\n" {
		t.Errorf("scan printed %q, expected only the name with a literal asterisk", output)
	}
	s.expectExit(0, hint, "restore", "cluster.backup", "--prefix", "driver/*")
	s.expectExit(0, hint, "import", "-", "--prefix", "driver/*")
	s.expectExit(2, hint, "export", "invalid://", "--prefix", "driver/*")
	s.expectExit(2, hint, "watch", "driver/*", "--timeout=0s")
	s.expectExit(2, hint, "watch", "--prefix", "driver/*", "--timeout=0s")
}
