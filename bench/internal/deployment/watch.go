package deployment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/redis/go-redis/v9"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/target"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

const (
	keyspacePrefix    = "__keyspace@0__:"
	snapshotBatchSize = 1000
)

var errWatchOfNames = errors.New("the selection has names, expected a prefix")

// Watch implements target.Watchable with a linearizable range, and then a watch from its revision.
func (e etcdTarget) Watch(ctx context.Context, _ int, selection target.Selection, handle func([]quoreg.Event)) error {
	if len(selection.Names) > 0 {
		return errWatchOfNames
	}
	snapshot, err := e.client.Get(ctx, selection.Prefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	events := []quoreg.Event{{Kind: quoreg.EventSnapshot}}
	for _, entry := range snapshot.Kvs {
		events = append(events, quoreg.Event{Kind: quoreg.EventPut, Name: string(entry.Key), Value: entry.Value})
	}
	responses := e.client.Watch(ctx, selection.Prefix, clientv3.WithPrefix(),
		clientv3.WithRev(snapshot.Header.Revision+1))
	handle(append(events, quoreg.Event{Kind: quoreg.EventSynced}))
	for response := range responses {
		if err := response.Err(); err != nil {
			return err
		}
		events = events[:0]
		for _, change := range response.Events {
			event := quoreg.Event{Kind: quoreg.EventPut, Name: string(change.Kv.Key), Value: change.Kv.Value}
			if change.Type == clientv3.EventTypeDelete {
				event.Kind = quoreg.EventDelete
			}
			events = append(events, event)
		}
		handle(events)
	}
	return errors.Join(errors.New("the watch has ended"), ctx.Err())
}

// valkeyTarget adds watches to the primary. A keyspace notification has no value, so it reads the notified names.
type valkeyTarget struct{ target.RESP }

// Watch implements target.Watchable. The prefix must have no special character of a glob.
func (v valkeyTarget) Watch(
	ctx context.Context, index int, selection target.Selection, handle func([]quoreg.Event),
) error {
	if len(selection.Names) > 0 {
		return errWatchOfNames
	}
	session, err := v.OpenSession(ctx, index)
	if err != nil {
		return err
	}
	defer session.Close()
	reader := notifiedReader{session: session, handle: handle, lastStamps: map[string][8]byte{}}
	pattern := selection.Prefix + "*"
	commands := resp.AppendBulkArray(nil, "PSUBSCRIBE", keyspacePrefix+pattern)
	var names []string
	return v.Subscribe(ctx, index, commands, func(messages []target.Message) error {
		names = names[:0]
		for _, message := range messages {
			if message.Payload != nil {
				names = append(names, string(bytes.TrimPrefix(message.Channel, []byte(keyspacePrefix))))
			} else if err := v.deliverSnapshot(ctx, pattern, &reader); err != nil {
				return err
			}
		}
		return reader.deliverValues(names)
	})
}

func (v valkeyTarget) deliverSnapshot(ctx context.Context, pattern string, reader *notifiedReader) error {
	client := redis.NewClient(&redis.Options{Addr: v.Addresses[0], TLSConfig: v.TLS})
	defer client.Close()
	// Notifications are off until the first watch, so that no other measurement pays for them.
	if err := client.ConfigSet(ctx, "notify-keyspace-events", "K$").Err(); err != nil {
		return fmt.Errorf("CONFIG SET: %w", err)
	}
	names, err := client.Keys(ctx, pattern).Result()
	if err != nil {
		return fmt.Errorf("KEYS %s: %w", pattern, err)
	}
	reader.handle([]quoreg.Event{{Kind: quoreg.EventSnapshot}})
	for batch := range slices.Chunk(names, snapshotBatchSize) {
		if err := reader.deliverValues(batch); err != nil {
			return err
		}
	}
	reader.handle([]quoreg.Event{{Kind: quoreg.EventSynced}})
	return nil
}

// notifiedReader converts names to events with MGET.
type notifiedReader struct {
	session target.Session
	handle  func([]quoreg.Event)
	events  []quoreg.Event
	// lastStamps holds the start of each delivered value, which has its version. Two notifications can read the same.
	lastStamps map[string][8]byte
}

func (r *notifiedReader) deliverValues(names []string) error {
	if len(names) == 0 {
		return nil
	}
	r.events = r.events[:0]
	for index, result := range r.session.Read(names) {
		if result.Err != nil {
			return result.Err
		}
		if stamp := [8]byte(result.Value); stamp != r.lastStamps[names[index]] {
			r.lastStamps[names[index]] = stamp
			r.events = append(r.events, quoreg.Event{Kind: quoreg.EventPut, Name: names[index], Value: result.Value})
		}
	}
	r.handle(r.events)
	return nil
}
