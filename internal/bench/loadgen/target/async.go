package target

import (
	"context"
	"sync"

	"github.com/korimo/quoreg"
)

// AsyncClients is a Target that calls GetAsync or PutEntryAsync once per name. A request ends with its last callback,
// so each operation is given the latency of the slowest one.
type AsyncClients struct{ Clients }

// OpenSession implements Target.
func (c AsyncClients) OpenSession(_ context.Context, index int) (Session, error) {
	return &asyncSession{client: c.Clients[index%len(c.Clients)]}, nil
}

// Divide implements Divisible.
func (c AsyncClients) Divide() (parts []Target) {
	for _, client := range c.Clients {
		parts = append(parts, AsyncClients{Clients{client}})
	}
	return parts
}

// asyncSession reuses one callback and one value buffer for each index of a request.
type asyncSession struct {
	client         *quoreg.Client
	pending        sync.WaitGroup
	results        []quoreg.Result
	failures       []error
	readCallbacks  []func(value []byte, err error)
	writeCallbacks []func(err error)
}

func (s *asyncSession) Read(names []string) []quoreg.Result {
	for index := len(s.results); index < len(names); index++ {
		s.results = append(s.results, quoreg.Result{})
		s.readCallbacks = append(s.readCallbacks, func(value []byte, err error) {
			s.results[index] = quoreg.Result{Value: append(s.results[index].Value[:0], value...), Err: err}
			s.pending.Done()
		})
	}
	s.pending.Add(len(names))
	for index, name := range names {
		s.client.GetAsync(name, s.readCallbacks[index])
	}
	s.pending.Wait()
	return s.results[:len(names)]
}

func (s *asyncSession) Write(entries []quoreg.Entry) []error {
	for index := len(s.failures); index < len(entries); index++ {
		s.failures = append(s.failures, nil)
		s.writeCallbacks = append(s.writeCallbacks, func(err error) {
			s.failures[index] = err
			s.pending.Done()
		})
	}
	s.pending.Add(len(entries))
	for index := range entries {
		s.client.PutEntryAsync(entries[index], s.writeCallbacks[index])
	}
	s.pending.Wait()
	return s.failures[:len(entries)]
}

func (*asyncSession) Close() {}
