package gateway

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// startWithFile starts a gateway whose flag names a file with content. rewrite replaces that content.
func startWithFile(t *testing.T, useTLS bool, flag, content string) (_ *localcluster.Cluster, rewrite func(string)) {
	path := filepath.Join(t.TempDir(), "file")
	rewrite = func(content string) { testkit.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600)) }
	rewrite(content)
	return localcluster.StartForTest(t, localcluster.Options{
		GatewayCount: 1, TLS: useTLS, GatewayFlags: append([]string{flag, path}, longTimeoutFlags...),
	}), rewrite
}

func TestF35PasswordFileIsDecodedAndReloaded(t *testing.T) {
	cluster, rewrite := startWithFile(t, false, "--password-file", "\xff\xfeo\x00l\x00d\x00\r\x00\n\x00")
	client := connectClient(t, cluster)
	client.SendBytes("AUTH old\n")
	client.ExpectReplies(resp.OK)
	rewrite("new\n")
	waitForLogText(t, cluster.Gateways[0], "changed=[default]")
	client.SendBytes("GET a\nAUTH old\nAUTH new\n")
	client.ExpectReplies("$-1\r\n", "-WRONGPASS ", resp.OK)

	rewrite("")
	waitForLogText(t, cluster.Gateways[0], "the password has 0 bytes")
	client = connectClient(t, cluster)
	client.SendBytes("GET a\nAUTH new\n")
	client.ExpectReplies("-NOAUTH ", resp.OK)
}

func TestF35ConcatenatedCAFiles(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{TLS: true})
	directory := t.TempDir()
	testkit.RequireNoError(t, certificates.Generate(directory))
	var bundle string
	for _, path := range []string{certificates.GetFiles(directory, "").CA, cluster.GetTLSFiles("gateway").CA} {
		content, err := os.ReadFile(path)
		testkit.RequireNoError(t, err)
		bundle += "\ufeff" + strings.ReplaceAll(strings.TrimSpace(string(content)), "\n", "\r\n")
	}
	bundlePath := filepath.Join(directory, "bundle.crt")
	testkit.RequireNoError(t, os.WriteFile(bundlePath, []byte(bundle), 0o600))
	gateway, err := cluster.AddGateway(t.Context(), "--tls-ca", bundlePath)
	testkit.RequireNoError(t, err)
	if !tryWrite(t, gateway, cluster.GatewayTLS, "", "a") {
		t.Error("the write failed, expected the second CA of the bundle to be trusted")
	}
}

func TestUserCertificates(t *testing.T) {
	cluster, rewrite := startWithFile(t, true, "--users-file", "user Analytics on ~driver/* +@read")
	gateway := cluster.Gateways[0]
	_, err := cluster.RunCommand(t.Context(), "certs", "--output-dir", cluster.CertificateDirectory(), "user-Analytics")
	testkit.RequireNoError(t, err)
	credentials, err := security.Load(cluster.GetTLSFiles("user-Analytics"))
	testkit.RequireNoError(t, err)
	connectUser := func() *resptest.Client {
		conn, err := tls.Dial("tcp", gateway.Address, credentials.GatewayClientConfig())
		testkit.RequireNoError(t, err)
		return resptest.NewClient(t, conn)
	}

	user, roleHolder := connectUser(), connectClient(t, cluster)
	user.SendBytes("GET driver/1\nRESET\nSET driver/1 1\n")
	user.ExpectReplies("$-1\r\n", "+RESET\r\n", "-NOPERM ")
	waitForLogText(t, gateway, `user=Analytics action="run the 'set' command`)
	roleHolder.SendBytes("GET driver/1\n")
	roleHolder.ExpectReplies("-NOAUTH ")

	for config, expected := range map[*tls.Config]bool{cluster.ClientTLS: true, credentials.ClientConfig(): false} {
		pool := rpc.NewPool(platform.System{}, transport.Dialer{TLS: config})
		defer pool.Close()
		endpoint := rpc.Endpoint{Peer: pool.GetPeer(cluster.Nodes[0].Address)}
		_, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
		if (err == nil) != expected {
			t.Errorf("GetStatus at a node: error=%v, expected success=%t", err, expected)
		}
	}

	rewrite("user Analytics off")
	user.ExpectEOF()
	user = connectUser()
	user.SendBytes("GET driver/1\n")
	user.ExpectReplies(`-WRONGPASS the certificate names the user "Analytics", which is off`)
	user.ExpectEOF()
	waitForLogText(t, gateway, "is off or not in --users-file")
}

func TestF116RemovingTheLastUserRevokesItsAccess(t *testing.T) {
	cluster, rewrite := startWithFile(t, false, "--users-file", "user ingest on >leaked ~* +@all")
	client := connectClient(t, cluster)
	client.SendBytes("AUTH ingest leaked\n")
	client.ExpectReplies(resp.OK)
	rewrite("# user ingest on >leaked ~* +@all\n")
	waitForLogText(t, cluster.Gateways[0], "removed=[ingest]")
	client.ExpectEOF()
	client = connectClient(t, cluster)
	client.SendBytes("AUTH ingest leaked\nGET a\n")
	client.ExpectReplies("-WRONGPASS ", "-NOAUTH ")
	rewrite("user ingest on >next ~* +@all")
	waitForLogText(t, cluster.Gateways[0], "added=[ingest]")
}

func TestF117UserCertificateDoesNotReplaceThePassword(t *testing.T) {
	cluster, _ := startWithFile(t, true, "--password-file", "secret")
	_, err := cluster.RunCommand(t.Context(), "certs", "--output-dir", cluster.CertificateDirectory(), "user-default")
	testkit.RequireNoError(t, err)
	credentials, err := security.Load(cluster.GetTLSFiles("user-default"))
	testkit.RequireNoError(t, err)
	if tryWrite(t, cluster.Gateways[0], credentials.GatewayClientConfig(), "", "a") {
		t.Error("a write succeeded without the password")
	}
	if !tryWrite(t, cluster.Gateways[0], credentials.GatewayClientConfig(), "secret", "a") {
		t.Error("a write failed with the password")
	}
}
