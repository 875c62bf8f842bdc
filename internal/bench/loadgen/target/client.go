package target

import (
	"context"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// Clients is a Target whose sessions share Go clients. A request for one name calls Get or PutEntry, and any other
// GetMany or PutMany.
type Clients []*quoreg.Client

// DialClients connects clientCount clients.
func DialClients(ctx context.Context, config quoreg.Config, clientCount int) (Clients, error) {
	var clients Clients
	for range clientCount {
		client, err := quoreg.Dial(ctx, config)
		if err != nil {
			clients.Close()
			return nil, err
		}
		clients = append(clients, client)
	}
	return clients, nil
}

// OpenSession implements Target.
func (c Clients) OpenSession(_ context.Context, index int) (Session, error) {
	return &clientSession{client: c[index%len(c)]}, nil
}

// Divide implements Divisible.
func (c Clients) Divide() (parts []Target) {
	for _, client := range c {
		parts = append(parts, Clients{client})
	}
	return parts
}

// GetClientStats implements Target.
func (c Clients) GetClientStats() report.ClientStats {
	var total quoreg.Stats
	for _, client := range c {
		total.Add(new(client.Stats()))
	}
	return report.ClientStats{
		ReadCount: total.ReadCount, OneRoundReadCount: total.OneRoundReadCount, WriteCount: total.WriteCount,
		FrameCount: total.FrameCount, HedgeCount: total.HedgeCount,
	}
}

// Close closes every client.
func (c Clients) Close() {
	for _, client := range c {
		client.Close()
	}
}

type clientSession struct {
	client  *quoreg.Client
	result  [1]quoreg.Result
	failure [1]error
}

func (s *clientSession) Read(names []string) []quoreg.Result {
	if len(names) != 1 {
		return s.client.GetMany(context.Background(), names)
	}
	s.result[0].Value, s.result[0].Err = s.client.Get(context.Background(), names[0])
	return s.result[:]
}

func (s *clientSession) Write(entries []quoreg.Entry) []error {
	if len(entries) != 1 {
		return s.client.PutMany(context.Background(), entries)
	}
	s.failure[0] = s.client.PutEntry(context.Background(), entries[0])
	return s.failure[:]
}

func (*clientSession) Close() {}
