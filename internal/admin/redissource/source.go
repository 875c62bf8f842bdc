// Package redissource reads the keys of a running Redis or Valkey, standalone or cluster. Only Write and
// DeleteMissing, which an export uses, send write commands.
package redissource

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"golang.org/x/sync/errgroup"

	"github.com/korimo/quoreg/internal/admin/bulk"
)

const (
	// Each master has maxConcurrentPages pages in flight, so that its round trips overlap. A page has about
	// pageKeyCount keys, and its values are fetched in parts of about maxFetchBytes.
	maxConcurrentPages = 4
	pageKeyCount       = 1000
	maxFetchBytes      = 4 << 20
	// maxWriteBytes bounds the names and values of one pipeline of Write, except for its last record.
	maxWriteBytes = 256 << 10
)

var globEscaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// Options select and convert keys.
type Options struct {
	Prefix string
	// ConvertedKinds may hold KindExpiring and KindHash.
	ConvertedKinds []Kind
	// SkipsExpiring omits the keys with an expiry, which otherwise becomes the deadline of their records.
	SkipsExpiring bool
	// AllowReplicaLag lets Read start before a replica is known to have every earlier write of its primary.
	AllowReplicaLag bool
	// AllowIncompleteInfo accepts a server whose INFO lacks the fields that reveal a loss of keys.
	AllowIncompleteInfo bool
}

// Source is a connection to a server or a cluster.
type Source struct {
	// SkippedCounts and ConvertedCounts describe the last call of Read.
	SkippedCounts, ConvertedCounts map[Kind]int64

	options  Options
	database int
	client   redis.UniversalClient
	// mutex guards the counts, and serializes the calls of the callbacks of Read.
	mutex sync.Mutex
}

// Open connects to the server of connection, or to its whole cluster if it belongs to one.
func Open(ctx context.Context, connection *redis.Options, options Options) (*Source, error) {
	logging.Disable() // Every failure is also returned as an error.
	source := &Source{options: options, database: connection.DB, client: options.newCheckedClient(*connection)}
	info, err := source.client.InfoMap(ctx).Result()
	if err != nil {
		source.Close()
		return nil, err
	}
	if serverInfo(info).isClusterNode() {
		source.Close()
		source.client = redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: []string{connection.Addr}, Username: connection.Username, Password: connection.Password,
			TLSConfig: connection.TLSConfig, DialTimeout: connection.DialTimeout, ReadTimeout: connection.ReadTimeout,
			NewClient: func(node *redis.Options) *redis.Client {
				node.DB = connection.DB
				return options.newCheckedClient(*node)
			},
		})
	}
	return source, nil
}

// Close closes the connections.
func (s *Source) Close() error { return s.client.Close() }

// Read is a bulk.Source. It visits every key that exists throughout the call and is not skipped, and fails if a
// server flushes or evicts keys meanwhile. SCAN can return a key twice while the server resizes its table.
func (s *Source) Read(ctx context.Context, visit bulk.Visitor, onProgress func(float64)) error {
	s.SkippedCounts, s.ConvertedCounts = make(map[Kind]int64), make(map[Kind]int64)
	totalCount, err := s.client.DBSize(ctx).Result()
	if err != nil {
		return err
	}
	var scannedCount int
	scanMaster := func(ctx context.Context, master *redis.Client) error {
		return s.scanServer(ctx, master, func(keys []key) error {
			// After a SWAPDB, keys holds the values of another database, which a second import would keep.
			if err := checkServer(ctx, master); err != nil {
				return err
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			scannedCount += len(keys)
			onProgress(float64(scannedCount) / float64(max(totalCount, 1)))
			return s.deliverKeys(keys, visit)
		})
	}
	if !s.options.AllowReplicaLag {
		scanMaster = s.options.addPrimaryChecks(scanMaster)
	}
	return s.runWithStableTopology(ctx, func() error { return s.forEachMaster(ctx, scanMaster) })
}

// serverTask is the part of a command that concerns one server.
type serverTask = func(ctx context.Context, server *redis.Client) error

// forEachMaster runs task concurrently for each master of a cluster, or for the only server. An error cancels the rest.
func (s *Source) forEachMaster(ctx context.Context, task serverTask) error {
	cluster, isCluster := s.client.(*redis.ClusterClient)
	if !isCluster {
		return task(ctx, s.client.(*redis.Client))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := cluster.ForEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
		if err := task(ctx, master); err != nil {
			cancel(err)
		}
		return nil
	})
	return cmp.Or(context.Cause(ctx), err)
}

// runWithStableTopology runs task, and fails unless the same processes serve all keys before and after it.
func (s *Source) runWithStableTopology(ctx context.Context, task func() error) error {
	initialSlots, err := s.checkTopology(ctx)
	if err != nil {
		return err
	}
	if err := task(); err != nil {
		return err
	}
	finalSlots, err := s.checkTopology(ctx)
	if err == nil && !slices.Equal(initialSlots, finalSlots) {
		err = errResharding
	}
	return err
}

// checkTopology checks every master. For a cluster, it returns the result of listSlots.
func (s *Source) checkTopology(ctx context.Context) ([]masterSlots, error) {
	err := s.forEachMaster(ctx, checkServer)
	if cluster, isCluster := s.client.(*redis.ClusterClient); isCluster && err == nil {
		return listSlots(ctx, cluster)
	}
	return nil, err
}

// scanServer lists the keys of one server, and passes them to deliver with their values.
func (s *Source) scanServer(ctx context.Context, server *redis.Client, deliver func([]key) error) error {
	pages, ctx := errgroup.WithContext(ctx)
	pages.SetLimit(maxConcurrentPages)
	for cursor, pattern := uint64(0), globEscaper.Replace(s.options.Prefix)+"*"; ; {
		names, nextCursor, err := server.Scan(ctx, cursor, pattern, pageKeyCount).Result()
		if err == nil {
			err = checkServer(ctx, server)
		}
		if err != nil {
			return cmp.Or(pages.Wait(), fmt.Errorf("SCAN at %s: %w", server.Options().Addr, err))
		}
		pages.Go(func() error { return s.fetchPage(ctx, names, deliver) })
		if nextCursor == 0 {
			return pages.Wait()
		}
		cursor = nextCursor
	}
}

func (s *Source) deliverKeys(keys []key, visit bulk.Visitor) error {
	for _, fetched := range keys {
		switch {
		case fetched.isAbsent:
		case fetched.skippedKind != "":
			s.SkippedCounts[fetched.skippedKind]++
		default:
			for _, kind := range fetched.convertedKinds {
				s.ConvertedCounts[kind]++
			}
			record := bulk.Record{Name: []byte(fetched.name), Value: fetched.value, Deadline: fetched.deadline}
			if err := visit(record); err != nil {
				return err
			}
		}
	}
	return nil
}
