package gateway

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// issueClientTLS returns a configuration that trusts the gateways of cluster, with a certificate from the CA in
// directory.
func issueClientTLS(
	t *testing.T, cluster *localcluster.Cluster, directory string, role platform.Role, validity time.Duration,
) *tls.Config {
	t.Helper()
	name := "test-" + role.String() + validity.String()
	testkit.RequireNoError(t,
		certificates.Generate(directory,
			certificates.Request{Name: name, Role: role, NotAfter: time.Now().Add(validity)}))
	files := certificates.GetFiles(directory, name)
	files.CA = cluster.GetTLSFiles("client").CA
	credentials, err := security.Load(files)
	testkit.RequireNoError(t, err)
	return credentials.GatewayClientConfig()
}

// tryWrite reports whether a new connection can set name. config is nil for a connection without TLS.
func tryWrite(t *testing.T, gateway *localcluster.Server, config *tls.Config, password, name string) bool {
	t.Helper()
	conn, err := net.Dial("tcp", gateway.Address)
	testkit.RequireNoError(t, err)
	if config != nil {
		config = config.Clone()
		config.ServerName = "127.0.0.1"
		conn = tls.Client(conn, config)
	}
	client := resptest.NewClient(t, conn)
	_, err = conn.Write(resp.AppendBulkArray(resp.AppendBulkArray(nil, "AUTH", password), "SET", name, "1"))
	var reply string
	for index := 0; index < 2 && err == nil; index++ {
		reply, err = client.TryReadReply()
	}
	return reply == resp.OK
}

func TestOnlyAuthenticatedClientsCanWrite(t *testing.T) {
	cluster := localcluster.StartForTest(t,
		localcluster.Options{GatewayCount: 1, TLS: true, GatewayFlags: longTimeoutFlags})
	passwordPath := filepath.Join(t.TempDir(), "password")
	testkit.RequireNoError(t, os.WriteFile(passwordPath, []byte("secret\r\n"), 0o600))
	certificateGateway := cluster.Gateways[0]
	passwordGateway, err := cluster.AddGateway(t.Context(), "--password-file", passwordPath)
	testkit.RequireNoError(t, err)
	strictGateway, err := cluster.AddGateway(t.Context(), "--require-client-cert")
	testkit.RequireNoError(t, err)
	strictGateway.Environment = append(strictGateway.Environment, "QUOREG_PASSWORD=secret")
	testkit.RequireNoError(t, strictGateway.Restart(t.Context()))
	testkit.RequireNoError(t, strictGateway.WaitUntilReady(t.Context()))

	// Handshakes that stall after their first byte must not keep the gateway from serving the connections below.
	for range 100 {
		resptest.Dial(t, certificateGateway.Address).SendBytes("\x16")
	}
	valid, anonymous := cluster.GatewayTLS, &tls.Config{RootCAs: cluster.GatewayTLS.RootCAs}
	observer := connectClient(t, cluster)
	waitForInfoField(t, observer, "connected_clients", 101)

	directory := cluster.CertificateDirectory()
	for _, testCase := range []struct {
		name     string
		gateway  *localcluster.Server
		config   *tls.Config
		password string
		expected bool
	}{
		{"valid certificate", certificateGateway,
			issueClientTLS(t, cluster, directory, platform.RoleClient, time.Hour), "", true},
		{"missing certificate", certificateGateway, anonymous, "secret", false},
		{"expired certificate", certificateGateway,
			issueClientTLS(t, cluster, directory, platform.RoleClient, -time.Minute), "", false},
		{"foreign certificate", certificateGateway,
			issueClientTLS(t, cluster, t.TempDir(), platform.RoleClient, time.Hour), "", false},
		{"unknown role", certificateGateway, issueClientTLS(t, cluster, directory, 0, time.Hour), "", false},
		{"correct password", passwordGateway, anonymous, "secret", true},
		{"wrong password", passwordGateway, anonymous, "Secret", false},
		{"certificate without password", passwordGateway, valid, "", false},
		{"password without TLS", passwordGateway, nil, "secret", false},
		{"both required and given", strictGateway, valid, "secret", true},
		{"both required, wrong password", strictGateway, valid, "wrong", false},
		{"both required, missing certificate", strictGateway, anonymous, "secret", false},
	} {
		isAcknowledged := tryWrite(t, testCase.gateway, testCase.config, testCase.password, testCase.name)
		isStored := observer.RunCommand("EXISTS", testCase.name) != ":0\r\n"
		if isAcknowledged != testCase.expected || isStored != testCase.expected {
			t.Errorf("%s: acknowledged=%t stored=%t, expected %t",
				testCase.name, isAcknowledged, isStored, testCase.expected)
		}
	}
}

func TestUnsafeConfigurationIsRefused(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{SkipInit: true})
	for flags, expected := range map[string]string{
		"--listen 0.0.0.0:0":                   "non-loopback",
		"--listen 0.0.0.0:0 --password secret": "non-loopback",
		"--password-file " + os.DevNull:        "the password has 0 bytes",
		"--password=":                          "the password has 0 bytes",
		"--require-client-cert":                "--require-client-cert needs --tls-cert",
		"--timeout 0s":                         "--timeout",
		"--batch-interval 1s --timeout 500ms":  "at least 4 times --batch-interval=1s",
		"--max-output-bytes 1KiB":              "--max-output-bytes=1024",
	} {
		if !strings.Contains(flags, "--listen") {
			flags += " --listen 127.0.0.1:0"
		}
		result, _ := cluster.RunCommand(t.Context(), strings.Fields("gateway "+flags)...)
		if result.ExitCode != 2 || !strings.Contains(result.Stderr, expected) {
			t.Errorf("gateway %s: exit code=%d stderr=%q, expected 2 and %q",
				flags, result.ExitCode, result.Stderr, expected)
		}
	}
}
