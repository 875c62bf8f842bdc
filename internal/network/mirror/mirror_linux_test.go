package mirror

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const (
	testID, testStampHash, testFingerprint = 1, 2, 3
	ownerVariable                          = "QUOREG_TEST_MIRROR_OWNER"
)

var valueRequest = wire.RequestHeader{Flags: wire.FlagValues, StampHash: testStampHash}

func newQuery(name string) wire.Query { return wire.AppendQuery(nil, name, testFingerprint, 1, true) }

// newRecord returns a record whose value repeats the low byte of counter.
func newRecord(name string, counter uint64, valueBytes int) register.Record {
	value := bytes.Repeat([]byte{byte(counter)}, valueBytes)
	return register.AppendRecord(nil, name, register.Tag{Counter: counter}, 0, value)
}

// startWriter returns a mirror that holds the name "a".
func startWriter(t *testing.T) *Writer {
	writer, err := NewWriter(platform.NewSharedMemory(), testID)
	testkit.RequireNoError(t, err)
	t.Cleanup(writer.Close)
	writer.Resume(testStampHash, false)
	writer.Insert(writer.Generation(), newQuery("a"), newRecord("a", 1, 8))
	return writer
}

func openReader(t *testing.T, address Address) *Reader {
	reader, err := OpenReader(platform.NewSharedMemory(), address)
	testkit.RequireNoError(t, err)
	t.Cleanup(reader.Close)
	return reader
}

func expectAnswered(t *testing.T, reader *Reader, request wire.RequestHeader, body []byte, expected bool) {
	t.Helper()
	if _, actual := reader.Answer(nil, &request, body); actual != expected {
		t.Fatalf("isAnswered = %t, expected %t", actual, expected)
	}
}

func TestAnswersFollowTheRecord(t *testing.T) {
	writer := startWriter(t)
	reader := openReader(t, writer.Address())
	writer.Insert(writer.Generation(), newQuery("absent"), nil)
	body := append(newQuery("absent"), newQuery("a")...)
	tombstone := register.AppendRecord(nil, "a", register.Tag{Counter: 5}, register.FlagTombstone, nil)
	for _, record := range []register.Record{newRecord("a", 2, 8), newRecord("a", 3, 500), newRecord("a", 4, 0), tombstone} {
		writer.Update(record)
		for flags, valueFlag := range map[wire.Flags]wire.AnswerFlags{wire.FlagValues: wire.AnswerHasValue, 0: 0} {
			expected := wire.AppendRecordAnswer(wire.AppendRecordAnswer(nil, nil, 0), record, valueFlag)
			actual, isAnswered := reader.Answer(nil, &wire.RequestHeader{Flags: flags, StampHash: testStampHash}, body)
			if !isAnswered || !bytes.Equal(actual, expected) {
				t.Errorf("answers = %x, %t, expected %x", actual, isAnswered, expected)
			}
		}
	}
	writer.Close()
	if frameCount, queryCount := writer.CountAnswers(); frameCount != 8 || queryCount != 16 {
		t.Errorf("CountAnswers() = %d, %d, expected 8, 16", frameCount, queryCount)
	}
}

func TestOtherRequestsAreLeftToTheNode(t *testing.T) {
	reader := openReader(t, startWriter(t).Address())
	expectAnswered(t, reader, valueRequest, newQuery("a"), true)
	expectAnswered(t, reader, wire.RequestHeader{StampHash: testStampHash + 1}, newQuery("a"), false)
	for _, body := range [][]byte{
		append(newQuery("a"), newQuery("unknown")...),
		wire.AppendQuery(nil, "a", testFingerprint+1, 1, true),
		append(newQuery("a"), 0),
		bytes.Repeat(newQuery("a"), wire.MaxBatchEntries+1),
	} {
		expectAnswered(t, reader, valueRequest, body, false)
	}
}

func TestChangesEndTheAnswers(t *testing.T) {
	for name, change := range map[string]func(*Writer){
		"suspended":      (*Writer).Suspend,
		"closed":         (*Writer).Close,
		"disabled":       func(w *Writer) { w.SetDisabled(true) },
		"other stamp":    func(w *Writer) { w.Resume(testStampHash+1, true) },
		"large value":    func(w *Writer) { w.Update(newRecord("a", 2, maxEntryBytes)) },
		"late insertion": insertUnderPreviousGeneration,
	} {
		t.Run(name, func(t *testing.T) {
			writer := startWriter(t)
			reader := openReader(t, writer.Address())
			change(writer)
			expectAnswered(t, reader, valueRequest, newQuery("a"), false)
			expectAnswered(t, reader, wire.RequestHeader{}, newQuery("a"), false)
		})
	}
}

