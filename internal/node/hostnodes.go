package node

import "github.com/korimo/quoreg/internal/protocol/directory"

// hostNodeCount is the result of countHostNodes for one directory.
type hostNodeCount struct {
	directory *directory.Directory
	count     int
}

// countHostNodes implements storage.Options.CountHostNodes with the hosts that the directory records.
func (n *Node) countHostNodes() int {
	current := n.replica.Directory()
	if current == nil || n.config.Host == "" {
		return 0
	}
	if cached := n.hostNodeCount.Load(); cached != nil && cached.directory == current {
		return cached.count
	}
	count := 0
	for _, id := range current.ListLiveGroups() {
		for _, member := range current.GetGroup(id).Members {
			if member.Host == n.config.Host {
				count++
			}
		}
	}
	n.hostNodeCount.Store(&hostNodeCount{current, count})
	return count
}
