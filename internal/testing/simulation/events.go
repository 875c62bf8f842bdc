package simulation

import (
	"strconv"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// processEvents is the platform.Events of one process.
type processEvents struct {
	cluster *cluster
	host    *network.Host
}

// eventListener outlives its process, as the pipe that another process has opened does.
type eventListener struct {
	processEvents
	name                string
	handle              func()
	isPending, isClosed bool
}

// openedEvent is the sending end of an eventListener.
type openedEvent struct{ *eventListener }

// newEvents returns nil if the relays of the cluster use only sockets, as on macOS.
func (c *cluster) newEvents(host *network.Host) platform.Events {
	if c.config.lacksRings {
		return nil
	}
	return processEvents{c, host}
}

func (e processEvents) Listen(handle func()) (platform.EventListener, error) {
	c := e.cluster
	listener := &eventListener{processEvents: e, name: strconv.Itoa(len(c.eventListeners)), handle: handle}
	c.eventListeners = append(c.eventListeners, listener)
	return listener, nil
}

func (e processEvents) Open(name string) (platform.Event, error) {
	index, err := strconv.Atoi(name)
	if err != nil {
		return nil, err
	}
	return openedEvent{e.cluster.eventListeners[index]}, nil
}

func (l *eventListener) Name() string { return l.name }

func (l *eventListener) Close() { l.isClosed = true }

func (e openedEvent) Notify() {
	if e.isPending {
		return
	}
	e.isPending = true
	e.cluster.Schedule(e.cluster.DrawJitter(socketLatency), func() {
		e.host.Dispatch(func() {
			if e.isPending = false; !e.isClosed {
				e.handle()
			}
		})
	})
}

func (openedEvent) Close() {}
