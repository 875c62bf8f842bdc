package redissource

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/redis/go-redis/v9"
)

const slotCount = 16384

var errResharding = errors.New("slots are moving or have failed over, so keys can be missing; repeat the command")

// masterSlots holds the slot ranges that one master claims, separated by spaces. A master that receives a slot takes
// the highest configEpoch, which reveals a slot that has moved away and back.
type masterSlots struct{ nodeID, configEpoch, slotRanges string }

// listSlots returns the slot ranges that each master claims, sorted. It fails if a slot is in motion, or unless the
// masters claim slotCount slots in total.
func listSlots(ctx context.Context, cluster *redis.ClusterClient) (slotsByMaster []masterSlots, err error) {
	const flagsIndex, epochIndex, firstSlotIndex = 2, 6, 8 // These are field indexes in a line of CLUSTER NODES.
	var mutex sync.Mutex
	err = cluster.ForEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
		nodes, err := master.ClusterNodes(ctx).Result()
		mutex.Lock()
		defer mutex.Unlock()
		for line := range strings.Lines(nodes) {
			fields := strings.Fields(line)
			if len(fields) > firstSlotIndex && strings.Contains(fields[flagsIndex], "myself") {
				slotsByMaster = append(slotsByMaster, masterSlots{
					nodeID: fields[0], configEpoch: fields[epochIndex],
					slotRanges: strings.Join(fields[firstSlotIndex:], " "),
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
