package admin

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/node"
	"github.com/korimo/quoreg/internal/node/nodetest"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/vfstest"
)

const (
	testShardCount = 6
	testTimeout    = time.Minute
)

// testCluster runs nodes in this process, on memory disks.
type testCluster struct {
	t           testing.TB
	nodes       map[string]*testNode
	seeds       []string
	network     *nodetest.Network
	recordCount int
	valueBytes  int
}

type testNode struct {
	config node.Config
	disk   *vfstest.MemoryDisk
	stop   func()
}

func newTestCluster(t *testing.T) *testCluster {
	t.Parallel()
	return &testCluster{t: t, network: nodetest.NewNetwork(), nodes: make(map[string]*testNode)}
}

// startTestCluster returns an initialized cluster that holds some records.
func startTestCluster(t *testing.T, groupCount int) (*testCluster, []GroupMembers) {
	c := newTestCluster(t)
	result, err := c.newClient().Init(t.Context(),
		InitOptions{Addresses: c.addNodes(groupCount * quorum.MemberCount), ShardCount: testShardCount})
	c.requireSuccess(err)
	c.writeRecords(200, 10)
	return c, result.Groups
}

func (c *testCluster) requireSuccess(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) requireError(err error, expectedText string) {
	c.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		c.t.Fatalf("error = %v, expected one that contains %q", err, expectedText)
	}
}

// addNodes starts empty nodes on separate hosts, and applies configure to each configuration first.
func (c *testCluster) addNodes(count int, configure ...func(*node.Config)) (addresses []string) {
	for range count {
		address := fmt.Sprintf("host%d.test:7400", len(c.seeds))
		added := &testNode{disk: vfstest.NewMemoryDisk(rand.Uint64()), config: node.Config{
			Address: address, Storage: storage.Options{Directory: "/data", MinSegmentBytes: 64 << 10},
		}}
		for _, apply := range configure {
			apply(&added.config)
		}
		c.nodes[address], c.seeds, addresses = added, append(c.seeds, address), append(addresses, address)
		c.startNodes(address)
	}
	return addresses
}

func (c *testCluster) startNodes(addresses ...string) {
	for _, address := range addresses {
		started := c.nodes[address]
		started.config.Storage.FileSystem = started.disk.Mount()
		started.stop = c.network.StartNode(c.t, started.config)
	}
}

func (c *testCluster) stopNodes(addresses ...string) {
	for _, address := range addresses {
		c.nodes[address].stop()
	}
}

// wipeNodes stops all of the nodes, and then restarts them with empty disks.
func (c *testCluster) wipeNodes(addresses ...string) {
	c.stopNodes(addresses...)
	for _, address := range addresses {
		c.nodes[address].disk.Wipe()
	}
	c.startNodes(addresses...)
}

func (c *testCluster) newClient() *Client { return c.newClientWithTimeout(testTimeout) }

func (c *testCluster) newClientWithTimeout(timeout time.Duration) *Client {
	client := NewClient(Config{Runtime: platform.System{}, Network: c.network, Seeds: c.seeds, Timeout: timeout})
	c.t.Cleanup(client.Close)
	return client
}

func (c *testCluster) getStatus() Status {
	c.t.Helper()
	client := c.newClient()
	defer client.Close()
	status, err := client.GetStatus(c.t.Context())
	c.requireSuccess(err)
	return status
}

func (c *testCluster) formatValue(name string) string {
	return name + strings.Repeat(".", c.valueBytes)
}

func (c *testCluster) runOperations(kind coordinator.Kind) []coordinator.Operation {
	c.t.Helper()
	client, err := coordinator.Connect(c.t.Context(),
		coordinator.Config{Runtime: platform.System{}, Network: c.network, Seeds: c.seeds, Timeout: testTimeout})
	c.requireSuccess(err)
	defer client.Close()
	done := make(chan struct{})
	call := coordinator.Call{Done: func() { close(done) }}
	for index := range c.recordCount {
		name := fmt.Sprint("driver/", index)
		call.Operations = append(call.Operations,
			coordinator.Operation{Kind: kind, Name: name, Value: []byte(c.formatValue(name))})
	}
	client.Submit(&call)
	<-done
	for _, operation := range call.Operations {
		c.requireSuccess(operation.Err)
	}
	return call.Operations
}

