package relay

import (
	"sync"
	"sync/atomic"

	"github.com/korimo/quoreg/internal/platform"
)

// connTable maps connections to their state. It is safe for concurrent use. The frames of one read arrive in a row, so
// it remembers the last result and usually takes no lock.
type connTable[State senderConn | nodeConn] struct {
	last    atomic.Pointer[connEntry[State]]
	mutex   sync.RWMutex
	entries map[platform.Conn]*connEntry[State]
}

type connEntry[State senderConn | nodeConn] struct {
	conn  platform.Conn
	state *State
}

// get returns nil if conn has no state.
func (t *connTable[State]) get(conn platform.Conn) *State {
	entry := t.last.Load()
	if entry != nil && entry.conn == conn {
		return entry.state
	}
	t.mutex.RLock()
	entry = t.entries[conn]
	t.mutex.RUnlock()
	if entry == nil {
		return nil
	}
	t.last.Store(entry)
	return entry.state
}

func (t *connTable[State]) add(conn platform.Conn, state *State) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = make(map[platform.Conn]*connEntry[State])
	}
	t.entries[conn] = &connEntry[State]{conn, state}
}

// remove deletes and returns the state of conn, or nil. It is the last call for conn.
func (t *connTable[State]) remove(conn platform.Conn) *State {
	state := t.get(conn)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.entries, conn)
	t.last.Store(nil)
	return state
}
