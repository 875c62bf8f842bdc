package storage

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage/hostlog"
	"github.com/korimo/quoreg/internal/storage/vfs"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	testHostDirectory = "/host"
	testLogDirectory  = testHostDirectory + "/" + hostlog.DirectoryName
	testLogMarkerPath = testLogDirectory + "/commit"
	testLogFileBytes  = 64 << 10
	testGracePeriod   = 20 * time.Second
	testCycleInterval = 2 * time.Millisecond
)

// heapMemory is a platform.SharedMemory for the tasks of one process.
type heapMemory struct {
	mutex   sync.Mutex
	regions []heapRegion
}

// heapRegion has only the methods that the host log uses.
type heapRegion struct {
	platform.Region
	name    string
	content []byte
}

func (m *heapMemory) Create(byteCount int) (platform.Region, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.regions = append(m.regions, heapRegion{name: strconv.Itoa(len(m.regions)), content: make([]byte, byteCount)})
	return m.regions[len(m.regions)-1], nil
}

func (m *heapMemory) Open(name string) (platform.Region, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	index, err := strconv.Atoi(name)
	return m.regions[index], err
}

func (r heapRegion) Bytes() []byte { return r.content }
func (r heapRegion) Name() string  { return r.name }
func (heapRegion) Close()          {}

// testHost is a disk with a host log and several stores. The test takes the part of the relay's cycle.
type testHost struct {
	*testing.T
	disk    *vfstest.MemoryDisk
	memory  heapMemory
	options hostlog.Options
	nodes   []*testNode
	// hook, unless it is nil, precedes the file operations of every process.
	hook atomic.Pointer[vfstest.Hook]

	writer       *hostlog.Writer
	unmountRelay func()
}

// testNode is a sequence of stores in one directory of a testHost.
type testNode struct {
	*harness
	host     *testHost
	groupKey atomic.Uint64
	logNode  *hostlog.Node
	unmount  func()
}

// runOnHost runs steps in virtual time, on a host whose nodes are attached.
func runOnHost(t *testing.T, nodeCount int, steps func(host *testHost)) {
	synctest.Test(t, func(t *testing.T) {
		host := newTestHost(t, 1, nodeCount)
		host.start()
		host.attach(host.nodes...)
		steps(host)
	})
}

func newTestHost(t *testing.T, seed uint64, nodeCount int) *testHost {
	host := &testHost{T: t, disk: vfstest.NewMemoryDisk(seed)}
	host.options = hostlog.Options{
		Runtime: testkit.VirtualClockRuntime{}, Memory: &host.memory, Directory: testLogDirectory,
		MinFileBytes: testLogFileBytes, MaxBytes: 64 * testLogFileBytes, GracePeriod: testGracePeriod,
		Logger: slog.New(slog.DiscardHandler),
		ReadGeneration: func(name string) (uint64, error) {
			return ReadLogGeneration(host.disk.Mount(), filepath.Join(testHostDirectory, name))
		},
		NewDirectoryCheck: func(name string) (func() error, error) {
			return NewDirectoryCheck(host.disk.Mount(), filepath.Join(testHostDirectory, name))
		},
	}
	for index := range nodeCount {
		node := &testNode{harness: newVirtualClockHarness(t, seed+uint64(index)), host: host}
		node.groupKey.Store(uint64(index + 1))
		node.disk, node.options.Directory = host.disk, fmt.Sprint(testHostDirectory, "/node-", index)
		node.options.MinSegmentBytes, node.options.MaxSegmentBytes = 128<<10, 256<<10
		node.options.HostLog = HostLogOptions{
			Memory: &host.memory, RequestCycle: func() {}, GetGroupKey: node.groupKey.Load, MaxBatchBytes: 48 << 10,
		}
		host.nodes = append(host.nodes, node)
	}
	t.Cleanup(host.stopRelay)
	return host
}

func (h *testHost) setHook(hook vfstest.Hook) { h.hook.Store(&hook) }

func (h *testHost) mountProcess() (_ vfs.FileSystem, crash func()) {
	return h.disk.MountProcess(func(kind vfstest.OperationKind, path string) error {
		if hook := h.hook.Load(); hook != nil && *hook != nil {
			return (*hook)(kind, path)
		}
		return nil
	})
}

// start starts the relay and all nodes, which must be undamaged and hold every acknowledged record.
func (h *testHost) start() {
	h.Helper()
	h.startRelay()
	for _, node := range h.nodes {
		node.restart()
	}
}

func (h *testHost) startRelay() {
	h.stopRelay()
	options := h.options
	options.FileSystem, h.unmountRelay = h.mountProcess()
	h.writer = hostlog.NewWriter(options)
}

// stopRelay kills the relay.
func (h *testHost) stopRelay() {
	if h.writer != nil {
		h.unmountRelay()
		h.writer.Close()
	}
}

func (h *testHost) losePower() {
	h.disk.LosePower()
	h.stopRelay()
	for _, node := range h.nodes {
		node.crash()
	}
}

// runCycle runs one cycle for nodes, and leaves the others silent.
func (h *testHost) runCycle(nodes ...*testNode) {
	for _, node := range nodes {
		node.store.RunCycle()
	}
	h.writer.Commit()
	time.Sleep(testCycleInterval)
}

