package faults

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var (
	tlsClientCount = flag.Int("tls-clients", 100, "number of Go clients in TestF111")
	tlsNodeCount   = flag.Int("tls-nodes", 5, "number of nodes in TestF111, a multiple of 5; all are seeds")
	tlsDialTimeout = flag.Duration("tls-dial-timeout", 50*time.Millisecond, "timeout of each Dial in TestF111")
)

const (
	redialDelay  = 10 * time.Millisecond
	pollInterval = 500 * time.Millisecond
)

// pollingClients repeat Dial until it succeeds, and then read names once per pollInterval.
type pollingClients struct {
	t      *testing.T
	config quoreg.Config
	names  []string
	// successTimes holds the start of each client's last successful read, in Unix nanoseconds.
	successTimes                                     []atomic.Int64
	connectedCount, dialFailureCount, readErrorCount atomic.Int64
}

func (p *pollingClients) runClient(ctx context.Context, index int) {
	for ctx.Err() == nil {
		dialContext, cancel := context.WithTimeout(ctx, *tlsDialTimeout)
		client, err := quoreg.Dial(dialContext, p.config)
		cancel()
		if err != nil {
			p.dialFailureCount.Add(1)
			time.Sleep(redialDelay)
			continue
		}
		p.connectedCount.Add(1)
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			if startTime := time.Now(); p.readNames(ctx, client) {
				p.successTimes[index].Store(startTime.UnixNano())
			}
		}
		client.Close()
	}
}

func (p *pollingClients) readNames(ctx context.Context, client *quoreg.Client) (isSuccessful bool) {
	for index, result := range client.GetMany(ctx, p.names) {
		if result.Err != nil {
			p.readErrorCount.Add(1)
			return false
		}
		if name := p.names[index]; string(result.Value) != name {
			p.t.Errorf("Get(%q) = %q, expected the name", name, result.Value)
		}
	}
	return true
}

// waitForReads returns when each client has completed a read that began after this call.
func (p *pollingClients) waitForReads(stage string) {
	p.t.Helper()
	for startTime := time.Now(); ; time.Sleep(redialDelay) {
		readerCount := 0
		for index := range p.successTimes {
			if p.successTimes[index].Load() > startTime.UnixNano() {
				readerCount++
			}
		}
		summary := fmt.Sprintf("%s: after %v, %d of %d clients have connected and %d have read; "+
			"%d calls of Dial and %d reads have failed so far", stage, time.Since(startTime).Round(time.Millisecond),
			p.connectedCount.Load(), len(p.successTimes), readerCount, p.dialFailureCount.Load(),
			p.readErrorCount.Load())
		if readerCount == len(p.successTimes) {
			p.t.Log(summary)
			return
		}
		if time.Since(startTime) > progressTimeout {
			p.t.Fatal(summary)
		}
	}
}

func listNodesOfZones(zones ...int) (indexes []int) {
	for _, zone := range zones {
		for index := zone; index < *tlsNodeCount; index += localcluster.NodesPerGroup {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// The handshakes of all clients together take much longer than the timeout of one Dial.
func TestF111TLSClientsStartTogetherAndSurviveARestartOfTwoZones(t *testing.T) {
	groupCount := *tlsNodeCount / localcluster.NodesPerGroup
	c := startCluster(t, localcluster.Options{
		TLS: true, GroupCount: groupCount, ConfigureNode: func(index int, node *localcluster.Server) {
			zone := fmt.Sprint("zone-", index%localcluster.NodesPerGroup)
			node.Arguments = append(node.Arguments, "--zone", zone, "--host", node.Name)
		},
	})
	clients := pollingClients{
		t: t, config: quoreg.Config{Seeds: c.Seeds(), TLS: c.ClientTLS}, names: formatNames("polled/", 4*groupCount),
		successTimes: make([]atomic.Int64, *tlsClientCount),
	}
	writer := c.dialClient()
	for _, name := range clients.names {
		testkit.RequireNoError(t, writer.Put(t.Context(), name, []byte(name)))
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for index := range *tlsClientCount {
		running.Go(func() { clients.runClient(ctx, index) })
	}
	clients.waitForReads("start")
	c.killNodes(listNodesOfZones(0, 1)...)
	clients.waitForReads("two zones are down")
	c.recoverNodes(listNodesOfZones(0, 1)...)
	c.killNodes(listNodesOfZones(2, 3)...)
	clients.waitForReads("every quorum needs both restarted zones")
}
