package quoreg

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
)

// connectorIdleTimeout is the time for which the connections of a Dial that has timed out wait for the next Dial.
const connectorIdleTimeout = 5 * time.Second

type connectorKey struct {
	network transport.Dialer
	seeds   string
}

type idleConnector struct {
	*cluster.Connector
	closeTimer *time.Timer
}

// connectorCache holds the connectors of the calls of Dial that have timed out. If each repetition began its handshakes
// again, clients that start together would keep the processors too busy for any of them to finish.
type connectorCache struct {
	mutex sync.Mutex
	// byKey has no empty element.
	byKey map[connectorKey][]*idleConnector
}

var idleConnectors = connectorCache{byKey: make(map[connectorKey][]*idleConnector)}

// connectToCluster returns a cluster.Client with connections of its own.
func connectToCluster(ctx context.Context, network transport.Dialer, seeds []string) (*cluster.Client, error) {
	key := connectorKey{network, strings.Join(seeds, " ")}
	connector := idleConnectors.takeConnector(key, func(*idleConnector) bool { return true })
	if connector == nil {
		connector = cluster.NewConnector(rpc.NewPool(platform.System{}, network), seeds)
	}
	client, err := connector.Connect(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		idleConnectors.addConnector(key, connector)
	} else if err != nil {
		connector.Pool.Close()
	}
	return client, err
}

func (c *connectorCache) addConnector(key connectorKey, connector *cluster.Connector) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	added := &idleConnector{Connector: connector}
	added.closeTimer = time.AfterFunc(connectorIdleTimeout, func() {
		if c.takeConnector(key, func(idle *idleConnector) bool { return idle == added }) != nil {
			connector.Pool.Close()
		}
	})
	c.byKey[key] = append(c.byKey[key], added)
}

// takeConnector removes the oldest connector of key that matches, and returns it or nil.
func (c *connectorCache) takeConnector(key connectorKey, matches func(*idleConnector) bool) *cluster.Connector {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.byKey[key], matches)
	if index < 0 {
		return nil
	}
	taken := c.byKey[key][index]
	taken.closeTimer.Stop()
	c.byKey[key] = slices.Delete(c.byKey[key], index, index+1)
	if len(c.byKey[key]) == 0 {
		delete(c.byKey, key)
	}
	return taken.Connector
}
