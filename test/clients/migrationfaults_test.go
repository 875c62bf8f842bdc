//go:build clients

package clients

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func (m *migration) runRedisCommand(server *redis.Client, command ...any) {
	m.t.Helper()
	testkit.RequireNoError(m.t, server.Do(m.t.Context(), command...).Err())
}

// startProxy returns the URL of a listener that passes each connection to forwardConnection.
func (m *migration) startProxy(forwardConnection func(client net.Conn)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(m.t, err)
	m.t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConnection(client)
		}
	}()
	return "redis://default:" + password + "@" + listener.Addr().String()
}

// startFailoverProxy returns the URL of a proxy. It closes each connection to primary after 20 kB of replies, and from
// then on connects to replica.
func (m *migration) startFailoverProxy(primary, replica *redis.Client) string {
	var hasFailedOver atomic.Bool
	return m.startProxy(func(client net.Conn) {
		defer client.Close()
		address, maxReplyBytes := primary.Options().Addr, int64(20_000)
		if hasFailedOver.Load() {
			address, maxReplyBytes = replica.Options().Addr, 1<<40
		}
		server, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() {
			defer server.Close()
			_, _ = io.Copy(server, client)
		}()
		if _, err := io.CopyN(client, server, maxReplyBytes); err == nil {
			hasFailedOver.Store(true)
		}
	})
}

func TestF46ImportFailsAtAFailover(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	primary, replica := m.startSource(), m.startSource()
	m.writeDrivers(primary, 20_000)
	m.writeDrivers(replica, 20_000)
	m.requireImport(1, "restarted or failed over", m.startFailoverProxy(primary, replica))
}

func TestF46ImportVerifyComparesBothDirections(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	source := m.startSource()
	url := formatSourceURL("redis", source)
	m.writeDrivers(source, 100)
	m.requireImport(0, "Imported 100", url, "--rate-limit=100kB")
	m.requireImport(0, "100 equal, 0 different", url, "--verify")
	m.runRedisCommand(source, "MSET", "driver/1", "changed", "new\xff", "")
	m.runRedisCommand(source, "DEL", "driver/2")
	m.requireImport(1, "Only in the source: \"new\\xff\"\nOnly in the cluster: driver/2\nDifferent: driver/1\n98 equal",
		url, "--verify")
	m.checkRecords()
}

func TestF47ImportRefusesADisconnectedReplica(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	replica := m.startSource("--replicaof", "127.0.0.1", m.reservePort())
	m.requireImport(1, "link to its primary is down", formatSourceURL("redis", replica))
}

func TestF47ImportSelectsTheDatabaseOfACluster(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	source := m.startSource("--cluster-enabled", "yes", "--cluster-port", m.reservePort(), "--cluster-databases", "4",
		"--cluster-announce-ip", "127.0.0.1", "--cluster-require-full-coverage", "no")
	m.runRedisCommand(source, "CLUSTER", "ADDSLOTSRANGE", 0, 16383)
	testkit.WaitUntil(t, "the Valkey cluster serves", func() bool {
		return source.Set(t.Context(), "driver/0", "database 0", 0).Err() == nil
	})
	database := redis.NewClient(&redis.Options{Addr: source.Options().Addr, Password: password, DB: 2})
	defer database.Close()
	m.writeDrivers(database, 50)
	url := formatSourceURL("redis", source) + "/2"
	m.requireImport(0, "database 0 has 1 key and was not read", url)
	m.checkRecords()

	m.runRedisCommand(source, "CLUSTER", "DELSLOTS", 0)
	m.requireImport(1, "serve 16383 slots", url)
}

func TestF48ExportIsBinarySafeAndDeletesLast(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	source, target := m.startSource(), m.startSource()
	m.writeDrivers(source, 2500)
	m.runRedisCommand(source, "SET", "driver/\xff", "\x00\xfe\r\n")
	m.requireImport(0, "Imported 2501", formatSourceURL("redis", source))
	m.runRedisCommand(target, "MSET", "driver/stale", "", "trip/1", "")
	m.runRedisCommand(target, "ZADD", "driver/geo", 1, "a")
	url := formatSourceURL("redis", target)
	requireKeyCount := func(expected int64) {
		t.Helper()
		if actual := target.DBSize(t.Context()).Val(); actual != expected {
			t.Fatalf("DBSIZE = %d, expected %d", actual, expected)
		}
	}
	m.runRedisCommand(target, "CONFIG", "SET", "maxmemory", 1)
	m.requireCommand(1, "OOM", "export", url, "--delete-missing")
	requireKeyCount(3)
	m.runRedisCommand(target, "CONFIG", "SET", "maxmemory", 0)
	m.requireCommand(0, "Exported 2501 records", "export", url, "--rate-limit=1MB")
	requireKeyCount(2504)
	m.requireCommand(0, "Deleted 1 key.\nKept 1 key of kind zset", "export", url, "--prefix=driver/", "--delete-missing")
	requireKeyCount(2503)
	m.requireImport(0, "2501 equal", url, "--verify", "--prefix=driver/", "--skip=zset")
}

func TestF72ImportNamesTheExpectedFormat(t *testing.T) {
	m, path := startMigration(t, localcluster.Options{}), filepath.Join(t.TempDir(), "input")
	for content, expected := range map[string]string{
		"name,value\r\n": "another format, such as CSV", "{\n  \"name\": \"a\"\n}": "indented JSON",
		"[{}]": "a JSON array", "\x1f\x8b\x08": "gzip data", "QUOREGBK\x01": "a backup",
	} {
		testkit.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		m.requireImport(2, "per line, but found "+expected, path)
	}
}

func TestF72ImportVerifiesTheGivenServerName(t *testing.T) {
	m := startMigration(t, localcluster.Options{TLS: true})
	source, files := m.startSource(), m.GetTLSFiles("client")
	m.writeDrivers(source, 1)
	arguments := []string{
		formatSourceURL("rediss", source),
		"--source-ca", files.CA, "--source-cert", files.Certificate, "--source-key", files.Key, "--source-server-name",
	}
	m.requireImport(1, "not other.invalid", append(arguments, "other.invalid")...)
	m.requireImport(0, "Imported 1", append(arguments, "localhost")...)
}
