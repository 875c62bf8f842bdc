package mirror

import (
	"bytes"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/korimo/quoreg/internal/protocol/wire"
)

func TestEntryIsNoAnswerDuringItsOverwrite(t *testing.T) {
	writer := startWriter(t)
	reader := openReader(t, writer.Address())
	writer.Insert(writer.Generation(), newQuery("b"), newRecord("b", 1, 8))
	slot, _ := writer.find([]byte("b"), xxhash.Sum64String("b"), new(entry))
	others := bytes.Repeat(newQuery("a"), chunkLength)
	for _, expected := range []bool{false, true} {
		getEntrySequence(writer.getTail(*slot)).Add(1)
		expectAnswered(t, reader, valueRequest, others, true)
		expectAnswered(t, reader, valueRequest, append(newQuery("b"), others...), expected)
		expectAnswered(t, reader, valueRequest, append(bytes.Clone(others), newQuery("b")...), expected)
		expectAnswered(t, reader, wire.RequestHeader{StampHash: testStampHash}, newQuery("b"), expected)
	}
}

func TestOverwriteOfAnotherNameCausesNoMiss(t *testing.T) {
	writer := startWriter(t)
	reader, isDone := openReader(t, writer.Address()), make(chan struct{})
	writer.Insert(writer.Generation(), newQuery("b"), newRecord("b", 1, 800))
	go func() {
		defer close(isDone)
		for counter := uint64(2); counter < 100_000; counter++ {
			writer.Update(newRecord("b", counter, 800))
		}
	}()
	defer func() { <-isDone }()
	for isLast := false; !isLast; {
		select {
		case <-isDone:
			isLast = true
		default:
		}
		expectAnswered(t, reader, valueRequest, newQuery("a"), true)
	}
}
