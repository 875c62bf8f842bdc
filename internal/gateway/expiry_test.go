package gateway

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// futureMilliseconds is in the year 2100.
const futureMilliseconds = 4_102_444_800_000

// expiringState is the state of a name in a sequential execution.
type expiringState struct {
	exists    bool
	value     string
	timestamp uint64
	deadline  int // deadline is the reply to PEXPIRETIME for a name that exists.
}

// generateWrite returns a write with its reply, and applies it to s.
func (s *expiringState) generateWrite(random *rand.Rand, name int, timestamp uint64) exchange {
	written := expiringState{exists: true, value: fmt.Sprint(timestamp), deadline: timeToLiveWithoutExpiry}
	var option string
	switch random.IntN(3) {
	case 0:
		written.deadline = futureMilliseconds + random.IntN(1000)
		option = fmt.Sprint(" PXAT ", written.deadline)
	case 1:
		written.exists, option = false, " EXAT 1"
	}
	if random.IntN(2) == 0 {
		*s = written // The memoryBackend gives a Put the lowest version.
		return exchange{fmt.Sprintf("SET %d %s%s", name, written.value, option), resp.OK}
	}
	request := fmt.Sprintf("QUOREG.SETAT %d %d %s%s", name, timestamp, written.value, option)
	if timestamp < s.timestamp {
		return exchange{request, ":0\r\n"}
	}
	*s, s.timestamp = written, timestamp
	return exchange{request, ":1\r\n"}
}

func (s *expiringState) generateExchange(random *rand.Rand, name int, timestamp uint64) exchange {
	bulk, count, deadline := "$-1\r\n", ":0\r\n", timeToLiveOfAbsentName
	if s.exists {
		bulk, count, deadline = resptest.EncodeBulk(s.value), ":1\r\n", s.deadline
	}
	switch random.IntN(10) {
	case 0, 1:
		return exchange{fmt.Sprint("GET ", name), bulk}
	case 2, 3:
		return exchange{fmt.Sprint("PEXPIRETIME ", name), fmt.Sprintf(":%d\r\n", deadline)}
	case 4:
		s.exists = false
		return exchange{fmt.Sprint("DEL ", name), count}
	case 5:
		if !s.exists {
			s.exists, s.value, s.deadline = true, "", timeToLiveWithoutExpiry
		}
		return exchange{fmt.Sprint("QUOREG.CREATE ", name), resp.OK}
	}
	return s.generateWrite(random, name, timestamp)
}

func TestExpiringPipelineEqualsSequentialExecution(t *testing.T) {
	random, exchanges := rand.New(rand.NewPCG(1, 0)), make([]exchange, 10_000)
	var states [64]expiringState
	for index := range exchanges {
		name := random.IntN(1 << random.IntN(7))
		timestamp := testTimestamp + uint64(index+random.IntN(16)*len(exchanges)+index/4*len(exchanges))
		exchanges[index] = states[name].generateExchange(random, name, timestamp)
	}
	checkPipeline(t, Config{}, exchanges)
}

func TestExpiringWritesOfOneNameShareAnOperation(t *testing.T) {
	backend := newHoldingBackend()
	client := connectClient(t, startServer(t, Config{Backend: backend}))
	client.SendBytes("SETEX a 9000 1\nGET a\nSET a 2\nPTTL a\nPSETEX a 5000 3\nPEXPIRETIME a\nGET a\n")
	write := backend.expectCall(t, "put a 3")
	if actual, expected := write.Operations[0].Expiry, abd.ExpireAfter(5_000_000); actual != expected {
		t.Errorf("expiry of the operation = %d, expected %d", actual, expected)
	}
	write.Operations[0].Expiry = abd.ExpireAt(futureMilliseconds * 1000) // The members' clocks decide the deadline.
	backend.executeCall(write)
	client.ExpectReplies(resp.OK, "$1\r\n1\r\n", resp.OK, ":-1\r\n", resp.OK,
		fmt.Sprintf(":%d\r\n", futureMilliseconds), "$1\r\n3\r\n")
}

