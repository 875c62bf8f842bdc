package target

import (
	"context"
	"sync"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/testing/loadgen/eventloop"
)

// ConnectionPool is a RESP target whose sessions run in tasks of Loop. Each session adds one connection to the pool,
// and takes an idle one for each request. The few sessions that are busy at a time, whose buffers stay in the CPU's
// cache, can thus use thousands of connections.
type ConnectionPool struct {
	RESP
	Loop *eventloop.Loop
	// RotatesConnections selects the connection that has been idle for the longest time, instead of the shortest.
	RotatesConnections bool

	// openMutex protects idle until the first request.
	openMutex sync.Mutex
	idle      []*respConnection
}

// OpenSession implements Target.
func (p *ConnectionPool) OpenSession(ctx context.Context, index int) (Session, error) {
	session, err := p.openSession(ctx, index, p.Loop)
	if err != nil {
		return nil, err
	}
	p.openMutex.Lock()
	defer p.openMutex.Unlock()
	p.idle = append(p.idle, session.connection)
	return &pooledSession{respSession: session, pool: p, opened: session.connection}, nil
}

type pooledSession struct {
	*respSession
	pool   *ConnectionPool
	opened *respConnection
}

func (s *pooledSession) takeConnection() {
	if idle := s.pool.idle; s.pool.RotatesConnections {
		s.connection, s.pool.idle = idle[0], idle[1:]
	} else {
		s.connection, s.pool.idle = idle[len(idle)-1], idle[:len(idle)-1]
	}
}

// returnConnection closes a connection that has sent more than its replies, which another one must not inherit.
func (s *pooledSession) returnConnection() {
	if s.replies.err != nil || s.replies.offset < len(s.replies.buffer) {
		s.resetConnection()
	}
	s.pool.idle = append(s.pool.idle, s.connection)
}

func (s *pooledSession) Read(names []string) []quoreg.Result {
	s.takeConnection()
	defer s.returnConnection()
	return s.respSession.Read(names)
}

func (s *pooledSession) Write(entries []quoreg.Entry) []error {
	s.takeConnection()
	defer s.returnConnection()
	return s.respSession.Write(entries)
}

func (s *pooledSession) Close() { s.opened.close() }
