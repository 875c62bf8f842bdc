package mirror_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/network/mirror/mirrortest"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestEntryIsNoAnswerDuringItsOverwrite(t *testing.T) {
	n := startNode(t)
	n.commit(newRecord("b", 1, 8))
	for _, expected := range []bool{false, true} {
		n.AdvanceCellSequence("b")
		n.expectAnswered(n.newRead("a"), true)
		n.expectAnswered(n.newRead("b", "a"), expected)
		n.expectAnswered(n.newRead("a", "b"), expected)
		n.expectAnswered(wire.Section{StampHash: testStampHash, Body: n.newRead("b").Body}, expected)
	}
}

// readDuring calls read repeatedly while change runs on another goroutine, and once afterward.
func readDuring(change, read func()) {
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		change()
	}()
	defer func() { <-isDone }()
	for isLast := false; !isLast; read() {
		select {
		case <-isDone:
			isLast = true
		default:
		}
	}
}

func TestChangesOfOtherNamesCauseNoMiss(t *testing.T) {
	n := startNode(t)
	readDuring(func() {
		for number := range 9000 {
			for counter := range uint64(5) {
				n.merge(newRecord(formatName(number), 1+counter, int(counter%2*800)))
			}
		}
	}, func() { n.expectAnswered(n.newRead("a"), true) })
}

// Two names exchange their cells, and the bank is replaced repeatedly.
func TestConcurrentChangeIsNeverTornOrMissed(t *testing.T) {
	n := startNode(t)
	n.commit(newRecord("b", 1, 8))
	var committedCounter atomic.Uint64
	section, lastCounter, answerCount := n.newRead("a"), uint64(1), 0
	readDuring(func() {
		for counter := uint64(2); counter < 300_000; counter++ {
			n.merge(newRecord("a", counter, int(counter/2%2*800)))
			committedCounter.Store(counter)
			n.merge(newRecord("b", counter, int(counter/2%2*800)))
			if counter%30_000 == 0 {
				n.SetUsage(mirror.Usage{})
				n.commit(nil)
			}
		}
	}, func() {
		minCounter := max(lastCounter, committedCounter.Load())
		answer, isAnswered := n.Answer(section)
		if !isAnswered {
			return
		}
		counter, value := wire.Answer(answer).Tag().Counter, wire.Answer(answer).Value()
		if counter < minCounter || bytes.Count(value, []byte{byte(counter)}) != wire.Answer(answer).ValueLength() {
			t.Fatalf("torn or stale answer after counter %d: counter %d has value %x", minCounter, counter, value)
		}
		lastCounter, answerCount = counter, answerCount+1
	})
	if lastCounter != committedCounter.Load() {
		t.Errorf("last of %d answers has counter %d, expected %d", answerCount, lastCounter, committedCounter.Load())
	}
}

// A Reader that races with the reuse of a bank can see any bytes.
func TestArbitraryBankCausesNoPanic(t *testing.T) {
	n := startNode(t)
	n.commitRange(0, 5000, 1, 8)
	content, indexBytes := n.GetBankContent()
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		for range 2000 {
			content[indexBytes+random.IntN(len(content)-indexBytes)] = byte(random.Uint32())
		}
		for number := range 5000 {
			n.Answer(n.newRead(formatName(number)))
		}
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // The index then has no empty slot.
	for number := range 100 {
		n.expectAnswered(n.newRead(formatName(number)), false)
	}
}

const lockPathVariable = "QUOREG_TEST_MIRROR_LOCK_PATH"

// A successor can use a data directory as soon as it has the lock, which the test therefore polls.
func TestMirrorOfAKilledProcessEndsBeforeItsLock(t *testing.T) {
	openLock := func(path string) int {
		descriptor, err := unix.Open(path, unix.O_CREAT|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
		testkit.RequireNoError(t, err)
		return descriptor
	}
	if path := os.Getenv(lockPathVariable); path != "" {
		testkit.RequireNoError(t, unix.Flock(openLock(path), unix.LOCK_EX))
		fmt.Println(startNode(t).Address().RegionName)
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}
	path := filepath.Join(t.TempDir(), "lock")
	lock := openLock(path)
	defer unix.Close(lock)
	fingerprint := newDirectory(t, 1, register.Hasher{}).GetFingerprint(0)
	section := wire.Section{StampHash: testStampHash, Body: wire.AppendQuery(nil, "a", fingerprint, 1, true)}
	for round := range 40 {
		owner := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		owner.Env = append(os.Environ(), lockPathVariable+"="+path, "GORACE=atexit_sleep_ms=0")
		input, err := owner.StdinPipe()
		testkit.RequireNoError(t, err)
		output, err := owner.StdoutPipe()
		testkit.RequireNoError(t, err)
		testkit.RequireNoError(t, owner.Start())
		address := mirror.Address{ID: testID}
		_, err = fmt.Fscanln(output, &address.RegionName)
		testkit.RequireNoError(t, err)
		relay := mirrortest.Open(t, address)
		if _, err := relay.Pool.OpenReader(mirror.Address{RegionName: address.RegionName, ID: testID + 1}); err == nil {
			t.Errorf("OpenReader accepted ID %d, expected only %d", testID+1, testID)
		}
		if _, isAnswered := relay.Answer(section); !isAnswered {
			t.Fatal("isAnswered = false while the owner runs")
		}
		if round%2 == 0 {
			testkit.RequireNoError(t, owner.Process.Kill())
		} else {
			testkit.RequireNoError(t, input.Close())
		}
		for unix.Flock(lock, unix.LOCK_EX|unix.LOCK_NB) != nil {
			testkit.RequireNoError(t, t.Context().Err())
		}
		if _, isAnswered := relay.Answer(section); isAnswered {
			t.Fatalf("isAnswered = true in round %d, after the owner has lost its lock", round)
		}
		_ = owner.Wait() // It reports the signal.
		testkit.RequireNoError(t, unix.Flock(lock, unix.LOCK_UN))
	}
}
