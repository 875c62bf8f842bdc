package redissource

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/redis/go-redis/v9"
)

const slotCount = 16384

var (
	errResharding    = errors.New("slots are moving or have failed over, so keys can be missing; repeat the command")
	errServerChanged = errors.New("the server has restarted or failed over, so keys can be missing; repeat the command")
)

// serverIdentity changes at a restart or a failover. A SCAN cursor is valid only in the process that issued it.
type serverIdentity struct{ runID, role, primaryHost, primaryPort string }

// identityCheck requires that one address leads to the same process, with complete data, for the life of a client.
type identityCheck struct {
	address string
	initial atomic.Pointer[serverIdentity]
}

// newCheckedClient returns a client that runs an identityCheck on each new connection and in checkServer.
func newCheckedClient(options redis.Options) *redis.Client {
	options.OnConnect = (&identityCheck{address: options.Addr}).checkConnection
	return redis.NewClient(&options)
}

// checkServer repeats the check of a newCheckedClient, because a proxy can fail over without closing connections.
func checkServer(ctx context.Context, server *redis.Client) error {
	connection := server.Conn()
	defer connection.Close()
	return server.Options().OnConnect(ctx, connection)
}

func (c *identityCheck) checkConnection(ctx context.Context, connection *redis.Conn) error {
	info, err := connection.InfoMap(ctx).Result()
	if err != nil {
		return err
	}
	replication := info["Replication"]
	identity := serverIdentity{
		runID: info["Server"]["run_id"], role: replication["role"],
		primaryHost: replication["master_host"], primaryPort: replication["master_port"],
	}
	c.initial.CompareAndSwap(nil, &identity)
	switch {
	case identity != *c.initial.Load():
		return fmt.Errorf("%s: %w", c.address, errServerChanged)
	case info["Persistence"]["loading"] == "1" || info["Persistence"]["async_loading"] == "1":
		return fmt.Errorf("%s is loading its data; repeat the command when it has finished", c.address)
	case replication["master_link_status"] == "down":
		return fmt.Errorf("%s is a replica whose link to its primary is down, so its keys can be missing or stale; "+
			"use the primary", c.address)
	}
	return nil
}

// masterSlots holds the slot ranges that one master claims, separated by spaces.
type masterSlots struct{ nodeID, slotRanges string }

// listSlots returns the slot ranges that each master claims, sorted. It fails if a slot is in motion, or unless the
// masters claim slotCount slots in total.
func listSlots(ctx context.Context, cluster *redis.ClusterClient) (slotsByMaster []masterSlots, err error) {
	const flagsIndex, firstSlotIndex = 2, 8 // These are field indexes in a line of CLUSTER NODES.
	var mutex sync.Mutex
	err = cluster.ForEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
		nodes, err := master.ClusterNodes(ctx).Result()
		mutex.Lock()
		defer mutex.Unlock()
		for line := range strings.Lines(nodes) {
			fields := strings.Fields(line)
			if len(fields) > firstSlotIndex && strings.Contains(fields[flagsIndex], "myself") {
				slotsByMaster = append(slotsByMaster, masterSlots{
					nodeID: fields[0], slotRanges: strings.Join(fields[firstSlotIndex:], " "),
				})
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(slotsByMaster, func(a, b masterSlots) int { return strings.Compare(a.nodeID, b.nodeID) })
	var claimedCount int
	for _, master := range slotsByMaster {
		if strings.Contains(master.slotRanges, "[") {
			return nil, errResharding
		}
		claimedCount += countSlots(master.slotRanges)
	}
	if claimedCount != slotCount {
		return nil, fmt.Errorf("the masters serve %d slots, expected %d; repair the cluster first",
			claimedCount, slotCount)
	}
	return slotsByMaster, nil
}

// countSlots returns the number of slots in slotRanges, such as "0-5460 5462". It ignores a malformed range.
func countSlots(slotRanges string) (count int) {
	for slotRange := range strings.FieldsSeq(slotRanges) {
		bounds := strings.Split(slotRange, "-")
		first, firstErr := strconv.Atoi(bounds[0])
		last, lastErr := strconv.Atoi(bounds[len(bounds)-1])
		if firstErr == nil && lastErr == nil {
			count += last - first + 1
		}
	}
	return count
}

// visitInfoFields calls visit, one call at a time, with each field of the INFO section of each master.
func (s *Source) visitInfoFields(ctx context.Context, section string, visit func(field, value string) error) error {
	return s.forEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
		info, err := master.InfoMap(ctx, section).Result()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for field, value := range info[section] {
			if err := visit(field, value); err != nil {
				return fmt.Errorf("INFO field %s=%q: %w", field, value, err)
			}
		}
		return err
	})
}

// CountOtherDatabaseKeys returns the number of keys in each database that has some and that Read does not visit.
func (s *Source) CountOtherDatabaseKeys(ctx context.Context) (map[int]int64, error) {
	keyCounts := make(map[int]int64)
	err := s.visitInfoFields(ctx, "Keyspace", func(field, value string) error {
		var database int
		var keyCount int64
		_, err := fmt.Sscanf(field+":"+value, "db%d:keys=%d", &database, &keyCount)
		if database != s.database && keyCount > 0 {
			keyCounts[database] += keyCount
		}
		return err
	})
	return keyCounts, err
}

func (s *Source) countEvictedKeys(ctx context.Context) (totalCount int64, err error) {
	err = s.visitInfoFields(ctx, "Stats", func(field, value string) error {
		if field != "evicted_keys" {
			return nil
		}
		count, err := strconv.ParseInt(value, 10, 64)
		totalCount += count
		return err
	})
	return totalCount, err
}
