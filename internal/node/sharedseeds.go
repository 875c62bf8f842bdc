package node

import (
	"slices"
	"strings"
	"sync"
)

const (
	// maxSharedSeedCount bounds the seeds that a node has learned, and those of one announcement to about 8 KiB.
	maxSharedSeedCount = 32
	// maxSeedBytes is the longest host name, with its final dot, and a port.
	maxSeedBytes = 254 + len(":65535")
)

// sharedSeeds holds the seeds that announcements have carried, which include the node's own. The members of a group
// find each other only at a node that two of them call. Nodes whose seeds lead to each other in any direction therefore
// converge on one sorted list, and call its first responsive elements.
type sharedSeeds struct {
	mutex sync.Mutex
	// seeds is in ascending order of address.
	seeds []*sharedSeed
}

type sharedSeed struct {
	address string
	seedState
}

// mergeAddresses adds addresses, and returns all seeds. A full list loses its failed seeds first, and then its last.
func (s *sharedSeeds) mergeAddresses(addresses []string) []*sharedSeed {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, address := range addresses {
		index, exists := slices.BinarySearchFunc(s.seeds, address, func(seed *sharedSeed, address string) int {
			return strings.Compare(seed.address, address)
		})
		if exists || len(address) > maxSeedBytes {
			continue
		}
		s.seeds = slices.Insert(s.seeds, index, &sharedSeed{address: address})
		if len(s.seeds) > maxSharedSeedCount {
			s.seeds = slices.DeleteFunc(s.seeds, func(seed *sharedSeed) bool { return seed.hasFailed.Load() })
			s.seeds = s.seeds[:min(len(s.seeds), maxSharedSeedCount)]
		}
	}
	return slices.Clone(s.seeds)
}

// exchangeSeeds records received, and returns the seeds to announce, which are those whose last call has not failed.
func (n *Node) exchangeSeeds(received []string) (announced []string) {
	addresses := slices.Clone(received[:min(len(received), maxSharedSeedCount)])
	for index, address := range n.config.Seeds {
		if !n.discovery.seeds[index].hasFailed.Load() {
			addresses = append(addresses, address)
		}
	}
	for _, seed := range n.discovery.shared.mergeAddresses(addresses) {
		if !seed.hasFailed.Load() {
			announced = append(announced, seed.address)
		}
	}
	return announced
}

// startSharedSeedAnnouncements is startSeedCalls for announcements to the shared seeds.
func (n *Node) startSharedSeedAnnouncements() {
	responsiveCount := 0
	for _, seed := range n.discovery.shared.mergeAddresses(nil) {
		if responsiveCount == responsiveSeedCount {
			return
		}
		var isResponsive bool
		if index := slices.Index(n.config.Seeds, seed.address); index >= 0 && index < responsiveSeedCount {
			isResponsive = !n.discovery.seeds[index].hasFailed.Load() // startSeedCalls calls this seed.
			seed.hasFailed.Store(!isResponsive)
		} else {
			isResponsive = n.startSeedCall(&seed.seedState, seed.address, "announce", n.sendAnnouncements)
		}
		if isResponsive {
			responsiveCount++
		}
	}
}
