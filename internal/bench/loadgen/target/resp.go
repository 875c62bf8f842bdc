package target

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/eventloop"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

// openTimeout allows for thousands of simultaneous TLS handshakes.
const openTimeout = 30 * time.Second

// RESP is a Target for gateways and Valkey. Each session is one connection, and each request one pipeline. After a
// connection error, a session resends nothing and connects to the next address.
type RESP struct {
	Addresses []string
	TLS       *tls.Config
	Password  string
	Timeout   time.Duration
	// PrefersFirstAddress starts every session at Addresses[0], so that the others serve only after a connection error.
	PrefersFirstAddress bool
	// PipelineGets reads several names with one GET each, instead of one MGET.
	PipelineGets bool
	// UsesMSet writes several names, which must have no timestamp or TTL, with one MSET. A gateway refuses that.
	UsesMSet bool
	// SyncedReplicaCount, if positive, ends each pipeline of writes with a WAITAOF for the primary and that many
	// replicas.
	SyncedReplicaCount int
	// SendsWait precedes that WAITAOF with a WAIT. A Valkey replica answers the first request for its offsets before
	// it syncs, so a WAITAOF alone ends only at another client's request, or after up to 1 s.
	SendsWait bool
	// WatchLoop, if set, reads the connections of subscriptions.
	WatchLoop *WatchLoop
}

// OpenSession implements Target.
func (r RESP) OpenSession(ctx context.Context, index int) (Session, error) {
	session, err := r.openSession(ctx, index, nil)
	if err != nil {
		return nil, err
	}
	return session, nil
}

func (r *RESP) openSession(ctx context.Context, index int, loop *eventloop.Loop) (*respSession, error) {
	if r.PrefersFirstAddress {
		index = 0
	}
	session := &respSession{config: r, loop: loop, connection: &respConnection{addressIndex: index}}
	session.connect(ctx, openTimeout)
	return session, session.replies.err
}

// Divide implements Divisible. Each part uses the other addresses after a connection error.
func (r RESP) Divide() (parts []Target) {
	for index := range r.Addresses {
		part := r
		part.Addresses, part.PrefersFirstAddress = slices.Concat(r.Addresses[index:], r.Addresses[:index]), true
		parts = append(parts, part)
	}
	return parts
}

// GetClientStats implements Target.
func (RESP) GetClientStats() report.ClientStats { return report.ClientStats{} }

// respConnection is a connection that can be reopened.
type respConnection struct {
	// socket is nil while the connection is closed. stream is socket, or TLS over it.
	socket *eventloop.Socket
	stream net.Conn
	// addressIndex selects the address of the next attempt to connect.
	addressIndex int
}

// close sends no TLS alert, which could block.
func (c *respConnection) close() {
	if c.socket != nil {
		c.socket.Close()
		c.socket, c.stream = nil, nil
	}
}

type respSession struct {
	config *RESP
	// loop is nil unless the session runs in its tasks.
	loop       *eventloop.Loop
	connection *respConnection
	replies    replyReader
	commands   []byte
	results    []quoreg.Result
	failures   []error
}

// connect opens s.connection, or leaves an error in s.replies.
func (s *respSession) connect(ctx context.Context, timeout time.Duration) {
	address := s.config.Addresses[s.connection.addressIndex%len(s.config.Addresses)]
	s.connection.addressIndex++
	if err := s.connectTo(ctx, address, timeout); err != nil {
		s.connection.close()
		s.replies.err = fmt.Errorf("%w: connect to %s: %v", quoreg.ErrUnavailable, address, err)
	}
}

func (s *respSession) connectTo(ctx context.Context, address string, timeout time.Duration) error {
	dialed, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	socket := &eventloop.Socket{Conn: dialed}
	s.connection.socket, s.connection.stream = socket, socket
	if config := s.config.TLS.Clone(); config != nil {
		host, _, _ := net.SplitHostPort(address) // The dial has validated the address.
		config.ServerName = cmp.Or(config.ServerName, host)
		config.DynamicRecordSizingDisabled = true // Otherwise the first pipelines take one system call per 1.2 kB.
		s.connection.stream = tls.Client(socket, config)
	}
	greeting := []string{"PING"}
	if s.config.Password != "" {
		greeting = []string{"AUTH", s.config.Password}
	}
	s.writeCommands(resp.AppendBulkArray(nil, greeting...), timeout)
	if err := s.replies.readStatus(); err != nil || s.loop == nil {
		return err
	}
	return socket.Attach(s.loop)
}

func (s *respSession) writeCommands(commands []byte, timeout time.Duration) {
	s.replies.releaseValues()
	s.replies.input = s.connection.stream
	s.replies.err = s.connection.socket.SetDeadline(time.Now().Add(timeout))
	if s.replies.err == nil {
		_, s.replies.err = s.connection.stream.Write(commands)
	}
}

// resetConnection closes s.connection, and discards its error and its unparsed input.
func (s *respSession) resetConnection() {
	s.connection.close()
	s.replies = replyReader{}
}

