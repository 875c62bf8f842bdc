package quoreg_test

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const shortDialTimeout = 20 * time.Millisecond

func dialWithShortTimeout(t *testing.T, config quoreg.Config) (*quoreg.Client, error) {
	ctx, cancel := context.WithTimeout(t.Context(), shortDialTimeout)
	defer cancel()
	return quoreg.Dial(ctx, config)
}

func TestF111RepeatedDialContinuesASlowHandshake(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{TLS: true})
	config := quoreg.Config{Seeds: cluster.Seeds(), TLS: cluster.ClientTLS.Clone()}
	config.TLS.VerifyConnection = func(state tls.ConnectionState) error {
		time.Sleep(10 * shortDialTimeout) // This stands for a busy processor.
		return cluster.ClientTLS.VerifyConnection(state)
	}
	testkit.WaitUntil(t, "Dial succeeds", func() bool {
		client, err := dialWithShortTimeout(t, config)
		return err == nil && client.Close() == nil
	})
}

func TestF111RepeatedDialRetriesFailedSeedsAndLeavesNoGoroutine(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{})
	paused, restarted := cluster.Nodes[0], cluster.Nodes[1]
	testkit.RequireNoError(t, paused.Pause())
	testkit.RequireNoError(t, restarted.Kill())
	earlierGoroutines := goleak.IgnoreCurrent()
	config := quoreg.Config{Seeds: []string{paused.Address, restarted.Address}}
	for _, seeds := range [][]string{config.Seeds, config.Seeds, {paused.Address}} {
		_, err := dialWithShortTimeout(t, quoreg.Config{Seeds: seeds})
		checkError(t, "Dial without a running seed", err, context.DeadlineExceeded)
	}
	testkit.RequireNoError(t, restarted.Restart(t.Context()))
	testkit.WaitUntil(t, "Dial succeeds", func() bool {
		client, err := dialWithShortTimeout(t, config)
		return err == nil && client.Close() == nil
	})
	testkit.RequireNoError(t, restarted.Kill())
	defer goleak.VerifyNone(t, earlierGoroutines) // It prints the stacks after a timeout.
	testkit.WaitUntil(t, "the goroutines of Dial end", func() bool { return goleak.Find(earlierGoroutines) == nil })
}
