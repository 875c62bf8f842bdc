package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
)

func validateTimeout(timeout time.Duration) error {
	if timeout <= 0 {
		return newUsageError("--timeout=%v: expected a positive duration", timeout)
	}
	return nil
}

// dialCluster validates the flags, calls dial with a deadline, and adds the remedy to its error.
func dialCluster[Client any](
	ctx context.Context, flags clusterFlags, timeout time.Duration,
	dial func(context.Context, *tls.Config) (*Client, error),
) (*Client, error) {
	tlsConfig, err := flags.loadClientTLS()
	if err = cmp.Or(validateTimeout(timeout), err); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	client, err := dial(ctx, tlsConfig)
	switch seeds := strings.Join(flags.Seeds, ","); {
	case errors.Is(err, context.DeadlineExceeded):
		return nil, fmt.Errorf("%w\nno node at --seeds=%.200s answered within --timeout=%v; "+
			"a gateway or --http address is not a seed", err, seeds, timeout)
	case err != nil && seeds == defaultSeeds:
		return nil, fmt.Errorf("%w\nstart a local cluster with \"quoreg dev\", or set --seeds", err)
	}
	return client, err
}

// runWithClient connects to the cluster, calls operation and disconnects.
func (f clientFlags) runWithClient(ctx context.Context, operation func(client *quoreg.Client) error) error {
	dial := func(ctx context.Context, tlsConfig *tls.Config) (*quoreg.Client, error) {
		return quoreg.Dial(ctx, quoreg.Config{Seeds: f.Seeds, TLS: tlsConfig, Timeout: f.Timeout, Zone: f.Zone})
	}
	client, err := dialCluster(ctx, f.clusterFlags, f.Timeout, dial)
	if err != nil {
		return err
	}
	defer client.Close()
	return operation(client)
}

// connectCoordinator connects the commands that stream many records.
func (f clusterFlags) connectCoordinator(
	ctx context.Context, timeout time.Duration, zone string,
) (*coordinator.Coordinator, error) {
	dial := func(ctx context.Context, tlsConfig *tls.Config) (*coordinator.Coordinator, error) {
		return coordinator.Connect(ctx, coordinator.Config{
			Runtime: platform.System{}, Network: transport.Dialer{TLS: tlsConfig}, Seeds: f.Seeds, Timeout: timeout,
			Zone: zone, IsBackground: true,
		})
	}
	return dialCluster(ctx, f, timeout, dial)
}