func TestReadsOfTheDeadlineAndTheTimestampShareAnOperation(t *testing.T) {
	backend := newHoldingBackend()
	server := startServer(t, Config{Backend: backend, Timeout: time.Minute})
	client := connectClient(t, server)
	large := strings.Repeat("v", 2*maxSmallValueBytes)
	backend.values["a"], backend.deadlines["a"] = large, futureMilliseconds*1000
	client.SendBytes("GET a\nEXISTS a\nQUOREG.GETAT a\nPEXPIRETIME a\n" +
		"SET a 1\nQUOREG.GETAT a\nGET a\nSET a 2\nQUOREG.GETAT a\n")
	for _, expected := range []string{"get a", "put a 1", "put a 2"} {
		backend.executeCall(backend.expectCall(t, expected))
	}
	const header = "*2\r\n:0\r\n" // The memoryBackend has no tags.
	client.ExpectReplies(resptest.EncodeBulk(large), ":1", header+resptest.EncodeBulk(large),
		fmt.Sprint(":", futureMilliseconds), resp.OK, header+"$1\r\n1", "$1\r\n1", resp.OK, header+"$1\r\n2")
	waitUntil(t, "the result is released", func() bool { return server.budgets.results.usedBytes.Load() == 0 })
}

// The gateway's clock may be wrong, so it neither returns such a value nor deletes it.
func TestReadAfterTheDeadlineOfItsWriteAsksTheMembers(t *testing.T) {
	for _, write := range []string{"SET a 1 EXAT 1", fmt.Sprintf("QUOREG.SETAT a %d 1 PX 1", testTimestamp)} {
		backend := newHoldingBackend()
		client := connectClient(t, startServer(t, Config{Backend: backend}))
		client.SendBytes(write + "\nGET a\n")
		backend.executeCall(backend.expectCall(t, "put a 1"))
		if reply := client.ReadReply(); strings.HasPrefix(reply, "-") {
			t.Fatalf("reply to %q = %q, expected no error", write, reply)
		}
		backend.executeCall(backend.expectCall(t, "get a"))
		client.ExpectReplies("$-1\r\n")
	}
}

func TestPutWithoutExpiryIsNotRefusedWithALaterExpiringOne(t *testing.T) {
	for _, refusal := range []error{register.ErrNoSpace, register.ErrInvalidArgument} {
		backend := newHoldingBackend()
		client := connectClient(t, startServer(t, Config{Backend: backend, Timeout: time.Minute}))
		refuseCall := func(expected string) {
			held := backend.expectCall(t, expected)
			held.Operations[0].Err = refusal
			held.Done()
		}
		client.SendBytes("SET a 1\nSET a 2 EX 5\nGET a\n")
		refuseCall("put a 2")
		backend.executeCall(backend.expectCall(t, "put a 1"))
		client.ExpectReplies(resp.OK)
		refuseCall("put a 2")
		backend.executeCall(backend.expectCall(t, "get a"))
		client.ExpectReplies("-ERR "+refusal.Error(), "$1\r\n1\r\n")
	}
}

func TestWriteThatWaitsForACloseKeepsItsDeadline(t *testing.T) {
	backend, clock := newHoldingBackend(), &shiftedClock{}
	server := startServerWithClock(t, Config{Backend: backend, Timeout: time.Hour}, clock)
	client, socket := connectAndGetSocket(t, server)
	client.SendBytes("SET a 1 EX 5\n")
	deferred := backend.expectCall(t, "put a 1")
	reportLateRead(t, server, socket)
	if !deferred.IsAbandoned(true) {
		deferred.Done() // The shutdown waits for it.
		t.Fatal("IsAbandoned(true) = false during a deferral, expected true")
	}
	clock.advance(lateReadDelay + time.Second)
	expected := abd.ExpireAt(futureMilliseconds * 1000) // The query has converted the TTL.
	deferred.Operations[0].Expiry, deferred.Operations[0].Err = expected, coordinator.ErrAbandoned
	deferred.Done()
	repeated := backend.expectCall(t, "put a 1")
	if actual := repeated.Operations[0].Expiry; actual != expected {
		t.Errorf("expiry of the repeated write = %d, expected %d", actual, expected)
	}
	backend.executeCall(repeated)
}

