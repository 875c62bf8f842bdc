package gateway

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/client/transfer"
	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testTimestamp is a valid time in Unix microseconds. The memoryBackend refuses twice that as a time in the future.
const testTimestamp uint64 = 1_700_000_000_000_000

// injectedErrors holds the error of every operation on a name.
var injectedErrors = map[string]error{
	"unavailable": register.ErrUnavailable,
	"unknown":     register.ErrUnknownOutcome,
	"overloaded":  register.ErrOverloaded,
	"full":        register.ErrNoSpace,
}

// memoryBackend is a Backend that ends concurrent calls, and the operations of one call, in random order.
type memoryBackend struct {
	// heldCalls, if not nil, receives every call, which then ends only when the test passes it to executeCall.
	heldCalls chan *coordinator.Call

	mutex      sync.Mutex
	values     map[string]string
	timestamps map[string]uint64 // The versions that PutAts have stored.
	deadlines  map[string]coordinator.Expiry
}

func newMemoryBackend() *memoryBackend {
	return &memoryBackend{
		values: make(map[string]string), timestamps: make(map[string]uint64),
		deadlines: make(map[string]coordinator.Expiry),
	}
}

func newHoldingBackend() *memoryBackend {
	backend := newMemoryBackend()
	backend.heldCalls = make(chan *coordinator.Call, 1024)
	return backend
}

func (b *memoryBackend) Submit(call *coordinator.Call) {
	switch {
	case b.heldCalls != nil:
		b.heldCalls <- call
	case rand.N(2) == 0:
		b.executeCall(call)
	default:
		time.AfterFunc(rand.N(200*time.Microsecond), func() { b.executeCall(call) })
	}
}

func (b *memoryBackend) executeCall(call *coordinator.Call) {
	defer call.Done()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, index := range rand.Perm(len(call.Operations)) {
		operation := &call.Operations[index]
		name := strings.Clone(operation.Name)
		b.prepareExpiry(name, operation)
		value, isFound := b.values[name]
		switch operation.Found, operation.Err = isFound, injectedErrors[name]; {
		case operation.Err != nil:
		case operation.Kind.IsPlainWrite() && call.IsAbandoned(false):
			operation.Err = coordinator.ErrAbandoned
		case operation.Kind == coordinator.KindPut:
			b.values[name], b.timestamps[name] = string(operation.Value), 0
			b.deadlines[name] = operation.Expiry
		case operation.Kind.IsTimestamped():
			operation.Err = b.storeVersion(name, operation)
		case operation.Kind == coordinator.KindCreate:
			b.values[name] = value
		case operation.Kind == coordinator.KindDelete:
			b.deleteValue(name)
		case operation.Kind == coordinator.KindLookup:
			operation.SetLocation(&coordinator.Location{Shard: 7, Group: "g", Replicas: []string{"r"}})
		case operation.Kind == coordinator.KindExists:
		case len(value) > maxSmallValueBytes && !call.ReserveResult(len(value)):
			operation.Err = coordinator.ErrResultLimit
		default:
			operation.Value = append(operation.Value[:0], value...)
		}
	}
}

// prepareExpiry removes an overdue value of name, and gives operation the deadline that it reads or stores.
func (b *memoryBackend) prepareExpiry(name string, operation *coordinator.Operation) {
	if deadline := b.deadlines[name]; deadline != 0 && uint64(deadline) <= readWallClock() {
		b.deleteValue(name)
	}
	if operation.Kind.IsRead() {
		operation.Expiry = b.deadlines[name]
	} else {
		operation.Expiry = operation.Expiry.CountFrom(readWallClock())
	}
}

func (b *memoryBackend) deleteValue(name string) {
	delete(b.values, name)
	delete(b.deadlines, name)
}

func (b *memoryBackend) storeVersion(name string, operation *coordinator.Operation) error {
	timestamp, value := operation.Timestamp, string(operation.Value)
	stored, exists := b.values[name]
	losesTie := !operation.Kind.IsDelete() && (!exists || value < stored)
	switch {
	case timestamp >= 2*testTimestamp:
		return register.ErrInvalidArgument
	case timestamp < b.timestamps[name] || (timestamp == b.timestamps[name] && losesTie):
		return register.ErrSuperseded
	}
	b.values[name], b.timestamps[name] = value, timestamp
	b.deadlines[name] = operation.Expiry
	if operation.Kind.IsDelete() {
		b.deleteValue(name)
	}
	return nil
}

func (b *memoryBackend) ScanPage(_ context.Context, request coordinator.ScanRequest) (coordinator.ScanPage, error) {
	var page coordinator.ScanPage
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for name := range b.values {
		if strings.HasPrefix(name, request.Prefix) {
			record := register.AppendRecord(nil, name, register.Tag{}, 0, nil)
			page.Entries = append(page.Entries, transfer.Entry{Record: record})
		}
	}
	return page, injectedErrors[request.Prefix]
}

func (b *memoryBackend) CountNames(context.Context) (coordinator.NameCounts, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return coordinator.NameCounts{Total: int64(len(b.values))}, nil
}

func (b *memoryBackend) CheckReady() error { return nil }

// SelectNamePerGroup lets every command pass its probe.
func (b *memoryBackend) SelectNamePerGroup([][]byte) []string { return nil }

// testPauseTime is the gap from which a test server has had a pause. A busy machine must cause none.
const testPauseTime = time.Hour

// shiftedClock is the system's clock, whose monotonic time a test can advance.
type shiftedClock struct {
	platform.System
	offset atomic.Int64
}

func (c *shiftedClock) Now() time.Duration { return c.System.Now() + time.Duration(c.offset.Load()) }

func (c *shiftedClock) advance(duration time.Duration) { c.offset.Add(int64(duration)) }

func startServer(t testing.TB, config Config) *Server {
	t.Helper()
	return startServerWithClock(t, config, platform.System{})
}

func startServerWithClock(t testing.TB, config Config, clock delayed.Clock) *Server {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatalf("listen: %v", err)
	}
	if config.Backend == nil {
		config.Backend = newMemoryBackend()
	}
	config.Logger = slog.New(slog.DiscardHandler)
	server, err := serveWithClock(listener, config, clock, testPauseTime)
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { server.Shutdown(context.Background()) })
	return server
}

func connectClient(t testing.TB, server *Server) *resptest.Client {
	return resptest.Dial(t, server.listener.Addr().String())
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	testkit.PollUntil(t, time.Millisecond, description, condition)
}
