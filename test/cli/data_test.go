package cli_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestDataCommands(t *testing.T) {
	t.Parallel()
	cluster := localcluster.StartForTest(t, localcluster.Options{})
	s := newShell(t, cluster.Seeds()...)

	s.expectExit(4, `"driver/1": not found`, "get", "driver/1")
	s.expectExit(4, "not found", "lookup", "driver/1")
	s.expectOutput("", "create", "driver/1")
	s.expectOutput(`{"name":"driver/1","value":""}`+"\n", "get", "driver/1", "--json")
	s.expectOutput("", "put", "driver/1", "--", "-33.9,18.4")
	s.expectOutput("", "create", "driver/1")
	s.expectOutput("-33.9,18.4", "get", "driver/1")
	// F35: the list begins with a byte order mark.
	typedSeeds := "\ufeff " + strings.ReplaceAll(strings.Join(cluster.Seeds(), " ,\r\n"), "127.0.0.1",
		"LocalHost") + ",\r\n"
	s.expectOutput("-33.9,18.4", "get", "driver/1", "--seeds", typedSeeds)

	var location struct {
		Shard    *int     `json:"shard"`
		Group    string   `json:"group"`
		Replicas []string `json:"replicas"`
	}
	testkit.RequireNoError(t, json.Unmarshal([]byte(s.expectExit(0, "", "lookup", "driver/1")), &location))
	slices.Sort(location.Replicas)
	if location.Shard == nil || location.Group == "" ||
		!slices.Equal(location.Replicas, slices.Sorted(slices.Values(cluster.Seeds()))) {
		t.Errorf("lookup = %+v, expected a shard, a group and the replicas %v", location, cluster.Seeds())
	}

	s.expectOutput("", "put", "binary/\xff\n", "\x1b[2J\t\xfe")
	s.expectOutput("\x1b[2J\t\xfe", "get", "binary/\xff\n")
	s.expectOutput(`"binary/\xff\n"`+"\t"+`"\x1b[2J\t\xfe"`+"\n", "scan", "binary/")
	s.expectOutput(`{"name_base64":"YmluYXJ5L/8K","value_base64":"G1sySgn+"}`+"\n", "scan", "binary/", "--json")
	largestValue := strings.Repeat("\x00\r\n\xff", 1<<18)
	s.withStdin(largestValue).expectOutput("", "put", "binary/\xff\n", "-")
	s.expectOutput(largestValue, "get", "binary/\xff\n")
	s.expectOutput("", "delete", "binary/\xff\n")
	s.expectOutput("driver/1\t-33.9,18.4\n", "scan")

	for _, node := range cluster.Nodes[:2] {
		testkit.RequireNoError(t, node.Terminate())
	}
	s.expectOutput("-33.9,18.4", "get", "driver/1")
	testkit.RequireNoError(t, cluster.Nodes[2].Kill())
	s.expectExit(3, "unavailable", "get", "driver/1", "--timeout=200ms")
	s.expectExit(3, "unavailable", "put", "driver/1", "x", "--timeout=200ms")
	s.expectExit(3, "unavailable", "scan", "--timeout=200ms")
	s.expectExit(3, cluster.Nodes[0].Address, "get", "driver/1", "--timeout=1s", "--seeds", cluster.Nodes[0].Address)
}