// sendCommands leaves any error in s.replies, which returns it for every reply.
func (s *respSession) sendCommands() {
	if s.replies.err != nil {
		s.resetConnection()
	}
	switch {
	case s.connection.socket != nil:
	case s.loop != nil:
		s.loop.RunBlocking(s.reconnect)
	default:
		s.reconnect()
	}
	if s.replies.err == nil {
		s.writeCommands(s.commands, s.config.Timeout)
	}
}

func (s *respSession) reconnect() { s.connect(context.Background(), s.config.Timeout) }

func (s *respSession) Read(names []string) []quoreg.Result {
	s.commands, s.results = s.commands[:0], s.results[:0]
	namePrefix, usesMGet := "*2\r\n$3\r\nGET\r\n", len(names) > 1 && !s.config.PipelineGets
	if usesMGet {
		namePrefix, s.commands = "", resp.AppendBulk(resp.AppendArrayHeader(s.commands, len(names)+1), "MGET")
	}
	for _, name := range names {
		s.commands = resp.AppendBulk(append(s.commands, namePrefix...), name)
	}
	s.sendCommands()
	var commandErr error
	if usesMGet {
		commandErr = s.replies.readArrayHeader(len(names))
	}
	for range names {
		result := quoreg.Result{Err: commandErr}
		if commandErr == nil {
			result.Value, result.Err = s.replies.readValue()
		}
		s.results = append(s.results, result)
	}
	return s.results
}

func (s *respSession) Write(entries []quoreg.Entry) []error {
	s.commands, s.failures = s.commands[:0], s.failures[:0]
	s.appendWrites(entries)
	if s.config.SyncedReplicaCount > 0 {
		replicaCount := strconv.Itoa(s.config.SyncedReplicaCount)
		if s.config.SendsWait {
			s.commands = resp.AppendBulkArray(s.commands, "WAIT", replicaCount, "0")
		}
		// This is an inline command, because Valkey 9.1 never runs an array that it has partly read when WAIT blocks.
		s.commands = append(s.commands, "WAITAOF 1 "+replicaCount+" 0\r\n"...)
	}
	s.sendCommands()
	for index := range entries {
		switch {
		case s.config.UsesMSet && index > 0:
			s.failures = append(s.failures, s.failures[0])
		case entries[index].Timestamp.IsZero():
			s.failures = append(s.failures, s.replies.readStatus())
		default:
			s.failures = append(s.failures, s.replies.readSetAtReply())
		}
	}
	if s.config.SyncedReplicaCount > 0 {
		if err := s.readSyncReply(); err != nil {
			err = fmt.Errorf("WAITAOF: %w", err)
			for index := range s.failures {
				s.failures[index] = err
			}
		}
	}
	return s.failures
}

func (s *respSession) appendWrites(entries []quoreg.Entry) {
	if !s.config.UsesMSet {
		for index := range entries {
			s.appendWrite(&entries[index])
		}
		return
	}
	s.commands = resp.AppendBulk(resp.AppendArrayHeader(s.commands, 2*len(entries)+1), "MSET")
	for index := range entries {
		s.commands = resp.AppendBulk(resp.AppendBulk(s.commands, entries[index].Name), entries[index].Value)
	}
}

func (s *respSession) appendWrite(entry *quoreg.Entry) {
	setHeader, setAtHeader := "*3\r\n$3\r\nSET\r\n", "*4\r\n$12\r\nQUOREG.SETAT\r\n"
	if entry.TTL != 0 {
		setHeader, setAtHeader = "*5\r\n$3\r\nSET\r\n", "*6\r\n$12\r\nQUOREG.SETAT\r\n"
	}
	var digits [20]byte
	if entry.Timestamp.IsZero() {
		s.commands = resp.AppendBulk(append(s.commands, setHeader...), entry.Name)
	} else {
		s.commands = resp.AppendBulk(append(s.commands, setAtHeader...), entry.Name)
		s.commands = resp.AppendBulk(s.commands, strconv.AppendInt(digits[:0], entry.Timestamp.UnixMicro(), 10))
	}
	s.commands = resp.AppendBulk(s.commands, entry.Value)
	if entry.TTL != 0 {
		milliseconds := strconv.AppendInt(digits[:0], (entry.TTL-1).Milliseconds()+1, 10)
		s.commands = resp.AppendBulk(append(s.commands, "$2\r\nPX\r\n"...), milliseconds)
	}
}

func (s *respSession) readSyncReply() error {
	if s.config.SendsWait {
		_, _ = s.replies.readNumber(':') // Only WAITAOF decides the outcome, and a connection error persists.
	}
	if err := s.replies.readArrayHeader(2); err != nil {
		return err
	}
	for _, expectedCount := range []int{1, s.config.SyncedReplicaCount} {
		if count, err := s.replies.readNumber(':'); err != nil {
			s.replies.err = err
		} else if count < expectedCount {
			s.replies.err = fmt.Errorf("%d servers synced, expected %d", count, expectedCount)
		}
	}
	return s.replies.err
}

func (s *respSession) Close() { s.connection.close() }
