package node

import (
	"bytes"
	"cmp"
	"errors"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/korimo/quoreg/internal/node/replica/replicatest"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type receivedReply struct {
	wire.ReplyHeader
	body []byte
}

// recordingConn is a platform.Conn that keeps the frames that it is sent, and a platform.Network that never answers.
type recordingConn struct {
	role platform.Role

	mutex           sync.Mutex
	queued, flushed [][]byte
	// writeCount counts the calls of Flush that had frames to write.
	writeCount int
}

func (*recordingConn) Dial(string, platform.Handler) platform.Conn { return new(recordingConn) }

func (c *recordingConn) Send(header, body []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queued = append(c.queued, append(bytes.Clone(header), body...))
	return true
}

func (c *recordingConn) Flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeCount += min(len(c.queued), 1)
	c.flushed, c.queued = append(c.flushed, c.queued...), nil
}

func (*recordingConn) Close() {}

func (c *recordingConn) Role() platform.Role { return c.role }

// testNode is a member whose peers are silent. It is recovering until startServing.
type testNode struct {
	*Node
	t    testing.TB
	disk *vfstest.MemoryDisk
	conn *recordingConn
}

func openTestNode(t testing.TB, runtime platform.Runtime, options storage.Options) *testNode {
	return openConfiguredNode(t, Config{Runtime: runtime, Storage: options})
}

// openConfiguredNode gives defaults to the network, the address and the file system of config.
func openConfiguredNode(t testing.TB, config Config) *testNode {
	n := &testNode{t: t, disk: vfstest.NewMemoryDisk(1), conn: &recordingConn{role: platform.RoleAdmin}}
	founder := replicatest.Open(t, vfstest.NewMemoryDisk(1))
	if config.Storage.FileSystem == nil {
		config.Storage.FileSystem, config.Storage.Directory = n.disk.Mount(), "/data"
	}
	store, err := storage.Open(config.Runtime, config.Storage)
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, errors.Join(store.SetMetadata(founder.Store.Metadata()), store.Close()))
	config.Network = cmp.Or(config.Network, platform.Network(n.conn))
	config.Address = cmp.Or(config.Address, founder.Member.Address)
	n.Node, err = Open(config)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() {
		_ = n.Close()           // Some tests make the storage fail.
		time.Sleep(time.Second) // The tasks of recovery end after their current delay.
	})
	return n
}

func (n *testNode) startServing() {
	testkit.RequireNoError(n.t, n.replica.StartServing())
}

func (n *testNode) encodeHeader(kind wire.Kind, flags wire.Flags) []byte {
	current := n.Snapshot()
	return wire.RequestHeader{
		Kind:      kind,
		Flags:     flags,
		Target:    current.Target,
		StampHash: current.StampHash,
	}.Append(
		nil,
	)
}

// encodeQuery returns a frame that asks for the values of names under the current placement.
func (n *testNode) encodeQuery(flags wire.Flags, names ...string) []byte {
	frame := n.encodeHeader(wire.KindQuery, flags)
	for _, name := range names {
		frame = wire.AppendQuery(frame, name, n.replica.Directory().GetFingerprint(0), 1, true)
	}
	return frame
}

// encodeStore returns a frame that stores value at counter for each of names, under the current placement.
func (n *testNode) encodeStore(flags wire.Flags, counter uint64, value []byte, names ...string) []byte {
	getFingerprint := func(int) uint64 { return n.replica.Directory().GetFingerprint(0) }
	frame := wire.AppendStorePrefix(n.encodeHeader(wire.KindStore, flags), len(names), getFingerprint)
	for _, name := range names {
		frame = register.AppendRecord(frame, name, register.Tag{Counter: counter}, 0, value)
	}
	return frame
}