func (c *testCluster) writeRecords(recordCount, valueBytes int) {
	c.t.Helper()
	c.recordCount, c.valueBytes = recordCount, valueBytes
	c.runOperations(coordinator.KindPut)
}

// checkRecords reads back the records of the last writeRecords.
func (c *testCluster) checkRecords() {
	c.t.Helper()
	for _, operation := range c.runOperations(coordinator.KindGet) {
		if expected := c.formatValue(operation.Name); string(operation.Value) != expected {
			c.t.Fatalf("Get(%q) = %.40q, expected %.40q", operation.Name, operation.Value, expected)
		}
	}
}

// checkBalanced checks that groupCount active groups share the shards evenly and hold every record.
func (c *testCluster) checkBalanced(groupCount int) {
	c.t.Helper()
	status := c.getStatus()
	if len(status.Groups) != groupCount || len(status.UnfinishedMoves) > 0 {
		c.t.Fatalf("groups = %+v and unfinished moves = %+v, expected %d groups and no move",
			status.Groups, status.UnfinishedMoves, groupCount)
	}
	for _, group := range status.Groups {
		if expected := testShardCount / groupCount; group.ShardCount != expected ||
			group.State != directory.GroupActive.String() {
			c.t.Fatalf("groups = %+v, expected active ones with %d shards each", status.Groups, expected)
		}
	}
	c.checkRecords()
}

func getAddresses(group GroupMembers) []string {
	return directory.Group{Members: group.Members}.Addresses()
}

// filteredNetwork sends only the frames whose header isSent accepts.
type filteredNetwork struct {
	platform.Network
	isSent func(header []byte) bool
}

type filteredConn struct {
	platform.Conn
	network filteredNetwork
	handler platform.Handler
}

func (n filteredNetwork) Dial(address string, handler platform.Handler) platform.Conn {
	conn := &filteredConn{network: n, handler: handler}
	conn.Conn = n.Network.Dial(address, conn)
	return conn
}

func (c *filteredConn) Send(header, body []byte) bool {
	return c.network.isSent(header) && c.Conn.Send(header, body)
}

func (c *filteredConn) HandleFrame(_ platform.Conn, frame []byte) error {
	return c.handler.HandleFrame(c, frame)
}

func (c *filteredConn) HandleClose(_ platform.Conn, cause error) { c.handler.HandleClose(c, cause) }

// runUntilKilled runs procedure as if its process were killed before the first frame for which isKilled returns true.
// It reports whether the procedure finished.
func (c *testCluster) runUntilKilled(
	isKilled func(frameIndex int, header []byte) bool, procedure func(context.Context, *Client) error,
) bool {
	c.t.Helper()
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	var frameCount atomic.Int64
	var mutex sync.RWMutex
	var hasReturned bool
	network := filteredNetwork{c.network, func(header []byte) bool {
		mutex.RLock()
		defer mutex.RUnlock()
		if !hasReturned && isKilled(int(frameCount.Add(1)-1), header) {
			cancel()
		}
		return ctx.Err() == nil
	}}
	// The calls of further seeds outlive a procedure, and the caller may then change the variables of isKilled.
	defer func() {
		mutex.Lock()
		defer mutex.Unlock()
		hasReturned = true
	}()
	client := NewClient(Config{Runtime: platform.System{}, Network: network, Seeds: c.seeds, Timeout: testTimeout})
	defer client.Close()
	err := procedure(ctx, client)
	if ctx.Err() == nil {
		c.requireSuccess(err)
	}
	return err == nil
}
