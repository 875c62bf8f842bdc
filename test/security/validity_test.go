package security_test

import (
	"crypto/tls"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/network/certificates"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF59GatewayKeepsValidCertificateAndIsUnreadyAfterExpiry(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1, TLS: true})
	gateway, hosts, now := cluster.Gateways[0], []string{"127.0.0.1"}, time.Now()
	installCertificate := func(request certificates.Request) {
		request.Name, request.Role = "gateway", platform.RoleClient
		testkit.RequireNoError(t, certificates.Generate(cluster.CertificateDirectory(), request))
	}
	expectService := func(expectedMetric string) {
		conn, err := tls.Dial("tcp", gateway.Address, cluster.GatewayTLS)
		testkit.RequireNoError(t, err)
		client := resptest.NewClient(t, conn)
		client.SendBytes("PING\n")
		client.ExpectReplies("+PONG")
		testkit.RequireNoError(t, gateway.WaitUntilReady(t.Context()))
		if metrics, err := gateway.FetchHTTP(t.Context(), "/metrics"); !strings.Contains(metrics, expectedMetric) {
			t.Errorf("/metrics lacks %q; error: %v", expectedMetric, err)
		}
	}
	valid := certificates.Request{Hosts: hosts, NotAfter: now.Add(2 * time.Hour)}
	for expectedLog, request := range map[string]certificates.Request{
		"expired at":       {Hosts: hosts, NotAfter: now.Add(-time.Minute)},
		"not valid before": {Hosts: hosts, NotBefore: now.Add(time.Hour), NotAfter: valid.NotAfter},
		"serverAuth":       {NotAfter: valid.NotAfter},
		"names a user":     {Hosts: hosts, Username: "ingest", NotAfter: valid.NotAfter},
	} {
		installCertificate(request)
		expectService("quoreg_tls_reload_failed 1\n")
		testkit.WaitUntil(t, "the log has "+expectedLog, func() bool {
			return strings.Contains(gateway.ReadLogTail(), expectedLog)
		})
		installCertificate(valid)
		expectService("quoreg_tls_reload_failed 0\n")
	}

	testkit.WaitUntil(t, "the gateway loads a certificate shortly before its expiry", func() bool {
		installCertificate(certificates.Request{Hosts: hosts, NotAfter: time.Now().Add(2 * time.Second)})
		metrics, _ := gateway.FetchHTTP(t.Context(), "/metrics")
		return strings.Contains(metrics, "quoreg_tls_reload_failed 0\n")
	})
	testkit.WaitUntil(t, "/readyz reports the expiry", func() bool {
		_, err := gateway.FetchHTTP(t.Context(), "/readyz")
		return strings.Contains(fmt.Sprint(err), "expired at")
	})
	installCertificate(valid)
	expectService("quoreg_tls_reload_failed 0\n")
}
