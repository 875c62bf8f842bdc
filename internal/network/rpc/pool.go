package rpc

import (
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

const defaultIdleTimeout = 5 * time.Second

// Pool holds one Peer per address for control calls. It is safe for concurrent use.
type Pool struct {
	Runtime platform.Runtime
	Network platform.Network
	// IdleTimeout closes a connection that carries no request. It may be changed before the first GetPeer.
	IdleTimeout time.Duration
	// OnRebuilt, if set before the first GetPeer, is called after each refusal with wire.StatusRebuilt.
	OnRebuilt func()

	mutex       sync.Mutex
	byAddress   map[string]*Peer
	peers       []*Peer
	closeSignal platform.Signal
	isSweeping  bool
	lastGetTime time.Duration
	isClosed    bool
}

// NewPool returns an empty Pool.
func NewPool(runtime platform.Runtime, network platform.Network) *Pool {
	return &Pool{
		Runtime: runtime, Network: network, IdleTimeout: defaultIdleTimeout,
		byAddress: make(map[string]*Peer), closeSignal: runtime.NewSignal(),
	}
}

// NewPeer returns a Peer with a connection of its own, which the caller closes.
func (p *Pool) NewPeer(address string) *Peer {
	peer := NewPeer(p.Runtime, p.Network, address, nil)
	peer.onRebuilt = p.OnRebuilt
	return peer
}

// GetPeer returns the Peer for address.
func (p *Pool) GetPeer(address string) *Peer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peer := p.byAddress[address]
	if peer == nil {
		peer = p.NewPeer(address)
		peer.isClosed = p.isClosed
		p.byAddress[address], p.peers = peer, append(p.peers, peer)
	}
	p.lastGetTime = p.Runtime.Now()
	if !p.isSweeping && !p.isClosed {
		p.isSweeping = true
		p.Runtime.Go(p.closeIdleConnections)
	}
	return peer
}

// closeIdleConnections runs while the pool has connections.
func (p *Pool) closeIdleConnections() {
	for isSweeping := true; isSweeping && !p.closeSignal.Wait(p.IdleTimeout); {
		now := p.Runtime.Now()
		p.mutex.Lock()
		isSweeping = now-p.lastGetTime < p.IdleTimeout
		for _, peer := range p.peers {
			isSweeping = peer.CloseIfIdle(now-p.IdleTimeout) || isSweeping
		}
		p.isSweeping = isSweeping
		p.mutex.Unlock()
	}
}

// IsClosed reports whether Close has been called.
func (p *Pool) IsClosed() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isClosed
}

// Close fails the current and all later calls with register.ErrClosed.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.closeSignal.Notify()
	for _, peer := range p.peers {
		peer.Close()
	}
}
