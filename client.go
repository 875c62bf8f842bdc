// Package quoreg is the client of a leaderless store of linearizable, durable named registers.
//
// Each name has five replicas, and every operation finishes while any three of them serve. There is no
// ordering across names and no read-modify-write.
package quoreg

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/scanner"
	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
)

const (
	// GetMany allocates the memory of valuesPerBlock small values together. A value that its caller keeps therefore
	// keeps at most 4 KiB alive.
	valuesPerBlock     = 16
	maxBlockValueBytes = 256
)

// Config configures a Client.
type Config struct {
	// Seeds are host:port addresses of nodes. One running node of the cluster is enough.
	Seeds []string
	// TLS enables mutual TLS. See LoadTLSConfig.
	TLS *tls.Config
	// Timeout ends a call whose context has no deadline, and a step of a Scan that receives nothing for that long. The
	// default is 2 s.
	Timeout time.Duration
	// Zone makes reads take their values from a replica in this zone, so that only tags cross zones.
	Zone string
	// Logger, if set, gets a record when a replica becomes slow or recovers.
	Logger *slog.Logger
}

type (
	// Location is the Shard of a name, the Group that owns it and the addresses of its Replicas.
	Location = coordinator.Location
	// Stats holds the cumulative counters and latency histograms of a Client.
	Stats = coordinator.Stats
)

// Client is a connection to a cluster. It is safe for concurrent use and batches concurrent calls, so a process should
// share one. The caller owns every returned value, and may reuse a passed value as soon as the call returns.
type Client struct {
	coordinator *coordinator.Coordinator
	watches     *watch.Engine
	timeout     time.Duration
	// usualValueBytes is the length of the longest small value of the last GetMany.
	usualValueBytes atomic.Int64
}

// Dial reads the cluster's directory from one of config.Seeds. It fails with ErrUnavailable when every seed
// has refused, when ctx ends, or after config.Timeout if ctx has no deadline.
//
// After a timeout, the connections stay open for 5 s, and a Dial with the same Seeds and the same TLS pointer continues
// with them. Repeating Dial therefore succeeds even if the handshakes take longer than each call.
func Dial(ctx context.Context, config Config) (*Client, error) {
	if config.Timeout < 0 {
		return nil, fmt.Errorf("%w: Config.Timeout=%v is negative", ErrInvalidArgument, config.Timeout)
	}
	seeds, err := normalizeSeeds(config.Seeds)
	if err != nil {
		return nil, err
	}
	timeout := min(cmp.Or(config.Timeout, coordinator.DefaultTimeout), maxTimeout)
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	network := transport.Dialer{TLS: config.TLS}
	client, err := connectToCluster(ctx, network, seeds)
	if err != nil {
		return nil, err
	}
	connected := coordinator.New(client, coordinator.Config{
		Runtime: platform.System{}, Network: network, Zone: config.Zone, Timeout: timeout, Logger: config.Logger,
	})
	connected.FollowDirectory()
	return &Client{coordinator: connected, watches: watch.NewEngine(connected, watch.Config{}), timeout: timeout}, nil
}

