//go:build clients

package clients

import (
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

func TestF53GoIngestExampleStoresAfterItsDeletes(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 1})
	client := resptest.Dial(t, cluster.Gateways[0].Address)
	for _, step := range []struct{ flag, expected string }{{"--go-offline", ":0"}, {"--go-offline=false", ":1"}} {
		output := runProgram(t, "", "go", "run", exampleDirectory+"ingest",
			"--seeds", strings.Join(cluster.Seeds(), ","), "--round-count=3", "--interval=0", step.flag)
		expectTexts(t, output, strings.Repeat("stored 20 of 20 positions\n", 3))
		expectTexts(t, client.RunCommand("EXISTS", "driver/{helsinki}/19/position"), step.expected)
	}
}
