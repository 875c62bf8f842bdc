package bulk

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestLoadTakesSmallStepsBesideAReader(t *testing.T) {
	destination, err := coordinator.Connect(t.Context(), coordinator.Config{
		Runtime: platform.System{}, Network: transport.Dialer{}, Timeout: testkit.Timeout, IsBackground: true,
		Seeds: localcluster.StartForTest(t, localcluster.Options{}).Seeds(),
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(destination.Close)
	hasClients := func() bool { return detectClients(t.Context(), destination.Cluster(), 0) }
	testkit.WaitUntil(t, "the cluster counts as idle", func() bool { return !hasClients() })

	var reader sync.WaitGroup
	t.Cleanup(reader.Wait)
	reader.Go(func() {
		var call coordinator.BlockingCall
		call.Operations = []coordinator.Operation{{Kind: coordinator.KindGet, Name: "absent"}}
		for t.Context().Err() == nil {
			destination.Run(&call, nil)
		}
	})
	l := newLoader(destination, LoadOptions{})
	for index := 0; !l.hasClients; index++ {
		if index == 1_000_000 {
			t.Fatalf("hasClients = false after %d records, expected true", index)
		}
		l.nextDetectionTime = time.Time{}
		testkit.RequireNoError(t, l.addRecord(t.Context(), Record{Name: fmt.Append(nil, "first/", index)}))
	}
	for index := range 30_000 {
		testkit.RequireNoError(t, l.addRecord(t.Context(), Record{Name: fmt.Append(nil, "second/", index)}))
		if actual, limit := len(l.pendingHashes), maxSharedGroupBytes/minRecordBytes; actual > limit {
			t.Fatalf("pending records = %d, expected at most %d", actual, limit)
		}
	}
}
