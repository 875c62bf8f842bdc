//go:build clients

package clients

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/rueidis"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// findDeploymentArguments returns the words of the first match of pattern in a file of the deploy directory.
func findDeploymentArguments(t *testing.T, path, pattern string) []string {
	text, err := os.ReadFile("../../deploy/" + path)
	testkit.RequireNoError(t, err)
	match := regexp.MustCompile(pattern).FindString(string(text))
	return strings.Fields(strings.ReplaceAll(match, "$(POD_NAMESPACE)", "default"))
}

func TestF73RueidisWorksThroughTheKubernetesService(t *testing.T) {
	ctx, cluster := t.Context(), localcluster.StartForTest(t, localcluster.Options{TLS: true})
	_, err := cluster.RunCommand(ctx, append(findDeploymentArguments(t, "README.md", `certs --hosts quoreg-gateway\S*`),
		"--output-dir", cluster.CertificateDirectory(), "gateway")...)
	testkit.RequireNoError(t, err)
	gateway, err := cluster.AddGateway(ctx, findDeploymentArguments(t, "kubernetes/gateway.yaml", `--advertise=\S+`)...)
	testkit.RequireNoError(t, err)
	dialService := func(ctx context.Context, address string, _ *net.Dialer, _ *tls.Config) (net.Conn, error) {
		host, isService := strings.CutSuffix(address, ":7379")
		if !isService {
			return nil, fmt.Errorf("dial %s, expected the address of the service", address)
		}
		config := cluster.GatewayTLS.Clone()
		config.ServerName = host
		return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", gateway.Address)
	}
	client, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: []string{"quoreg-gateway:7379"}, DisableCache: true, DialCtxFn: dialService,
	})
	testkit.RequireNoError(t, err)
	defer client.Close()
	testkit.RequireNoError(t, client.Do(ctx, client.B().Set().Key("a").Value("1").Build()).Error())
}
