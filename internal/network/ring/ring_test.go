package ring

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"runtime"
	"testing"

	"pgregory.net/rapid"

	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const capacityBytes = 256

func newRing(maxBacklogBytes int) (*Writer, *Reader) {
	memory := make([]byte, HeaderBytes+capacityBytes)
	return NewWriter(memory, maxBacklogBytes), NewReader(memory)
}

func TestAcceptedFramesArriveOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writer, reader := newRing(2 * capacityBytes)
		var expected [][]byte
		readFrames := func(t *rapid.T) {
			err := reader.ReadFrames(func(frame []byte) error {
				if len(expected) == 0 || !bytes.Equal(frame, expected[0]) {
					t.Fatalf("frame = %x, expected the first of %x", frame, expected)
				}
				expected = expected[1:]
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"send": func(t *rapid.T) {
				pattern := rapid.SliceOfN(rapid.Byte(), 0, 7).Draw(t, "pattern")
				frame := bytes.Repeat(pattern, rapid.IntRange(0, capacityBytes/2).Draw(t, "count"))
				if writer.Send(frame[:len(frame)/3], frame[len(frame)/3:]) {
					expected = append(expected, frame)
				} else if unpublishedBytes := writer.CountUnpublishedBytes(); unpublishedBytes < 2*capacityBytes {
					t.Fatalf("dropped a frame with only %d unpublished bytes", unpublishedBytes)
				}
			},
			"publish": func(*rapid.T) { writer.Publish() },
			"read":    readFrames,
		})
		for isBlocked := true; isBlocked; isBlocked = reader.IsWriterBlocked() {
			writer.Publish()
			readFrames(t)
		}
		if len(expected) > 0 || reader.HasInput() {
			t.Fatalf("%d frames did not arrive", len(expected))
		}
	})
}

func TestConcurrentReaderSeesWholeFrames(t *testing.T) {
	const frameCount = 50_000
	writer, reader := newRing(1)
	go func() {
		for index := uint32(0); index < frameCount || writer.CountUnpublishedBytes() > 0; runtime.Gosched() {
			frame := bytes.Repeat(binary.LittleEndian.AppendUint32(nil, index), 1+rand.N(capacityBytes/3))
			if index < frameCount && writer.Send(nil, frame) {
				index++
			}
			writer.Publish()
		}
	}()
	for index := uint32(0); index < frameCount; runtime.Gosched() {
		testkit.RequireNoError(t, reader.ReadFrames(func(frame []byte) error {
			expected := bytes.Repeat(binary.LittleEndian.AppendUint32(nil, index), max(len(frame)/4, 1))
			if !bytes.Equal(frame, expected) {
				t.Fatalf("frame %d = %x, expected %x", index, frame, expected)
			}
			index++
			return nil
		}))
	}
}

func TestEmptyRingReusesItsFirstBytes(t *testing.T) {
	writer, reader := newRing(1)
	for range capacityBytes {
		writer.Send(nil, []byte("frame"))
		writer.Publish()
		testkit.RequireNoError(t, reader.ReadFrames(func([]byte) error { return nil }))
	}
	if actual := len(bytes.TrimRight(writer.data, "\x00")); actual != lengthBytes+len("frame") {
		t.Errorf("used bytes = %d, expected those of one frame", actual)
	}
}

func TestReaderRefusesAnOversizedFrame(t *testing.T) {
	writer, reader := newRing(1)
	writer.Send(nil, make([]byte, wire.MaxFrameBytes+1))
	writer.Publish()
	if err := reader.ReadFrames(func([]byte) error { return nil }); !errors.Is(err, wire.ErrMalformed) {
		t.Errorf("ReadFrames = %v, expected %v", err, wire.ErrMalformed)
	}
}
