package quoreg_test

import (
	"context"
	"log"
	"sync"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// startExampleCluster returns the cluster that all examples share. It ends with the test process.
var startExampleCluster = sync.OnceValue(func() *localcluster.Cluster {
	cluster, err := localcluster.Start(context.Background(), localcluster.Options{})
	if err != nil {
		log.Fatal(err)
	}
	return cluster
})

func getExampleSeeds() []string { return startExampleCluster().Seeds() }

func dialExampleCluster() *quoreg.Client {
	client, err := quoreg.Dial(context.Background(), quoreg.Config{Seeds: getExampleSeeds(), Timeout: testkit.Timeout})
	if err != nil {
		log.Fatal(err)
	}
	return client
}
