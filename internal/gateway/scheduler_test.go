package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// generateExchange returns a random command with the reply that sequential execution on values gives.
func generateExchange(random *rand.Rand, values map[string]string) exchange {
	name := strconv.Itoa(random.IntN(1 << random.IntN(10)))
	value, exists := values[name]
	count, bulk := ":0\r\n", "$-1\r\n"
	if exists {
		count, bulk = ":1\r\n", resptest.EncodeBulk(value)
	}
	switch random.IntN(8) {
	case 0:
		delete(values, name)
		return exchange{"DEL " + name, count}
	case 1:
		return exchange{"EXISTS " + name, count}
	case 2:
		values[name] = value
		return exchange{"QUOREG.CREATE " + name, resp.OK}
	case 3, 4:
		values[name] = strings.Repeat(strconv.Itoa(random.Int()), 1<<random.IntN(8))
		return exchange{"SET " + name + " " + values[name], resp.OK}
	}
	return exchange{"GET " + name, bulk}
}

func TestPipelineEqualsSequentialExecution(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, values := rand.New(rand.NewPCG(seed, 0)), make(map[string]string)
			exchanges := make([]exchange, 20_000)
			for index := range exchanges {
				exchanges[index] = generateExchange(random, values)
			}
			checkPipeline(t, Config{}, exchanges)
		})
	}
}

// expectCall returns the next held call, whose operations must be the expected ones.
func (b *memoryBackend) expectCall(t *testing.T, expected ...string) *coordinator.Call {
	t.Helper()
	select {
	case held := <-b.heldCalls:
		var actual []string
		for index := range held.Operations {
			if operation := &held.Operations[index]; isWriteKind(operation.Kind) {
				actual = append(actual, fmt.Sprintf("put %s %s", operation.Name, operation.Value))
			} else {
				actual = append(actual, "get "+operation.Name)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("operations = %q, expected %q", actual, expected)
		}
		return held
	case <-time.After(time.Minute):
		t.Fatalf("timeout while waiting for a call with operations %q", expected)
		return nil
	}
}

func TestHotNameSharesOperationsAndDefersNoOtherName(t *testing.T) {
	backend := newHoldingBackend()
	client := connectClient(t, startServer(t, Config{Backend: backend}))
	client.SendBytes("GET hot\nGET hot\nSET hot 1\nGET hot\nSET hot 2\nGET a\nSET b 3\n")
	reads, otherWrite := backend.expectCall(t, "get hot", "get a"), backend.expectCall(t, "put b 3")
	backend.executeCall(reads)
	backend.executeCall(backend.expectCall(t, "put hot 2"))
	backend.executeCall(otherWrite)
	client.ExpectReplies("$-1\r\n", "$-1\r\n", resp.OK, "$1\r\n1\r\n", resp.OK, "$-1\r\n", resp.OK)
}

// R7: a read must not share an operation that was submitted before the read arrived.
func TestLaterReadDoesNotShareSubmittedOperation(t *testing.T) {
	backend := newHoldingBackend()
	client := connectClient(t, startServer(t, Config{Backend: backend}))
	client.SendBytes("SET a 1\n")
	write := backend.expectCall(t, "put a 1")
	client.SendBytes("GET a\nGET b\n")
	otherRead := backend.expectCall(t, "get b")
	backend.executeCall(write)
	read := backend.expectCall(t, "get a")
	if read.Deadline <= otherRead.Deadline {
		t.Errorf("deadline of the deferred read = %v, expected one after %v", read.Deadline, otherRead.Deadline)
	}
	backend.values["a"] = "2" // The write of another client.
	backend.executeCall(read)
	backend.executeCall(otherRead)
	client.ExpectReplies(resp.OK, "$1\r\n2\r\n", "$-1\r\n")
}

func TestDeferredWriteKeepsItsDeadline(t *testing.T) {
	backend := newHoldingBackend()
	client := connectClient(t, startServer(t, Config{Backend: backend}))
	client.SendBytes("GET a\nSET a 1\n")
	read := backend.expectCall(t, "get a")
	expected := read.Deadline
	backend.executeCall(read)
	write := backend.expectCall(t, "put a 1")
	if write.Deadline != expected || expected == 0 {
		t.Errorf("deadline of the deferred write = %v, expected the nonzero deadline %v", write.Deadline, expected)
	}
	backend.executeCall(write)
}

func TestLargeResultsAreFetchedWhenTheirRepliesAreDue(t *testing.T) {
	const nameCount = 100
	backend := newMemoryBackend()
	var exchanges []exchange
	for index := range nameCount {
		name := fmt.Sprintf("%04d", index)
		backend.values[name] = strings.Repeat(name, register.MaxValueBytes/len(name))
		exchanges = append(exchanges, exchange{"GET " + name, "$1048576\r\n" + name}, exchange{"DEL " + name, ":1\r\n"})
	}
	checkPipeline(t, Config{Backend: backend}, exchanges)
}
