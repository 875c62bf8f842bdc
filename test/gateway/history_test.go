package gateway

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/history"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	clientTimeout = 500 * time.Millisecond
	// successCountPerPhase operations must succeed between two faults. Each name is used in two or three phases.
	successCountPerPhase = 2000
	activeNameCount      = 4
)

var commandNames = map[history.Kind]string{
	history.KindGet: "GET", history.KindExists: "EXISTS", history.KindPut: "SET",
	history.KindDelete: "DEL", history.KindCreate: "QUOREG.CREATE",
}

// workload sends short pipelines on a few names, and fails over between gateways without resending.
type workload struct {
	history.Recorder
	t                           *testing.T
	gateways                    []string
	successCount, failoverCount atomic.Int64
}

func (w *workload) runClient(ctx context.Context, clientID int) {
	random := rand.New(rand.NewPCG(uint64(clientID), 0))
	for gatewayIndex := clientID; ctx.Err() == nil; gatewayIndex++ {
		conn, err := net.DialTimeout("tcp", w.gateways[gatewayIndex%len(w.gateways)], clientTimeout)
		if err != nil {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		// A limited number of pipelines per connection brings clients back to a gateway that has recovered.
		client := resptest.NewClient(w.t, conn)
		for range 20 {
			if w.runPipeline(client, w.generateOperations(random, clientID)) != nil {
				w.failoverCount.Add(1)
				break
			}
		}
		client.Close()
	}
}

func (w *workload) generateOperations(random *rand.Rand, clientID int) []history.Operation {
	kinds := []history.Kind{
		history.KindGet, history.KindGet, history.KindGet, history.KindGet, history.KindExists,
		history.KindPut, history.KindPut, history.KindPut, history.KindDelete, history.KindCreate,
	}
	firstName := int(w.successCount.Load()) * activeNameCount / (2 * successCountPerPhase)
	operations := make([]history.Operation, 1+random.IntN(6))
	for index := range operations {
		kind := kinds[random.IntN(len(kinds))]
		operations[index] = history.Operation{
			ClientID: clientID, Kind: kind, Name: fmt.Sprint("driver/", firstName+random.IntN(activeNameCount)),
			IsFoundUnreported: kind == history.KindCreate, Outcome: history.OutcomeUnknown,
		}
		if kind == history.KindPut {
			operations[index].Value = fmt.Sprint(random.Uint64())
		}
	}
	return operations
}

func (w *workload) runPipeline(client *resptest.Client, operations []history.Operation) error {
	var request strings.Builder
	for _, operation := range operations {
		fmt.Fprintln(&request, commandNames[operation.Kind], operation.Name, operation.Value)
	}
	if err := client.SetDeadline(time.Now().Add(clientTimeout)); err != nil {
		return err
	}
	start := int64(platform.System{}.Now())
	_, err := io.WriteString(client, request.String())
	for _, operation := range operations {
		var reply string
		if err == nil {
			reply, err = client.TryReadReply()
		}
		operation.Start, operation.End = start, int64(platform.System{}.Now())
		if err == nil {
			w.applyReply(&operation, reply)
		}
		w.Record(operation)
	}
	return err
}

func (w *workload) applyReply(operation *history.Operation, reply string) {
	switch {
	case strings.HasPrefix(reply, "-UNKNOWNOUTCOME "):
		return
	case strings.HasPrefix(reply, "-UNAVAILABLE "), strings.HasPrefix(reply, "-OVERLOADED "):
		operation.Outcome = history.OutcomeNotApplied
		return
	case reply == resp.OK, reply == ":0\r\n", reply == "$-1\r\n":
	case reply == ":1\r\n":
		operation.Found = true
	case reply[0] == '$' && operation.Kind == history.KindGet:
		operation.Found, operation.Value = true, strings.Split(reply, "\r\n")[1]
	default:
		w.t.Errorf("unexpected reply %q to %v", reply, operation)
	}
	operation.Outcome = history.OutcomeSuccess
	w.successCount.Add(1)
}

func waitForIncrease(t *testing.T, counter *atomic.Int64, increase int64) {
	t.Helper()
	expected := counter.Load() + increase
	for deadline := time.Now().Add(time.Minute); counter.Load() < expected; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("counter = %d, expected at least %d", counter.Load(), expected)
		}
	}
}

func TestHistoryThroughTwoGatewaysIsLinearizable(t *testing.T) {
	cluster := localcluster.StartForTest(t, localcluster.Options{GatewayCount: 2})
	nodes, gateways := cluster.Nodes, cluster.Gateways
	load := &workload{t: t, gateways: localcluster.GetAddresses(gateways)}
	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for clientID := range 6 {
		clients.Go(func() { load.runClient(ctx, clientID) })
	}

	type faults []func() error
	for _, phase := range []struct {
		faults   faults
		isOutage bool
	}{
		{},
		{faults: faults{nodes[0].Pause, nodes[1].Kill}},
		{faults: faults{gateways[0].Pause}},
		{faults: faults{gateways[0].Resume, gateways[1].Kill}},
		{faults: faults{gateways[1].Start, nodes[0].Resume, nodes[1].Start}},
		{faults: faults{nodes[2].Kill, nodes[3].Pause, nodes[4].Pause}, isOutage: true},
		{faults: faults{nodes[3].Resume, nodes[2].Start, gateways[1].Pause}},
		{faults: faults{gateways[1].Resume, gateways[0].Kill, nodes[4].Resume, nodes[0].Kill}},
		{faults: faults{gateways[0].Start, nodes[0].Start}},
	} {
		for _, injectFault := range phase.faults {
			testkit.RequireNoError(t, injectFault())
		}
		if phase.isOutage {
			waitForIncrease(t, &load.failoverCount, 10)
		} else {
			waitForIncrease(t, &load.successCount, successCountPerPhase)
		}
	}
	stopClients()
	clients.Wait()
	t.Logf("operations=%d successes=%d failovers=%d",
		len(load.Operations()), load.successCount.Load(), load.failoverCount.Load())
	testkit.RequireNoError(t, load.Check(time.Minute))
}
