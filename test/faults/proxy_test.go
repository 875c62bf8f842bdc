package faults

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	// clientIndex takes the place of a node index for a process that is not a node.
	clientIndex = -1
	// unknownNodeIndex is a node whose repair task has opened a connection, on which it has not yet sent a probe.
	unknownNodeIndex  = -2
	lengthPrefixBytes = 4
)

// frameAction is what a proxy does with a frame.
type frameAction int

const (
	actionForward frameAction = iota
	// actionBlock delays the frame and all later ones in its direction until the filter changes, as TCP does in a partition.
	actionBlock
	actionDrop
	actionDisconnect
)

// frameRoute describes a frame to a frameFilter.
type frameRoute struct {
	kind    wire.Kind
	isReply bool
	// The ends that opened and accepted the connection.
	dialerIndex, serverIndex int
}

func (r frameRoute) getEndpoints() (senderIndex, receiverIndex int) {
	if r.isReply {
		return r.serverIndex, r.dialerIndex
	}
	return r.dialerIndex, r.serverIndex
}

type frameFilter func(frameRoute) frameAction

// installedFilter is a frameFilter with a channel that is closed when it is replaced.
type installedFilter struct {
	selectAction frameFilter
	replaced     chan struct{}
}

type proxy struct {
	node     *localcluster.Server
	listener net.Listener
}

// proxyNetwork is one loopback TCP proxy for each node. It parses frames, so the nodes must not use TLS.
type proxyNetwork struct {
	t          *testing.T
	filter     atomic.Pointer[installedFilter]
	goroutines sync.WaitGroup
	// filteredFrameCount counts the frames that were not forwarded at once.
	filteredFrameCount atomic.Int64
	// nodeIndexes maps the member indexes of the protocol to node indexes.
	nodeIndexes [quorum.MemberCount]atomic.Int64

	mutex   sync.Mutex
	proxies []proxy
}

func newProxyNetwork(t *testing.T) *proxyNetwork {
	n := &proxyNetwork{t: t}
	n.removeFilter()
	t.Cleanup(n.goroutines.Wait)
	return n
}

func (n *proxyNetwork) setFilter(filter frameFilter) {
	if previous := n.filter.Swap(&installedFilter{filter, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

func (n *proxyNetwork) removeFilter() {
	n.setFilter(func(frameRoute) frameAction { return actionForward })
}

// dropStores makes the nodes at indexes miss the stores of coordinators. They still answer every other request.
func (n *proxyNetwork) dropStores(indexes ...int) {
	n.setFilter(func(route frameRoute) frameAction {
		if route.kind == wire.KindStore && slices.Contains(indexes, route.serverIndex) {
			return actionDrop
		}
		return actionForward
	})
}

// addProxy returns the address of a new proxy for node, which runs until the test ends.
func (n *proxyNetwork) addProxy(node *localcluster.Server) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.RequireNoError(n.t, err)
	context.AfterFunc(n.t.Context(), func() { listener.Close() })
	n.mutex.Lock()
	defer n.mutex.Unlock()
	serverIndex := len(n.proxies)
	n.proxies = append(n.proxies, proxy{node, listener})
	n.goroutines.Go(func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.relayConnection(inbound, serverIndex, node.Address) })
		}
	})
	return listener.Addr().String()
}

func (n *proxyNetwork) listProxies() []proxy {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.proxies
}

func (n *proxyNetwork) getAddresses() (addresses []string) {
	for _, entry := range n.listProxies() {
		addresses = append(addresses, entry.listener.Addr().String())
	}
	return addresses
}

func (n *proxyNetwork) relayConnection(inbound net.Conn, serverIndex int, serverAddress string) {
	defer inbound.Close()
	outbound, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer outbound.Close()
	ctx, cancel := context.WithCancel(n.t.Context())
	var dialerIndex atomic.Int64
	dialerIndex.Store(clientIndex)
	startRelay := func(destination, source net.Conn, isReply bool) {
		n.goroutines.Go(func() {
			defer cancel()
			n.relayFrames(ctx, destination, source, frameRoute{isReply: isReply, serverIndex: serverIndex}, &dialerIndex)
		})
	}
	startRelay(outbound, inbound, false)
	startRelay(inbound, outbound, true)
	<-ctx.Done()
}

// relayFrames applies the filter to one direction of a connection until that fails or ctx ends.
func (n *proxyNetwork) relayFrames(ctx context.Context, destination, source net.Conn, route frameRoute, dialerIndex *atomic.Int64) {
	reader := bufio.NewReader(source)
	for {
		prefix, err := reader.Peek(lengthPrefixBytes)
		if err != nil {
			return
		}
		frame := make([]byte, lengthPrefixBytes+binary.LittleEndian.Uint32(prefix))
		if _, err := io.ReadFull(reader, frame); err != nil {
			return
		}
		if !route.isReply {
			n.identifyDialer(frame[lengthPrefixBytes:], dialerIndex)
		}
		route.dialerIndex = int(dialerIndex.Load())
		route.kind = wire.Kind(frame[lengthPrefixBytes+1]) // The kind follows the version in both headers.
		switch n.waitForAction(ctx, route) {
		case actionDisconnect:
			return
		case actionForward:
			if _, err := destination.Write(frame); err != nil {
				return
			}
		}
	}
}

// waitForAction returns the first action other than actionBlock that a filter selects for route.
func (n *proxyNetwork) waitForAction(ctx context.Context, route frameRoute) frameAction {
	for {
		filter := n.filter.Load()
		action := filter.selectAction(route)
		if action != actionForward {
			n.filteredFrameCount.Add(1)
		}
		if action != actionBlock {
			return action
		}
		select {
		case <-filter.replaced:
		case <-ctx.Done():
			return actionDisconnect
		}
	}
}

// identifyDialer updates dialerIndex if only a node sends such a request. Heartbeats and recovery begin with a
// probe, which names its sender.
func (n *proxyNetwork) identifyDialer(request []byte, dialerIndex *atomic.Int64) {
	header, body, _ := wire.ParseRequest(request) // The node reports a malformed request.
	switch header.Kind {
	case wire.Probe.Kind:
		probe, _, _ := wire.ParseControl[wire.ProbeRequest](body)
		dialerIndex.Store(n.nodeIndexes[probe.MemberIndex].Load())
	case wire.Transfer.Kind:
		if transfer, _, _ := wire.ParseControl[wire.TransferRequest](body); transfer.IsReplication {
			dialerIndex.CompareAndSwap(clientIndex, unknownNodeIndex)
		}
	}
}
