package admin_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
)

func TestSweepDuringLoadStopsTheRecordsAlreadyRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{})
	destination, err := coordinator.Connect(t.Context(), coordinator.Config{
		Runtime: platform.System{}, Network: transport.Dialer{}, Seeds: c.Seeds(), Timeout: operationTimeout,
	})
	c.requireSuccess(err)
	defer destination.Close()
	var source bulk.Source = func(_ context.Context, visit bulk.Visitor, _ func(float64)) error {
		defer c.sweepEmptyShard("deleted", time.Now().Add(-time.Hour))
		return visit(bulk.Record{Name: []byte("deleted"), Value: []byte("old")})
	}
	c.requireSuccess(source.CheckReclaimed(t.Context(), destination.Cluster(), operationTimeout))
	_, err = bulk.Load(t.Context(), destination, source, bulk.LoadOptions{}, bulk.IgnoreProgress)
	if !errors.Is(err, bulk.ErrReclaimed) {
		t.Errorf("Load = %v, expected ErrReclaimed", err)
	}
	c.requireRecords("", nil)
}
