package target

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/testing/loadgen/report"
)

const (
	// A deadline is 1/deadlineSlackDivisor later than the timeout requires, so that most requests need not move it.
	deadlineSlackDivisor = 8
	// openTimeout allows for thousands of simultaneous TLS handshakes.
	openTimeout = 30 * time.Second
)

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
	// SyncedReplicaCount, if positive, ends each pipeline of writes with a WAITAOF for the primary and that many
	// replicas.
	SyncedReplicaCount int
	// SendsWait precedes that WAITAOF with a WAIT. A Valkey replica answers the first request for its offsets before
	// it syncs, so a WAITAOF alone ends only at another client's request, or after up to 1 s.
	SendsWait bool
}

// OpenSession implements Target.
func (r RESP) OpenSession(ctx context.Context, index int) (Session, error) {
	if r.PrefersFirstAddress {
		index = 0
	}
	session := &respSession{config: r, addressIndex: index}
	if err := session.connect(ctx, openTimeout); err != nil {
		return nil, err
	}
	return session, nil
}

// GetClientStats implements Target.
func (RESP) GetClientStats() report.ClientStats { return report.ClientStats{} }

type respSession struct {
	config       RESP
	addressIndex int
	connection   net.Conn
	deadline     time.Time
	replies      replyReader
	commands     []byte
	results      []quoreg.Result
	failures     []error
}

func (s *respSession) connect(ctx context.Context, timeout time.Duration) error {
	address := s.config.Addresses[s.addressIndex%len(s.config.Addresses)]
	s.addressIndex++
	err := s.openConnection(ctx, address, timeout)
	if err == nil {
		greeting := []string{"PING"}
		if s.config.Password != "" {
			greeting = []string{"AUTH", s.config.Password}
		}
		s.writeCommands(resp.AppendBulkArray(nil, greeting...), timeout)
		err = s.replies.readStatus()
		s.deadline = time.Time{} // The next request sets its own, which may be earlier.
	}
	if err != nil {
		s.Close()
		s.replies.err = fmt.Errorf("%w: connect to %s: %v", quoreg.ErrUnavailable, address, err)
	}
	return s.replies.err
}

// openConnection leaves the TLS handshake to the first write.
func (s *respSession) openConnection(ctx context.Context, address string, timeout time.Duration) error {
	connection, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	s.connection = connection
	raw, err := newRawConnection(connection.(*net.TCPConn))
	if err != nil {
		return err
	}
	s.connection = raw
	if config := s.config.TLS.Clone(); config != nil {
		host, _, _ := net.SplitHostPort(address) // The dial has validated the address.
		config.ServerName = cmp.Or(config.ServerName, host)
		config.DynamicRecordSizingDisabled = true // Otherwise the first pipelines take one system call per 1.2 kB.
		s.connection = tls.Client(raw, config)
	}
	s.replies, s.deadline = replyReader{input: s.connection}, time.Time{}
	return nil
}

func (s *respSession) writeCommands(commands []byte, timeout time.Duration) {
	s.replies.releaseValues()
	if time.Until(s.deadline) < timeout {
		s.deadline = time.Now().Add(timeout + timeout/deadlineSlackDivisor)
		s.replies.err = s.connection.SetDeadline(s.deadline)
	}
	if s.replies.err == nil {
		_, s.replies.err = s.connection.Write(commands)
	}
}

// sendCommands leaves any error in s.replies, which returns it for every reply.
func (s *respSession) sendCommands() {
	if s.replies.err != nil {
		s.Close()
		if s.connect(context.Background(), s.config.Timeout) != nil {
			return
		}
	}
	s.writeCommands(s.commands, s.config.Timeout)
}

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
	for index := range entries {
		s.appendWrite(&entries[index])
	}
	if s.config.SyncedReplicaCount > 0 {
		replicaCount := strconv.Itoa(s.config.SyncedReplicaCount)
		if s.config.SendsWait {
			s.commands = resp.AppendBulkArray(s.commands, "WAIT", replicaCount, "0")
		}
		s.commands = resp.AppendBulkArray(s.commands, "WAITAOF", "1", replicaCount, "0")
	}
	s.sendCommands()
	for index := range entries {
		if entries[index].Timestamp.IsZero() {
			s.failures = append(s.failures, s.replies.readStatus())
		} else {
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

func (s *respSession) appendWrite(entry *quoreg.Entry) {
	if entry.Timestamp.IsZero() {
		s.commands = resp.AppendBulk(append(s.commands, "*3\r\n$3\r\nSET\r\n"...), entry.Name)
	} else {
		var digits [20]byte
		s.commands = resp.AppendBulk(append(s.commands, "*4\r\n$12\r\nQUOREG.SETAT\r\n"...), entry.Name)
		s.commands = resp.AppendBulk(s.commands, strconv.AppendInt(digits[:0], entry.Timestamp.UnixMicro(), 10))
	}
	s.commands = resp.AppendBulk(s.commands, entry.Value)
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

func (s *respSession) Close() {
	if s.connection != nil {
		s.connection.Close()
		s.connection = nil
	}
}
