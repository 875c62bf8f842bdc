package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/admin/jsonlines"
	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/protocol/selector"
)

const (
	// watchBufferBytes is the size of the events that are printed with one write.
	watchBufferBytes   = 256 << 10
	stallCheckInterval = 2 * time.Second
)

type watchCommand struct {
	Names    []rawArgument `arg:"" optional:"" help:"Names to watch."`
	Prefixes []rawArgument `name:"prefix" sep:"none" env:"-" placeholder:"PREFIX" help:"Watch the names that begin with this. It may be repeated, and an empty one watches every name."`
	clientFlags
	outputFlags
}

func (*watchCommand) Help() string {
	return "Prints the line snapshot, the current values, the line synced, and then each change until it is " +
		"interrupted. A line has set or del, the name, the timestamp in Unix microseconds and the value, separated " +
		"by tabs, and quoted unless they are printable. With --json, each line is an object. If the output is read " +
		"slowly, it has only the latest version of each name."
}

// Validate is called by kong, so that an invalid name is reported even if no node answers.
func (c *watchCommand) Validate() error {
	if len(c.Names)+len(c.Prefixes) == 0 {
		return fmt.Errorf("expected a name or --prefix; --prefix=%q watches every name", "")
	}
	for _, key := range c.listSelectors() {
		if err := key.Validate(); err != nil {
			return err
		}
	}
	return nil
}

func (c *watchCommand) listSelectors() (selectors []watch.Selector) {
	for _, name := range c.Names {
		selectors = append(selectors, watch.Selector{Name: string(name)})
	}
	for _, prefix := range c.Prefixes {
		selectors = append(selectors, watch.Selector{Name: string(prefix), IsPrefix: true})
	}
	return selectors
}

// removeCoveredSelectors omits those that another prefix covers: a name has an event for each matching selector.
func removeCoveredSelectors(selectors []watch.Selector) []watch.Selector {
	var prefixes selector.Set[watch.Selector]
	for _, key := range selectors {
		if key.IsPrefix {
			prefixes.Put(key, key)
		}
	}
	return slices.DeleteFunc(selectors, func(key watch.Selector) bool {
		matches := prefixes.AppendMatches(nil, key.Name)
		return slices.ContainsFunc(matches, func(prefix watch.Selector) bool { return prefix != key })
	})
}

func (c *watchCommand) Run(ctx context.Context, logger *slog.Logger) error {
	for _, key := range c.listSelectors() {
		printPatternHint(os.Stderr, key.Name)
	}
	cluster, err := c.connectCoordinator(ctx, c.Timeout, c.Zone)
	if err != nil {
		return err
	}
	defer cluster.Close()
	engine := watch.NewEngine(cluster, watch.Config{})
	defer engine.Close()
	ready := make(chan struct{}, 1)
	watcher := engine.NewWatcher(func() {
		select {
		case ready <- struct{}{}:
		default:
		}
	})
	if err := watcher.Add(removeCoveredSelectors(c.listSelectors())...); err != nil {
		return err
	}
	go logStalls(ctx, engine, logger)
	err = c.printEvents(ctx, watcher, ready, bulk.NewCancelableWriter(ctx, os.Stdout))
	if ctx.Err() != nil { // A signal is the normal end of a watch.
		return nil
	}
	return err
}

// logStalls tells an outage from a period without changes, until ctx ends.
func logStalls(ctx context.Context, engine *watch.Engine, logger *slog.Logger) {
	for previousCount := 0; ctx.Err() == nil; {
		time.Sleep(stallCheckInterval)
		count := engine.Stats().StalledGroupCount
		switch count {
		case previousCount:
		case 0:
			logger.Info("all watched groups report changes")
		default:
			logger.Warn("waiting for groups in which fewer than 3 members report changes", "group_count", count)
		}
		previousCount = count
	}
}

func (c *watchCommand) printEvents(
	ctx context.Context, watcher *watch.Watcher, ready <-chan struct{}, output io.Writer,
) (err error) {
	var events []watch.Event
	var lines []byte
	for {
		if events, err = watcher.Take(events[:0], watchBufferBytes); err != nil {
			return fmt.Errorf("watch has ended: %w", err)
		}
		if len(events) == 0 {
			select {
			case <-ready:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		lines = lines[:0]
		for index := range events {
			lines = c.appendEvent(lines, &events[index])
		}
		if _, err := output.Write(lines); err != nil {
			return err
		}
	}
}

func (c *watchCommand) appendEvent(line []byte, event *watch.Event) []byte {
	if c.JSON {
		return jsonlines.AppendEvent(line, event)
	}
	line = append(line, event.Kind.String()...)
	if event.Kind == watch.EventPut || event.Kind == watch.EventDelete {
		line = append(appendQuotedIfNeeded(append(line, '\t'), event.Name), '\t')
		line = strconv.AppendUint(line, event.Timestamp(), 10)
	}
	if event.Kind == watch.EventPut {
		line = appendQuotedIfNeeded(append(line, '\t'), string(event.Value))
	}
	return append(line, '\n')
}