func TestExpiryArguments(t *testing.T) {
	setAt := fmt.Sprintf("QUOREG.SETAT a %d 1 ", testTimestamp)
	const alternative = " is not supported: a value and its deadline are one version"
	checkPipeline(t, Config{}, []exchange{
		{"SET a 1 EX", "-ERR syntax error\r\n"},
		{"SET a 1 EX x PX 5", "-ERR syntax error\r\n"},
		{"SET a 1 EX 5 KEEPTTL", "-ERR syntax error\r\n"},
		{"SET a 1 EX 05", "-ERR value is not an integer or out of range\r\n"},
		{"SET a 1 EX 0", "-ERR invalid expire time in 'set' command\r\n"},
		{"SETEX a 9223372036854776 1", "-ERR invalid expire time in 'setex' command\r\n"},
		{"PSETEX a 9223372036854775807 1", "-ERR invalid expire time in 'psetex' command\r\n"},
		{"SETEX a 1", "-ERR wrong number of arguments for 'setex' command\r\n"},
		{setAt + "PX -1", "-ERR invalid expire time in 'quoreg.setat' command\r\n"},
		{setAt + "5000", "-ERR syntax error\r\n"},
		{setAt + "NX", "-ERR QUOREG.SETAT with NX is not supported: it needs read-modify-write"},
		{"SET a 1 EX 5 NX", "-ERR SET with NX is not supported: it needs read-modify-write"},
		{"SET a 1 keepttl", "-ERR SET with KEEPTTL" + alternative},
		{"EXPIRE a 5", "-ERR EXPIRE" + alternative},
		{"PERSIST a", "-ERR PERSIST" + alternative},
		{"EXISTS a", ":0\r\n"},
		{setAt + "px 4000000000000", ":1\r\n"},
		{"PEXPIRETIME a", fmt.Sprintf(":%d\r\n", testTimestamp/1000+4_000_000_000_000)},
		{"SET a 1 pxat 1 PXAT 4102444800500", resp.OK},
		{"EXPIRETIME a", ":4102444801\r\n"},
		{"SET a 1 PXAT 9223372036854775807", resp.OK},
		{"PEXPIRETIME a", fmt.Sprintf(":%d\r\n", register.MaxDeadline/1000)},
		{"COMMAND INFO setex", "*1\r\n*10\r\n$5\r\nsetex\r\n:4\r\n*1\r\n$5\r\nwrite\r\n:1\r\n:1\r\n:1\r\n"},
		{"COMMAND INFO quoreg.setat",
			"*1\r\n*10\r\n$12\r\nquoreg.setat\r\n:-4\r\n*1\r\n$5\r\nwrite\r\n:1\r\n:1\r\n:1\r\n"},
	})
}

func TestDeadlinesAreRoundedAsInValkey(t *testing.T) {
	const now = 10_000_900
	for _, testCase := range []struct {
		kind               replyKind
		deadline, expected int
	}{
		{replyTTLMilliseconds, 11_499_100, 1499}, {replyTTLMilliseconds, 9_000_000, 0},
		{replyTTLSeconds, 11_499_999, 1}, {replyTTLSeconds, 11_500_000, 2}, {replyTTLSeconds, 1, 0},
		{replyDeadlineMilliseconds, 11_499_999, 11_499}, {replyDeadlineSeconds, 11_500_000, 12},
	} {
		if actual := testCase.kind.convertDeadline(uint64(testCase.deadline), now); actual != testCase.expected {
			t.Errorf("convertDeadline(%d, %d) of reply kind %d = %d, expected %d",
				testCase.deadline, now, testCase.kind, actual, testCase.expected)
		}
	}
}
