package target

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/eventloop"
)

// ConnectionPool is a RESP target whose sessions run in tasks of Loop. Each session adds one connection to the pool,
// and takes an idle one for each request. The few sessions that are busy at a time, whose buffers stay in the CPU's
// cache, can thus use thousands of connections.
type ConnectionPool struct {
	RESP
	Loop *eventloop.Loop
	// RotatesConnections selects a random idle connection, as independent workers would, instead of the last one. In
	// the order of their replies, consecutive requests would go to one gateway.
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
	idle, last := s.pool.idle, len(s.pool.idle)-1
	if s.pool.RotatesConnections {
		index := rand.IntN(len(idle))
		idle[index], idle[last] = idle[last], idle[index]
	}
	s.connection, s.pool.idle = idle[last], idle[:last]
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
