package cluster

import (
	"errors"
	"slices"
	"sync"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// SeedRelays holds the relay ports that the seeds have reported to Connect. Each saves a coordinator the handshake with
// another node of that host.
type SeedRelays struct {
	mutex  sync.Mutex
	byHost map[string]seedHost
}

type seedHost struct {
	ports        []int
	pendingCount int
}

// GetPorts returns the wire.NodeStatus.RelayPort of each seed on host. isPending reports that none has answered, and
// that one still may.
func (r *SeedRelays) GetPorts(host string) (ports []int, isPending bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known := r.byHost[host]
	return known.ports, len(known.ports) == 0 && known.pendingCount > 0
}

// fetchStatus passes the status of the seed at endpoint, which has address, to deliver. It is zero after a failure. If
// a member times out, it asks again, because a seed that many clients dial at once is late, and its handshake
// continues.
func (r *SeedRelays) fetchStatus(endpoint rpc.Endpoint, address string, isMember bool, deliver func(seedStatus)) {
	reply, err := rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil)
	if !isMember || !errors.Is(err, rpc.ErrTimeout) {
		r.addPort(reply.Message)
		deliver(seedStatus{address, reply.Message})
		return
	}
	r.updateHost(address, func(host *seedHost) { host.pendingCount++ })
	deliver(seedStatus{address: address})
	endpoint.Timeout = rpc.DefaultTimeout
	reply, _ = rpc.Call(endpoint, wire.GetStatus, wire.Empty{}, nil) // A seed may be stopped.
	r.addPort(reply.Message)
	r.updateHost(address, func(host *seedHost) { host.pendingCount-- })
}

func (r *SeedRelays) addPort(node wire.NodeStatus) {
	if node.Address != "" {
		r.updateHost(node.Address, func(host *seedHost) {
			host.ports = append(slices.Clip(host.ports), node.RelayPort)
		})
	}
}

func (r *SeedRelays) updateHost(address string, update func(*seedHost)) {
	name, _, _ := hostport.Parse(address) // No member is on the host of an invalid address.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byHost == nil {
		r.byHost = make(map[string]seedHost)
	}
	host := r.byHost[name]
	update(&host)
	r.byHost[name] = host
}