// runCyclesUntil fails the test if condition stays false for a minute.
func (h *testHost) runCyclesUntil(description string, condition func() bool, nodes ...*testNode) {
	h.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); h.runCycle(nodes...) {
		if time.Now().After(deadline) {
			h.Fatalf("waited a minute for %s", description)
		}
	}
}

// attach commits records until the host log has taken one of each of nodes.
func (h *testHost) attach(nodes ...*testNode) {
	h.Helper()
	for _, node := range nodes {
		h.runCyclesUntil("the attachment of "+node.options.Directory, func() bool {
			return node.commitLogged(node.makeRecord("attachment", 0, 1))
		})
	}
}

func (h *testHost) listLogFiles() []string {
	return slices.DeleteFunc(h.disk.ListPaths(), func(path string) bool {
		return !strings.HasPrefix(path, testLogDirectory+"/log-")
	})
}

// findInLog returns the position of the only copy of record in the log.
func (h *testHost) findInLog(record register.Record) (path string, offset int) {
	h.Helper()
	for _, path := range h.listLogFiles() {
		content, err := h.disk.ReadFile(path)
		testkit.RequireNoError(h, err)
		if offset := strings.Index(string(content), string(record)); offset >= 0 {
			return path, offset
		}
	}
	h.Fatalf("the log lacks the record of %s", record.Name())
	return "", 0
}

// damageRecord inverts a bit of record in the log.
func (h *testHost) damageRecord(record register.Record) {
	h.Helper()
	path, offset := h.findInLog(record)
	testkit.RequireNoError(h, h.disk.FlipBit(path, uint64(8*offset)))
}

// crash kills the node's process.
func (n *testNode) crash() {
	if n.unmount != nil {
		n.unmount()
	}
	n.closeStore()
	if n.logNode != nil {
		n.logNode.Close()
	}
}

// open kills the previous process and replays the directory.
func (n *testNode) open() error {
	n.crash()
	n.options.FileSystem, n.unmount = n.host.mountProcess()
	return n.openStore()
}

// restart starts a store that must be undamaged and hold every acknowledged record.
func (n *testNode) restart() {
	n.Helper()
	n.requireSuccess(n.open())
	if err := n.store.Damage(); err != nil {
		n.Fatalf("Damage() = %v, expected an undamaged directory", err)
	}
	n.checkAcknowledged()
	n.store.Start()
	n.connect()
}

func (n *testNode) connect() {
	var err error
	n.logNode, err = n.host.writer.AddNode(n.store.LogAnnouncement())
	n.requireSuccess(err)
}

// requireDamage replays the directory, which must be untrusted.
func (n *testNode) requireDamage() error {
	n.Helper()
	n.requireSuccess(n.open())
	if n.store.Damage() == nil {
		n.Fatalf("Damage() = nil with %d lost records, expected evidence", n.countLostRecords())
	}
	return n.store.Damage()
}

// pendingRequest is a call of CommitInCycle.
type pendingRequest struct {
	records       []byte
	callbackCount atomic.Int32
	err           error
}

func (r *pendingRequest) isDone() bool { return r.callbackCount.Load() > 0 }

// stage calls CommitInCycle and RunCycle, as the node's link does.
func (n *testNode) stage(records []byte) *pendingRequest {
	request := &pendingRequest{records: records}
	done := func(err error) {
		request.err = err
		request.callbackCount.Add(1)
	}
	if err := n.store.CommitInCycle(records, done); err != nil {
		done(err)
	}
	n.store.RunCycle()
	return request
}

// finish runs cycles until request has ended.
func (n *testNode) finish(request *pendingRequest) error {
	n.Helper()
	n.host.runCyclesUntil("a commit", request.isDone, n)
	if request.err == nil {
		for record := range register.Records(request.records) {
			n.acknowledged[string(record.Name())] = record
		}
	}
	return request.err
}

// commitLogged commits records, and reports whether the host log has taken them.
func (n *testNode) commitLogged(records []byte) (isLogged bool) {
	n.Helper()
	synctest.Wait()
	previous := n.host.writer.Stats()
	n.requireSuccess(n.finish(n.stage(records)))
	return n.host.writer.Stats().EntryCount > previous.EntryCount
}

// requireLogged commits a record of name through the host log.
func (n *testNode) requireLogged(name string, valueBytes int) register.Record {
	n.Helper()
	record := n.makeRecord(name, 0, valueBytes)
	if !n.commitLogged(record) {
		n.Fatalf("record %d of %s went to the segments, expected the host log", n.counter, name)
	}
	return record
}

// readManifestVersion returns the format version of the node's manifest.
func (n *testNode) readManifestVersion() uint32 {
	content, err := n.disk.ReadFile(filepath.Join(n.options.Directory, manifestFileName))
	n.requireSuccess(err)
	return getFormatVersion(content)
}

// saveFiles returns a function that overwrites the files whose paths have prefix with their present content.
func (h *testHost) saveFiles(prefix string) (restore func()) {
	synctest.Wait()
	contents := map[string][]byte{}
	for _, path := range h.disk.ListPaths() {
		if strings.HasPrefix(path, prefix) {
			contents[path], _ = h.disk.ReadFile(path)
		}
	}
	return func() {
		for path, content := range contents {
			if len(content) > 0 {
				testkit.RequireNoError(h, h.nodes[0].overwriteFile(path, content))
			}
		}
	}
}
