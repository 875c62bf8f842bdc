// Package security_test checks what nodes with TLS accept from each kind of certificate.
package security_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const timeout = time.Minute

func expectErrorText(t *testing.T, description string, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: error = %v, expected it to contain %q", description, err, expected)
	}
}

func loadCredentials(t *testing.T, files security.Files) *security.Credentials {
	t.Helper()
	credentials, err := security.Load(files)
	testkit.RequireNoError(t, err)
	return credentials
}

// openEndpoint returns an endpoint with a connection, and so a handshake, of its own.
func openEndpoint(t *testing.T, node *localcluster.Server, config *tls.Config) rpc.Endpoint {
	peer := rpc.NewPeer(platform.System{}, transport.Dialer{TLS: config}, node.Address, nil)
	t.Cleanup(peer.Close)
	return rpc.Endpoint{Peer: peer, Timeout: timeout}
}

func getStatus(t *testing.T, node *localcluster.Server, config *tls.Config) (wire.NodeStatus, error) {
	reply, err := rpc.Call(openEndpoint(t, node, config), wire.GetStatus, wire.Empty{}, nil)
	return reply.Message, err
}

// generateCertificates writes the standard certificates to directory, signed by the CA there or by a new one.
func generateCertificates(t *testing.T, directory string, validity time.Duration) string {
	t.Helper()
	testkit.RequireNoError(t, certificates.Generate(directory, certificates.NewStandardRequests(nil, time.Now().Add(validity))...))
	return directory
}

func TestNodeRefusesInvalidClientCertificates(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t, localcluster.Options{TLS: true, SkipInit: true})
	testkit.RequireNoError(t, certificates.Generate(cluster.CertificateDirectory(),
		certificates.Request{Name: "expired", Role: platform.RoleAdmin, NotAfter: time.Now().Add(-time.Minute)},
		certificates.Request{Name: "unknown-role", NotAfter: time.Now().Add(time.Hour)}))
	foreign := certificates.GetFiles(generateCertificates(t, t.TempDir(), time.Hour), "admin")
	foreign.CA = cluster.GetTLSFiles("client").CA
	withoutCertificate, withOldVersion := cluster.ClientTLS.Clone(), cluster.ClientTLS.Clone()
	withoutCertificate.GetClientCertificate = nil
	withOldVersion.MinVersion, withOldVersion.MaxVersion = tls.VersionTLS12, tls.VersionTLS12

	for _, testCase := range []struct {
		description string
		config      *tls.Config
		expectedLog string
	}{
		{"no TLS", nil, "does not look like a TLS handshake"},
		{"TLS 1.2", withOldVersion, "unsupported versions"},
		{"missing", withoutCertificate, "didn't provide a certificate"},
		{"expired", loadCredentials(t, cluster.GetTLSFiles("expired")).ClientConfig(), "has expired"},
		{"foreign", loadCredentials(t, foreign).ClientConfig(), "unknown authority"},
		{"unknown role", loadCredentials(t, cluster.GetTLSFiles("unknown-role")).ClientConfig(), "expected exactly one URI SAN"},
	} {
		if status, err := getStatus(t, cluster.Nodes[0], testCase.config); err == nil {
			t.Fatalf("%s: GetStatus = %+v, expected an error", testCase.description, status)
		}
		for deadline := time.Now().Add(timeout); !strings.Contains(cluster.Nodes[0].ReadLogTail(), testCase.expectedLog); {
			if time.Sleep(10 * time.Millisecond); time.Now().After(deadline) {
				t.Fatalf("%s: the node did not log %q", testCase.description, testCase.expectedLog)
			}
		}
	}
	_, err := getStatus(t, cluster.Nodes[0], cluster.ClientTLS)
	testkit.RequireNoError(t, err)
}

