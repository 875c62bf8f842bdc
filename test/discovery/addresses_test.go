// Package discovery_test checks that real processes find each other when addresses or name servers fail.
package discovery_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF40GroupRestartsAtNewAddresses(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t, localcluster.Options{TLS: true})
	_, err := cluster.RunCommand(t.Context(), "put", "driver/1", "available")
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, cluster.Terminate())
	for _, node := range cluster.Nodes {
		reservation, err := localcluster.ReserveAddress()
		testkit.RequireNoError(t, err)
		t.Cleanup(reservation.Release)
		node.Arguments[slices.Index(node.Arguments, node.Address)] = reservation.Address
		node.Address = reservation.Address
		node.Arguments = append(node.Arguments, "--seeds", cluster.Nodes[0].Address)
		testkit.RequireNoError(t, node.Start())
	}
	testkit.RequireNoError(t, localcluster.WaitUntilReady(t.Context(), cluster.Nodes...))
	result, err := cluster.RunCommand(t.Context(), "get", "driver/1")
	if err != nil || strings.TrimSpace(result.Stdout) != "available" {
		t.Errorf("get = %q, %v, expected available", result.Stdout, err)
	}
}
