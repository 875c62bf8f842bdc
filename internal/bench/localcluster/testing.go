package localcluster

import (
	"context"
	"slices"
)

// Test is the part of testing.TB that StartForTest uses, so that the quoreg command does not link package testing.
type Test interface {
	Cleanup(func())
	Context() context.Context
	Failed() bool
	Fatal(arguments ...any)
	Helper()
	Logf(format string, arguments ...any)
}

// StartForTest calls Start and closes the cluster when t ends. If t has failed, it logs the end of each server's log.
func StartForTest(t Test, options Options) *Cluster {
	t.Helper()
	cluster, err := Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, server := range slices.Concat(cluster.Nodes, cluster.Gateways) {
				t.Logf("end of the log of %s at %s:\n%s", server.Name, server.Address, server.ReadLogTail())
			}
		}
		cluster.Close()
	})
	return cluster
}