func TestClientRefusesInvalidServerCertificates(t *testing.T) {
	t.Parallel()
	directory := generateCertificates(t, t.TempDir(), time.Hour)
	testkit.RequireNoError(t, certificates.Generate(directory, certificates.Request{
		Name: "expired", Role: platform.RoleNode, Hosts: []string{"127.0.0.1"}, NotAfter: time.Now().Add(-time.Minute),
	}))
	clientConfig := loadCredentials(t, certificates.GetFiles(directory, "client")).ClientConfig()
	connectToServer := func(files security.Files) error {
		listener, err := tls.Listen("tcp", "127.0.0.1:0", loadCredentials(t, files).ServerConfig(tls.NoClientCert))
		testkit.RequireNoError(t, err)
		defer listener.Close()
		go func() {
			if connection, err := listener.Accept(); err == nil {
				_ = connection.(*tls.Conn).Handshake() // The client reports the outcome.
				_ = connection.Close()
			}
		}()
		_, err = fetchCertificate(listener.Addr().String(), clientConfig)
		return err
	}
	testkit.RequireNoError(t, connectToServer(certificates.GetFiles(directory, "node")))
	for files, expected := range map[security.Files]string{
		certificates.GetFiles(directory, "gateway"): "has role client, expected node",
		certificates.GetFiles(directory, "admin"):   "incompatible key usage",
		certificates.GetFiles(directory, "expired"): "has expired",

		certificates.GetFiles(generateCertificates(t, t.TempDir(), time.Hour), "node"): "unknown authority",
	} {
		expectErrorText(t, files.Certificate, connectToServer(files), expected)
	}
}

func fetchCertificate(address string, config *tls.Config) (*x509.Certificate, error) {
	connection, err := tls.Dial("tcp", address, config)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.ConnectionState().PeerCertificates[0], nil
}

// TestAuthorityRotatesWithoutRestart follows the procedure in docs/security.md.
func TestAuthorityRotatesWithoutRestart(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t, localcluster.Options{TLS: true})
	node, files := cluster.Nodes[0], cluster.GetTLSFiles("client")
	config, err := quoreg.LoadTLSConfig(files.Certificate, files.Key, files.CA)
	testkit.RequireNoError(t, err)
	client, err := quoreg.Dial(t.Context(), quoreg.Config{Seeds: cluster.Seeds(), TLS: config, Timeout: timeout})
	testkit.RequireNoError(t, err)
	defer client.Close()
	oldCertificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	testkit.RequireNoError(t, err)

	readFile := func(path string) []byte {
		content, err := os.ReadFile(path)
		testkit.RequireNoError(t, err)
		return content
	}
	replaceFile := func(path string, content []byte, expectedReloadFailed int) {
		t.Helper()
		testkit.RequireNoError(t, os.WriteFile(path, content, 0o600))
		_, err := getStatus(t, node, config)
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, client.Put(t.Context(), "last file", []byte(path)))
		metrics, err := node.FetchHTTP(t.Context(), "/metrics")
		if expected := fmt.Sprintf("\nquoreg_tls_reload_failed %d\n", expectedReloadFailed); !strings.Contains(metrics, expected) {
			t.Errorf("after writing %s: /metrics (error %v) lacks %q", path, err, expected)
		}
	}
	newDirectory := generateCertificates(t, t.TempDir(), time.Hour)
	newCA := readFile(certificates.GetFiles(newDirectory, "node").CA)
	bundle := slices.Concat(newCA, readFile(files.CA))
	replaceFile(files.CA, bundle[:len(bundle)-100], 1)
	replaceFile(files.CA, bundle, 0)
	for _, name := range []string{"node", "client"} {
		replaceFile(cluster.GetTLSFiles(name).Key, readFile(certificates.GetFiles(newDirectory, name).Key), map[string]int{"node": 1}[name])
		replaceFile(cluster.GetTLSFiles(name).Certificate, readFile(certificates.GetFiles(newDirectory, name).Certificate), 0)
	}
	replaceFile(files.CA, newCA, 0)

	withOldCertificate := config.Clone()
	withOldCertificate.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &oldCertificate, nil }
	if _, err := getStatus(t, node, withOldCertificate); err == nil {
		t.Error("the node accepted a certificate of the CA that left its bundle")
	}
	// Recovery needs new connections to nodes that have not restarted.
	testkit.RequireNoError(t, node.Restart(t.Context()))
	testkit.RequireNoError(t, node.WaitUntilReady(t.Context()))
}
