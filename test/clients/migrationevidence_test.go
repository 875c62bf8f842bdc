//go:build clients

package clients

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/admin/redissource"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// readSource reads server, converting its hashes, and calls afterFirstRecord once.
func readSource(t *testing.T, server *redis.Client, afterFirstRecord func()) (*redissource.Source, error) {
	source, err := redissource.Open(t.Context(),
		&redis.Options{Addr: server.Options().Addr, Password: password, ReadTimeout: testkit.Timeout},
		redissource.Options{ConvertedKinds: []redissource.Kind{redissource.KindHash}})
	testkit.RequireNoError(t, err)
	defer source.Close()
	afterFirstRecord = sync.OnceFunc(afterFirstRecord)
	return source, source.Read(t.Context(), func(bulk.Record) error {
		afterFirstRecord()
		return nil
	}, bulk.IgnoreProgress)
}

func TestF85ImportFromAReplicaChecksItsPrimary(t *testing.T) {
	t.Parallel()
	m := &migration{Cluster: &localcluster.Cluster{}, t: t, expected: make(map[string]string)}
	primary := m.startSource("--repl-diskless-sync-delay", "0", "--enable-debug-command", "yes")
	replica := m.startReplica(primary.Options().Addr)
	for expected, commands := range map[string][][]any{
		"has evicted": listEvictionCommands("allkeys-random"),
		// To the replica, this is a restart of its primary.
		"restarted or failed over": {{"DEBUG", "CHANGE-REPL-ID"}, {"CLIENT", "KILL", "TYPE", "replica"}},
	} {
		m.writeDrivers(primary, 10)
		_, err := readSource(t, replica, func() {
			for _, command := range commands {
				m.runRedisCommand(primary, command...)
			}
			testkit.WaitUntil(t, "the replica follows its primary", func() bool {
				expectedID := primary.InfoMap(t.Context()).Item("Replication", "master_replid")
				info := replica.InfoMap(t.Context()).Val()["Replication"]
				return info["master_replid"] == expectedID && info["master_link_status"] == "up"
			})
		})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Read = %v, expected %q", err, expected)
		}
	}
}

func TestF85ExportFailsIfAKeyIsMissingAtTheEnd(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	server := m.startSource()
	m.writeDrivers(server, 1001)
	m.requireImport(0, "Imported 1001", formatSourceURL("redis", server))
	m.runRedisCommand(server, "FLUSHDB")
	url := m.startObservingProxy(server, func(input []byte) {
		if bytes.Contains(input, []byte("\r\nset\r\n")) && server.DBSize(t.Context()).Val() == 1000 {
			server.Unlink(t.Context(), server.RandomKey(t.Context()).Val())
		}
	})
	m.requireCommand(1, "lost or deleted the exported key", "export", url)
}

func TestF85ImportFailsAtAFlushOfASlot(t *testing.T) {
	t.Parallel()
	m := &migration{Cluster: &localcluster.Cluster{}, t: t}
	server := m.startSource("--cluster-enabled", "yes", "--cluster-port", m.reservePort(),
		"--cluster-announce-ip", "127.0.0.1")
	m.runRedisCommand(server, "CLUSTER", "ADDSLOTSRANGE", 0, 16383)
	testkit.WaitUntil(t, "the Valkey cluster serves", func() bool {
		return server.HSet(t.Context(), "driver/0", "status", "free").Err() == nil
	})
	_, err := readSource(t, server, func() { m.runRedisCommand(server, "CLUSTER", "FLUSHSLOT", 0) })
	if expected := "executed CLUSTER FLUSHSLOT"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("Read = %v, expected %q", err, expected)
	}
}

func TestF92ImportReportsEveryExpiry(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	server := m.startSource()
	m.runRedisCommand(server, "SET", "long", "1", "EX", 9999999999)
	m.runRedisCommand(server, "SET", "late", "1")
	m.runRedisCommand(server, "HSET", "hash", "offer", "7", "status", "free")
	m.runRedisCommand(server, "HEXPIRE", "hash", 3600, "FIELDS", 1, "offer")
	m.requireImport(0, "Skipped 3 keys of kind expiring",
		m.injectCommands(server, "get", []any{"SET", "late", "2", "EX", 3600}), "--convert=hash", "--skip=expiring")
	m.checkRecords()
	m.requireImport(1, "Would import 2 records.\nSkipped 1 key of kind expiring", formatSourceURL("redis", server),
		"--convert=hash", "--dry-run")
	m.requireImport(0, "Converted 3 keys of kind expiring", formatSourceURL("redis", server), "--convert=hash,expiring")

	older := m.startSource("--rename-command", "HPTTL", "", "--rename-command", "MEMORY", "")
	m.runRedisCommand(older, "HSET", "other", "status", "free")
	m.requireImport(0, "Imported 1 of 1", formatSourceURL("redis", older), "--convert=hash")
}