// normalizeSeeds returns a copy of seeds in canonical form, without the blank elements that splitting a list leaves.
func normalizeSeeds(seeds []string) (addresses []string, err error) {
	for index, seed := range seeds {
		if strings.TrimSpace(seed) == "" {
			continue
		}
		address, err := hostport.NormalizeDialAddress(seed)
		if err != nil {
			return nil, fmt.Errorf("%w: Config.Seeds[%d]: %w", ErrInvalidArgument, index, err)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

// Get returns the value of name, or ErrNotFound.
func (c *Client) Get(ctx context.Context, name string) ([]byte, error) {
	request := c.runOne(ctx, coordinator.KindGet, name, nil)
	defer request.release()
	return getValue(&request.Operations[0])
}

// GetEntry is Get with the Version and the Deadline of the value.
func (c *Client) GetEntry(ctx context.Context, name string) (Entry, error) {
	request := c.runOne(ctx, coordinator.KindGet, name, nil)
	defer request.release()
	return getEntry(&request.Operations[0])
}

// GetMany reads names concurrently and returns their results in order. It is not a snapshot.
func (c *Client) GetMany(ctx context.Context, names []string) []Result {
	if err := c.checkNameCount(len(names)); err != nil {
		return slices.Repeat([]Result{{Err: err}}, len(names))
	}
	request := acquireRequest(len(names))
	defer request.release()
	var block []byte
	valueBytes := int(c.usualValueBytes.Load())
	for index, name := range names {
		if len(block) == 0 {
			block = make([]byte, valueBytes*min(len(names)-index, valuesPerBlock))
		}
		request.add(coordinator.KindGet, name, block[:0:valueBytes])
		block = block[valueBytes:]
	}
	c.run(ctx, request)
	results := make([]Result, len(names))
	longestValueBytes := 0
	for index := range results {
		results[index].setFrom(&request.Operations[index])
		if length := len(results[index].Value); length <= maxBlockValueBytes {
			longestValueBytes = max(longestValueBytes, length)
		}
	}
	if longestValueBytes != valueBytes {
		c.usualValueBytes.Store(int64(longestValueBytes))
	}
	return results
}

// Put sets the value of name, which it creates if absent. The value does not expire; PutEntry can give it a TTL.
func (c *Client) Put(ctx context.Context, name string, value []byte) error {
	return c.write(ctx, coordinator.KindPut, name, value)
}

// PutEntry is Put, or PutAt if entry has a Timestamp, for a value that may have a TTL or a Deadline. A value that has
// expired is absent, as after a Delete. Its expiry never removes a later write.
func (c *Client) PutEntry(ctx context.Context, entry Entry) error {
	if err := entry.validate(); err != nil {
		return err
	}
	request := acquireRequest(1)
	defer request.release()
	request.addEntry(&entry)
	c.run(ctx, request)
	return request.Operations[0].Err
}

// PutAt sets the value of name unless name holds a later version, in which case it returns ErrSuperseded. A Put or
// Delete has the version of its own time. Repeating a PutAt is harmless, also after ErrUnknownOutcome.
//
// timestamp counts in microseconds. It must be after the year 2000 and at most a minute in the future. A timestamp at
// or before the newest reclaimed tombstone gives ErrExpired.
func (c *Client) PutAt(ctx context.Context, name string, timestamp time.Time, value []byte) error {
	return c.writeAt(ctx, coordinator.KindPutAt, name, timestamp, value)
}

// DeleteAt makes name absent unless name holds a later version. It supersedes every PutAt up to and including
// timestamp, also if name is absent. It has the limits and errors of PutAt, and repeating it is harmless.
//
// Use it instead of Delete for a name that PutAt writes, so that one clock orders all writes of the name.
func (c *Client) DeleteAt(ctx context.Context, name string, timestamp time.Time) error {
	return c.writeAt(ctx, coordinator.KindDeleteAt, name, timestamp, nil)
}

func (c *Client) writeAt(
	ctx context.Context, kind coordinator.Kind, name string, timestamp time.Time, value []byte,
) error {
	request := acquireRequest(1)
	defer request.release()
	request.add(kind, name, value).Timestamp = convertTimestamp(timestamp)
	c.run(ctx, request)
	return request.Operations[0].Err
}

// Create gives name an empty value if it is absent. It never overwrites a value, and cannot report who was first.
func (c *Client) Create(ctx context.Context, name string) error {
	return c.write(ctx, coordinator.KindCreate, name, nil)
}

// Delete makes name absent. Deleting an absent name succeeds.
func (c *Client) Delete(ctx context.Context, name string) error {
	return c.write(ctx, coordinator.KindDelete, name, nil)
}

// Lookup returns where name is stored, or ErrNotFound.
func (c *Client) Lookup(ctx context.Context, name string) (Location, error) {
	request := c.runOne(ctx, coordinator.KindLookup, name, nil)
	defer request.release()
	if _, err := getValue(&request.Operations[0]); err != nil {
		return Location{}, err
	}
	return *request.Operations[0].Location(), nil
}

// Scan iterates, in no particular order, over the names that start with prefix. It returns each name that exists for
// its whole duration exactly once, but is not a snapshot. An error ends the iteration.
func (c *Client) Scan(ctx context.Context, prefix string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for page, err := range scanner.ReadPages(ctx, c.coordinator, prefix) {
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for _, entry := range page.Entries {
				if entry.Record.IsTombstone() {
					continue
				}
				if !yield(copyEntry(entry.Record), nil) {
					return
				}
			}
		}
	}
}

// Stats returns the counters since Dial. It is cheap enough to call from a metrics collector.
func (c *Client) Stats() Stats { return c.coordinator.Stats() }

// Close closes the connections, and fails the current and all later calls with ErrClosed.
func (c *Client) Close() error {
	c.watches.Close()
	c.coordinator.Close()
	return nil
}
