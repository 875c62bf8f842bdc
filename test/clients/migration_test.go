//go:build clients

package clients

import (
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/admin/jsonlines"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// migration is a quoreg cluster with the records that an import is expected to leave in it.
type migration struct {
	*localcluster.Cluster
	t        *testing.T
	expected map[string]string
}

func startMigration(t *testing.T, options localcluster.Options) *migration {
	t.Parallel()
	return &migration{Cluster: localcluster.StartForTest(t, options), t: t, expected: make(map[string]string)}
}

func (m *migration) reservePort() string {
	reservation, err := localcluster.ReserveAddress()
	testkit.RequireNoError(m.t, err)
	m.t.Cleanup(reservation.Release)
	_, port, _ := net.SplitHostPort(reservation.Address)
	return port
}

// startSource starts a Valkey server. It requires mutual TLS if the cluster does.
func (m *migration) startSource(flags ...string) *redis.Client {
	port := m.reservePort()
	options := &redis.Options{Addr: "127.0.0.1:" + port, Password: password}
	flags = append(flags, "--bind", "127.0.0.1", "--save", "", "--dir", m.t.TempDir(), "--requirepass", password)
	if files := m.GetTLSFiles("gateway"); m.GatewayTLS != nil {
		options.TLSConfig = m.GatewayTLS
		flags = append(flags, "--port", "0", "--tls-port", port,
			"--tls-cert-file", files.Certificate, "--tls-key-file", files.Key, "--tls-ca-cert-file", files.CA)
	} else {
		flags = append(flags, "--port", port)
	}
	server := newCommand(m.t, append([]string{toolDirectory + "/bin/valkey-server"}, flags...)...)
	testkit.RequireNoError(m.t, server.Start())
	client := redis.NewClient(options)
	m.t.Cleanup(func() {
		client.Close()
		_ = server.Wait() // The end of the test kills it.
	})
	testkit.WaitUntil(m.t, "Valkey answers", func() bool { return client.Ping(m.t.Context()).Err() == nil })
	return client
}

func (m *migration) writeDrivers(source redis.Cmdable, count int) {
	pipeline := source.Pipeline()
	for index := range count {
		name := fmt.Sprint("driver/", index)
		m.expected[name] = fmt.Sprintf(`{"street": "Straße %d"}`, index)
		pipeline.Set(m.t.Context(), name, m.expected[name], 0)
	}
	_, err := pipeline.Exec(m.t.Context())
	testkit.RequireNoError(m.t, err)
}

func (m *migration) requireImport(expectedCode int, expectedText string, arguments ...string) {
	m.t.Helper()
	m.requireCommand(expectedCode, expectedText, append([]string{"import"}, arguments...)...)
}

func (m *migration) requireCommand(expectedCode int, expectedText string, arguments ...string) {
	m.t.Helper()
	result, _ := m.RunCommand(m.t.Context(), arguments...)
	output := result.Stdout + result.Stderr
	if result.ExitCode != expectedCode || !strings.Contains(output, expectedText) ||
		strings.Contains(output, password) {
		m.t.Fatalf("quoreg %q = %+v, expected exit code %d, %q and no password",
			arguments, result, expectedCode, expectedText)
	}
}

func (m *migration) checkRecords() {
	m.t.Helper()
	result, err := m.RunCommand(m.t.Context(), "scan", "--json")
	testkit.RequireNoError(m.t, err)
	actual := make(map[string]string)
	testkit.RequireNoError(m.t, jsonlines.Decode(strings.NewReader(result.Stdout), func(record bulk.Record) error {
		actual[string(record.Name)] = string(record.Value)
		return nil
	}))
	if !maps.Equal(actual, m.expected) {
		m.t.Fatalf("the %d records differ from the %d expected ones", len(actual), len(m.expected))
	}
}

func formatSourceURL(scheme string, source *redis.Client) string {
	return scheme + "://default:" + password + "@" + source.Options().Addr
}

func TestImportCountsKeysByKind(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	source := m.startSource()
	url := formatSourceURL("redis", source)
	m.requireImport(0, "Imported 0 of 0 records", url)
	for _, command := range [][]any{
		{"SET", "a*[1]\xff", "\x00\xfe"}, {"SET", "a1", ""}, {"SET", "session", "token", "EX", 3600},
		{"HSET", "hash", "status", "free", "lat", "52.5"}, {"HSET", "photo", "jpeg", "\xff"}, {"ZADD", "geo", 1, "a"},
		{"SET", "", "empty name"}, {"SET", "large", strings.Repeat("v", quoreg.MaxValueBytes+1)},
		{"ACL", "SETUSER", "reader", "on", ">" + password, "~*", "+@read", "+@connection", "+info", "+cluster"},
		{"ACL", "SETUSER", "partial", "on", ">" + password, "~a*", "+@all"},
	} {
		testkit.RequireNoError(t, source.Do(t.Context(), command...).Err())
	}
	m.requireImport(1, "NOAUTH", "redis://"+source.Options().Addr)
	m.requireImport(1, "NOPERM", strings.Replace(url, "default", "partial", 1), "--dry-run")
	m.requireImport(2, "invalid URL", url+"x")
	m.requireImport(2, "write redis://", source.Options().Addr)
	m.requireImport(1, "--skip=hash,zset,oversized", url, "--dry-run")
	m.checkRecords()

	m.expected["a*[1]\xff"] = "\x00\xfe"
	m.requireImport(0, "Imported 1 of 1 record", url, "--prefix=a*[1]")
	m.checkRecords()

	m.writeDrivers(source, 5000)
	m.expected["a1"] = ""
	m.requireImport(1, `"skipped_counts":{"expiring":1,"hash":2,"oversized":2,"zset":1}`, url,
		"--skip=hash,expiring", "--json")
	m.checkRecords()

	m.expected["session"], m.expected["hash"] = "token", `{"lat":"52.5","status":"free"}`
	m.requireImport(0, "Imported 5004 of 5004", "redis://reader@"+source.Options().Addr, "--source-password", password,
		"--convert=Expiring, hash", "--skip=zset,oversized,binary-hash")
	m.checkRecords()
}

func TestImportUsesMutualTLS(t *testing.T) {
	m := startMigration(t, localcluster.Options{TLS: true})
	source, files := m.startSource(), m.GetTLSFiles("client")
	m.writeDrivers(source, 100)
	url := formatSourceURL("rediss", source)
	m.requireImport(1, "unknown authority", url)
	m.requireImport(0, "Imported 100", url,
		"--source-ca", files.CA, "--source-cert", files.Certificate, "--source-key", files.Key)
	m.checkRecords()
}

// startSourceCluster starts a Valkey cluster of three masters, and returns them in the order of their slots.
func (m *migration) startSourceCluster() (masters []*redis.Client) {
	t := m.t
	var addresses []string
	for range 3 {
		master := m.startSource("--cluster-enabled", "yes", "--cluster-port", m.reservePort())
		masters, addresses = append(masters, master), append(addresses, master.Options().Addr)
	}
	runProgram(t, "", slices.Concat(
		[]string{toolDirectory + "/bin/valkey-cli", "-a", password, "--cluster-yes", "--cluster", "create"},
		addresses)...)
	for _, master := range masters {
		testkit.WaitUntil(t, "the Valkey cluster serves", func() bool {
			return strings.Contains(master.ClusterInfo(t.Context()).Val(), "cluster_state:ok")
		})
	}
	return masters
}

func TestImportReadsEveryMasterOfACluster(t *testing.T) {
	m := startMigration(t, localcluster.Options{})
	masters := m.startSourceCluster()
	source := redis.NewClusterClient(
		&redis.ClusterOptions{Addrs: []string{masters[0].Options().Addr}, Password: password})
	defer source.Close()
	m.writeDrivers(source, 10_000)
	url := formatSourceURL("redis", masters[1])
	m.requireImport(0, "Imported 10000 of 10000", url)
	m.checkRecords()

	targetID := masters[1].ClusterMyID(t.Context()).Val()
	testkit.RequireNoError(t, masters[0].Do(t.Context(), "CLUSTER", "SETSLOT", 0, "MIGRATING", targetID).Err())
	m.requireImport(1, "slots are moving", url)
}

func TestMigrationGuideRunsAsWritten(t *testing.T) {
	m := startMigration(t, localcluster.Options{GatewayCount: 1})
	source := m.startSource()
	m.writeDrivers(source, 2000)
	testkit.RequireNoError(t, source.Expire(t.Context(), "driver/9", time.Hour).Err())
	guide, err := os.ReadFile("../../docs/migration.md")
	testkit.RequireNoError(t, err)
	var script []byte
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		script = append(script, block[1]...)
	}
	tools, err := filepath.Abs(toolDirectory + "/bin")
	testkit.RequireNoError(t, err)
	shell := exec.CommandContext(t.Context(), "bash", "-euxo", "pipefail", "-c", string(script))
	shell.Dir = t.TempDir()
	shell.Env = append(m.NewCommand(t.Context()).Env, "PATH="+filepath.Dir(m.Binary)+":"+tools+":"+os.Getenv("PATH"),
		"REDIS_URL="+formatSourceURL("redis", source), "GATEWAY_URL=redis://"+m.Gateways[0].Address)
	output, err := shell.CombinedOutput()
	if err != nil || !strings.Contains(string(output), "Imported 1999 of 1999 records.\n") {
		t.Fatalf("error=%v, expected the summary of the guide in the output:\n%s", err, output)
	}

	m.expected["driver/1"], m.expected["driver/3"] = "52.52,13.40", "48.14,11.58"
	delete(m.expected, "driver/2")
	delete(m.expected, "driver/4")
	m.checkRecords()
	if ttl := source.TTL(t.Context(), "driver/9").Val(); ttl <= 0 {
		t.Errorf("TTL of driver/9 after the import and the export = %v, expected a positive one", ttl)
	}
	returned := make(map[string]string)
	for _, name := range source.Keys(t.Context(), "*").Val() {
		returned[name] = source.Get(t.Context(), name).Val()
	}
	if !maps.Equal(returned, m.expected) {
		t.Errorf("the %d keys in Valkey differ from the %d records in quoreg", len(returned), len(m.expected))
	}
}