func insertUnderPreviousGeneration(w *Writer) {
	generation := w.Generation()
	w.Resume(testStampHash, false)
	w.Insert(generation, newQuery("a"), newRecord("a", 1, 8))
}

func TestGrowthNeedsAReservation(t *testing.T) {
	writer := startWriter(t)
	reader, write := openReader(t, writer.Address()), wire.AppendQuery(nil, "a", testFingerprint, 1, false)
	request := wire.RequestHeader{StampHash: testStampHash, WriteBytes: uint32(len(newRecord("a", 1, 8)))}
	expectAnswered(t, reader, request, write, true)
	writer.SetReservation(15)
	request.WriteBytes += 10
	for _, expected := range []bool{true, false} {
		expectAnswered(t, reader, request, write, expected)
		if writer.NeedsReservation() == expected {
			t.Errorf("NeedsReservation() = %t after isAnswered = %t", expected, expected)
		}
	}
}

func TestFullMirrorStartsAgain(t *testing.T) {
	for _, valueBytes := range []int{0, 900} { // These exhaust the index and the space for entries.
		writer := startWriter(t)
		reader := openReader(t, writer.Address())
		for index := 0; writer.entryCount > 0; index++ {
			name := fmt.Sprint(index)
			writer.Insert(writer.Generation(), newQuery(name), newRecord(name, 1, valueBytes))
		}
		expectAnswered(t, reader, valueRequest, newQuery("a"), false)
		writer.Insert(writer.Generation(), newQuery("a"), newRecord("a", 2, 8))
		expectAnswered(t, reader, valueRequest, newQuery("a"), true)
	}
}

func TestConcurrentUpdateIsNeverTorn(t *testing.T) {
	writer := startWriter(t)
	reader, isDone := openReader(t, writer.Address()), make(chan struct{})
	go func() {
		defer close(isDone)
		for counter := uint64(2); counter < 300_000; counter++ {
			writer.Update(newRecord("a", counter, 800))
		}
	}()
	for isLast, lastCounter := false, uint64(0); !isLast; {
		select {
		case <-isDone:
			isLast = true
		default:
		}
		answer, isAnswered := reader.Answer(nil, &valueRequest, newQuery("a"))
		if !isAnswered && !isLast {
			continue
		}
		counter, value := wire.Answer(answer).Tag().Counter, wire.Answer(answer).Value()
		if counter < lastCounter || bytes.Count(value, []byte{byte(counter)}) != len(value) {
			<-isDone
			t.Fatalf("torn answer after counter %d: counter %d has value %x", lastCounter, counter, value)
		}
		lastCounter = counter
	}
}

// A Reader that races with the Writer can see any bytes.
func TestArbitraryEntriesAreNotAnswers(t *testing.T) {
	writer := startWriter(t)
	reader := openReader(t, writer.Address())
	_, _ = rand.NewChaCha8([32]byte{}).Read(writer.content[headerBytes:])
	for index := range 100 {
		expectAnswered(t, reader, valueRequest, newQuery(fmt.Sprint(index)), false)
	}
}

func TestMirrorOfAKilledProcessGivesNoAnswer(t *testing.T) {
	if os.Getenv(ownerVariable) != "" {
		fmt.Println(startWriter(t).Address().RegionName)
		_, _ = io.Copy(io.Discard, os.Stdin)
		return
	}
	owner := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	owner.Env = append(os.Environ(), ownerVariable+"=1")
	_, err := owner.StdinPipe()
	testkit.RequireNoError(t, err)
	output, err := owner.StdoutPipe()
	testkit.RequireNoError(t, err)
	testkit.RequireNoError(t, owner.Start())
	address := Address{ID: testID + 1}
	_, err = fmt.Fscanln(output, &address.RegionName)
	testkit.RequireNoError(t, err)
	if _, err := OpenReader(platform.NewSharedMemory(), address); err == nil {
		t.Errorf("OpenReader accepted ID %d, expected only %d", address.ID, testID)
	}
	address.ID = testID
	reader := openReader(t, address)
	expectAnswered(t, reader, valueRequest, newQuery("a"), true)
	testkit.RequireNoError(t, owner.Process.Kill())
	_ = owner.Wait() // It reports the signal.
	expectAnswered(t, reader, valueRequest, newQuery("a"), false)
}