func TestF92ImportOmitsAFieldThatIsRemovedWhileItIsRead(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	server := m.startSource()
	url := m.startObservingProxy(server, func(input []byte) {
		if input = bytes.ToLower(input); bytes.Contains(input, []byte("hgetall")) {
			server.HSet(t.Context(), "hash", "offer", "7")
		} else if bytes.Contains(input, []byte("hpttl")) {
			server.HDel(t.Context(), "hash", "offer")
		}
	})
	m.runRedisCommand(server, "HSET", "hash", "status", "free")
	m.requireImport(0, "Imported 1 of 1", url, "--convert=hash")
	m.expected["hash"] = `{"status":"free"}`
	m.checkRecords()
}

func TestF92ImportKeepsAHashWhoseFieldsAreReplacedWhileItIsRead(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	server := m.startSource()
	url := m.startObservingProxy(server, func(input []byte) {
		if bytes.Contains(bytes.ToLower(input), []byte("hpttl")) {
			server.HSet(t.Context(), "hash", "new", "2")
			server.HDel(t.Context(), "hash", "old")
		}
	})
	m.runRedisCommand(server, "HSET", "hash", "old", "1")
	m.requireImport(0, "Imported 1 of 1", url, "--convert=hash")
	m.expected["hash"] = `{"new":"2"}`
	m.checkRecords()
}

func TestF85FirstReplicaOfTheSourceDoesNotFailAnImport(t *testing.T) {
	t.Parallel()
	m := &migration{Cluster: &localcluster.Cluster{}, t: t, expected: make(map[string]string)}
	primary := m.startSource("--repl-diskless-sync-delay", "0")
	m.writeDrivers(primary, 1)
	_, err := readSource(t, primary, func() { m.startReplica(primary.Options().Addr) })
	testkit.RequireNoError(t, err)
}

func TestF92ExportKeepsExpiringKeys(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	server := m.startSource()
	url := formatSourceURL("redis", server)
	m.runRedisCommand(server, "SET", "session", "token", "EX", 3600)
	m.requireCommand(0, "Deleted 0 keys.\nKept 1 key of kind expiring", "export", url, "--delete-missing")
	m.requireCommand(2, "needs --delete-missing", "export", url, "--delete-expiring")
	m.requireCommand(0, "Deleted 1 key.", "export", url, "--delete-missing", "--delete-expiring")
}

func TestF126ImportFetchesHashesInBoundedParts(t *testing.T) {
	t.Parallel()
	m := &migration{Cluster: &localcluster.Cluster{}, t: t}
	server, value := m.startSource(), strings.Repeat("v", 1_000_000)
	const hashCount = 12
	for index := range hashCount {
		m.runRedisCommand(server, "HSET", index, "field", value)
		m.runRedisCommand(server, "HSET", "oversized", index, value)
	}
	countFetches := func() (callCount int) {
		calls := server.InfoMap(t.Context(), "commandstats").Item("Commandstats", "cmdstat_hgetall")
		_, err := fmt.Sscanf(calls, "calls=%d", &callCount)
		testkit.RequireNoError(t, err)
		return callCount
	}
	source, err := readSource(t, server, func() {
		if actual := countFetches(); actual > 5 {
			t.Errorf("%d hashes of 1 MB were fetched before the first record, expected at most 5", actual)
		}
	})
	testkit.RequireNoError(t, err)
	if actual := countFetches(); actual != hashCount || source.SkippedCounts[redissource.KindOversized] != 1 {
		t.Errorf("fetched %d hashes and skipped %v, expected %d and 1 oversized", actual, source.SkippedCounts, hashCount)
	}
}

// The INFO of a gateway has none of the counters of a Redis server.
func TestF131ImportRefusesASourceThatHidesFieldsOfInfo(t *testing.T) {
	m := startMigration(t, localcluster.Options{GatewayCount: 1})
	url := "redis://" + m.Gateways[0].Address
	m.requireImport(1, "--allow-incomplete-info", url)
	m.requireCommand(1, "--allow-incomplete-info", "export", url)
	m.requireImport(0, "Imported 0 of 0", url, "--allow-incomplete-info")
}
