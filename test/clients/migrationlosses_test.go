//go:build clients

package clients

import (
	"bytes"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/admin/redissource"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// observingWriter passes each write to observe, which may block, before it forwards it.
type observingWriter struct {
	io.Writer
	observe func(data []byte)
}

func (w observingWriter) Write(data []byte) (int, error) {
	w.observe(data)
	return w.Writer.Write(data)
}

// startObservingProxy returns the URL of a proxy that calls observe before it forwards input to server.
func (m *migration) startObservingProxy(server *redis.Client, observe func(input []byte)) string {
	return m.startProxy(func(client net.Conn) {
		defer client.Close()
		upstream, err := net.Dial("tcp", server.Options().Addr)
		if err != nil {
			return
		}
		go func() {
			defer upstream.Close()
			_, _ = io.Copy(observingWriter{upstream, observe}, client)
		}()
		_, _ = io.Copy(client, upstream)
	})
}

// injectCommands returns a URL of server, which executes injected before the first call of command through that URL.
func (m *migration) injectCommands(server *redis.Client, command string, injected ...[]any) string {
	inject := sync.OnceFunc(func() {
		for _, arguments := range injected {
			if err := server.Do(m.t.Context(), arguments...).Err(); err != nil {
				m.t.Errorf("%v: %v", arguments, err)
			}
		}
	})
	return m.startObservingProxy(server, func(input []byte) {
		if bytes.Contains(input, []byte("\r\n"+command+"\r\n")) {
			inject()
		}
	})
}

// listEvictionCommands returns commands that make a server evict keys by policy.
func listEvictionCommands(policy string) [][]any {
	return [][]any{
		{"CONFIG", "SET", "maxmemory-policy", policy, "maxmemory", 1}, {"PING"}, {"CONFIG", "SET", "maxmemory", 0},
	}
}

func TestImportFailsIfTheSourceDropsKeys(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	source := m.startSource()
	other := redis.NewClient(&redis.Options{Addr: source.Options().Addr, Password: password, DB: 1})
	defer other.Close()
	for expectedText, injected := range map[string][][]any{
		"executed FLUSHDB":     {{"FLUSHDB"}},
		"executed FLUSHALL":    {{"FLUSHALL", "ASYNC"}},
		"executed SWAPDB":      {{"SWAPDB", 0, 1}},
		"has evicted":          listEvictionCommands("allkeys-random"),
		"reset its statistics": {{"FLUSHDB"}, {"CONFIG", "RESETSTAT"}},
	} {
		for _, command := range []string{"scan", "get"} {
			m.writeDrivers(source, 500)
			m.runRedisCommand(other, "SET", "driver/1", "database 1")
			m.requireImport(1, expectedText, m.injectCommands(source, command, injected...))
		}
	}
	clear(m.expected)
	m.checkRecords()

	m.writeDrivers(source, 500)
	m.requireImport(0, "Imported 500 of 500", formatSourceURL("redis", source))
	m.checkRecords()
}

func TestImportIgnoresTheEvictionOfSkippedKeys(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	source := m.startSource("--maxmemory-policy", "volatile-random")
	m.writeDrivers(source, 10)
	prepareEviction := func() string {
		m.runRedisCommand(source, "SET", "session", "token", "EX", 3600)
		return m.injectCommands(source, "scan", listEvictionCommands("volatile-random")...)
	}
	m.requireImport(1, "has evicted 1 keys", prepareEviction(), "--convert=expiring")
	m.requireImport(1, "has evicted 1 keys", prepareEviction())
	m.requireImport(0, "Imported 10 of 10", prepareEviction(), "--skip=expiring")
}

func TestExportFailsIfTheTargetDropsKeys(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	server := m.startSource()
	m.writeDrivers(server, 10)
	m.requireImport(0, "Imported 10", formatSourceURL("redis", server))
	m.requireCommand(1, "executed FLUSHDB", "export", m.injectCommands(server, "set", []any{"FLUSHDB"}))
	m.requireCommand(1, "has evicted", "export",
		m.injectCommands(server, "set", listEvictionCommands("allkeys-random")...))
}

// startReplica returns a replica of the server at primaryAddress, once its link is up.
func (m *migration) startReplica(primaryAddress string) *redis.Client {
	host, port, _ := net.SplitHostPort(primaryAddress)
	replica := m.startSource("--replicaof", host, port, "--masterauth", password, "--repl-diskless-sync-delay", "0")
	testkit.WaitUntil(m.t, "the replica is connected", func() bool {
		return strings.Contains(replica.Info(m.t.Context(), "replication").Val(), "master_link_status:up")
	})
	return replica
}

func TestImportWaitsForALaggingReplica(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	primary := m.startSource("--repl-diskless-sync-delay", "0")
	replica := m.startReplica(primary.Options().Addr)
	chainedReplica := m.startReplica(replica.Options().Addr)
	m.runRedisCommand(replica, "CLIENT", "PAUSE", 120_000, "WRITE") // It applies no write of its primary meanwhile.
	m.writeDrivers(primary, 100)
	for _, lagging := range []*redis.Client{replica, chainedReplica} {
		m.requireImport(1, "bytes behind its primary", formatSourceURL("redis", lagging), "--timeout=1s")
	}
	m.requireImport(0, "Imported 0 of 0", formatSourceURL("redis", replica), "--allow-replica-lag")

	var pollCount atomic.Int32
	proxyURL := m.startObservingProxy(replica, func(input []byte) {
		if bytes.Contains(input, []byte("replication")) && pollCount.Add(1) == 3 {
			replica.ClientUnpause(t.Context())
		}
	})
	m.requireImport(0, "Imported 100 of 100", proxyURL, "--timeout=30s")
	m.checkRecords()

	m.runRedisCommand(primary, "CONFIG", "SET", "requirepass", "another")
	m.requireImport(1, "is unknown: INFO at its primary", formatSourceURL("redis", replica))
}

func TestImportFailsIfASlotMovesAwayAndBack(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	masters := m.startSourceCluster()
	moveSlot := func(source, destination *redis.Client) {
		sourceID, destinationID := source.ClusterMyID(t.Context()).Val(), destination.ClusterMyID(t.Context()).Val()
		m.runRedisCommand(destination, "CLUSTER", "SETSLOT", 0, "IMPORTING", sourceID)
		m.runRedisCommand(source, "CLUSTER", "SETSLOT", 0, "MIGRATING", destinationID)
		m.runRedisCommand(destination, "CLUSTER", "SETSLOT", 0, "NODE", destinationID)
		m.runRedisCommand(source, "CLUSTER", "SETSLOT", 0, "NODE", destinationID)
	}
	source, err := redissource.Open(t.Context(), &redis.Options{Addr: masters[0].Options().Addr, Password: password},
		redissource.Options{})
	testkit.RequireNoError(t, err)
	defer source.Close()
	m.runRedisCommand(masters[0], "SET", "b", "") // Its slot is 3300.
	err = source.Read(t.Context(), func(bulk.Record) error {
		moveSlot(masters[0], masters[1])
		moveSlot(masters[1], masters[0])
		return nil
	}, bulk.IgnoreProgress)
	if expected := "slots are moving"; err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("Read = %v, expected %q", err, expected)
	}
}
