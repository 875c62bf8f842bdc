package overload

import (
	"bufio"
	"errors"
	"io"
	"net"
	"strconv"
	"testing"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

var (
	errPipelineFull = errors.New("the pipeline is full")
	errPoolEmpty    = errors.New("the pool has no idle connection")
	errReply        = errors.New("the gateway has replied with an error")
)

// caller is a quoreg.Client, a pipeline or a connectionPool.
type caller interface {
	GetAsync(name string, done func(value []byte, err error))
	PutAsync(name string, value []byte, done func(err error))
}

func connectCaller(b *testing.B, cluster *localcluster.Cluster) caller {
	b.Helper()
	if !*usesGateway {
		client, err := quoreg.Dial(b.Context(), quoreg.Config{Seeds: cluster.Seeds()})
		testkit.RequireNoError(b, err)
		b.Cleanup(func() { _ = client.Close() })
		return client
	}
	conn, err := net.Dial("tcp", cluster.Gateways[0].Address)
	testkit.RequireNoError(b, err)
	b.Cleanup(func() { _ = conn.Close() })
	length, bufferBytes := *pipelineLength, 64<<10
	if *usesPool { // A pool may have thousands of connections.
		length, bufferBytes = 1, 8<<10
	}
	p := &pipeline{unsent: make(chan command, length), sent: make(chan command, length)}
	go p.writeCommands(bufio.NewWriterSize(conn, bufferBytes))
	go p.readReplies(bufio.NewReaderSize(conn, bufferBytes))
	return p
}

// connectionPool holds the connections without a command in progress.
type connectionPool chan caller

func (p connectionPool) GetAsync(name string, done func([]byte, error)) {
	select {
	case idle := <-p:
		idle.GetAsync(name, func(value []byte, err error) {
			p <- idle
			done(value, err)
		})
	default:
		done(nil, errPoolEmpty)
	}
}

func (p connectionPool) PutAsync(name string, value []byte, done func(error)) {
	select {
	case idle := <-p:
		idle.PutAsync(name, value, func(err error) {
			p <- idle
			done(err)
		})
	default:
		done(errPoolEmpty)
	}
}

// pipeline is a connection to a gateway.
type pipeline struct{ unsent, sent chan command }

// command is a SET, or a GET if value is nil.
type command struct {
	name  string
	value []byte
	done  func(value []byte, err error)
}

func (p *pipeline) GetAsync(name string, done func([]byte, error)) {
	p.submit(command{name, nil, done})
}

func (p *pipeline) PutAsync(name string, value []byte, done func(error)) {
	p.submit(command{name, value, func(_ []byte, err error) { done(err) }})
}

func (p *pipeline) submit(submitted command) {
	if len(p.unsent)+len(p.sent) >= *pipelineLength-1 {
		submitted.done(nil, errPipelineFull)
		return
	}
	p.unsent <- submitted
}

// writeCommands ignores errors, which readReplies reports too.
func (p *pipeline) writeCommands(writer *bufio.Writer) {
	var encoded []byte
	for next := range p.unsent {
		if next.value == nil {
			encoded = resp.AppendBulkArray(encoded[:0], "GET", next.name)
		} else {
			encoded = resp.AppendBulk(resp.AppendBulks(resp.AppendArrayHeader(encoded[:0], 3), "SET", next.name), next.value)
		}
		p.sent <- next
		_, _ = writer.Write(encoded)
		if len(p.unsent) == 0 {
			_ = writer.Flush()
		}
	}
}

func (p *pipeline) readReplies(reader *bufio.Reader) {
	buffer := make([]byte, *valueBytes+len("\r\n"))
	for next := range p.sent {
		switch line, err := reader.ReadSlice('\n'); {
		case err != nil:
			next.done(nil, err)
		case line[0] == '-':
			next.done(nil, errReply)
		case string(line) == "$"+strconv.Itoa(*valueBytes)+"\r\n":
			_, err = io.ReadFull(reader, buffer)
			next.done(buffer[:*valueBytes], err)
		default:
			next.done(nil, nil)
		}
	}
}
