package target

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/history"
)

// openScriptedSession connects to a server that sends replies and then ends its output.
func openScriptedSession(t *testing.T, config RESP, replies string) Session {
	t.Helper()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		if connection, err := listener.AcceptTCP(); err == nil {
			defer connection.Close()
			_, _ = io.WriteString(connection, "+PONG\r\n"+replies)
			_ = connection.CloseWrite()
			_, _ = io.Copy(io.Discard, connection)
		}
	}()
	config.Addresses, config.Timeout = []string{listener.Addr().String()}, time.Minute
	session, err := config.OpenSession(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(session.Close)
	return session
}

func TestWriteRepliesMapToOutcomes(t *testing.T) {
	const success, notApplied, unknown = history.OutcomeSuccess, history.OutcomeNotApplied, history.OutcomeUnknown
	for _, testCase := range []struct {
		syncedReplicaCount int
		replies            string
		expected           []history.Outcome
	}{
		{
			0, "-OVERLOADED x\r\n-UNAVAILABLE x\r\n-UNKNOWNOUTCOME x\r\n+OK\r\n",
			[]history.Outcome{notApplied, notApplied, unknown, success, unknown},
		},
		{2, "+OK\r\n*2\r\n:1\r\n:3\r\n", []history.Outcome{success}},
		{2, "+OK\r\n*2\r\n:1\r\n:1\r\n", []history.Outcome{unknown}},
	} {
		session := openScriptedSession(t, RESP{SyncedReplicaCount: testCase.syncedReplicaCount}, testCase.replies)
		var actual []history.Outcome
		for _, err := range session.Write(make([]quoreg.Entry, len(testCase.expected))) {
			actual = append(actual, history.ClassifyError(err))
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("outcomes of %q = %v, expected %v", testCase.replies, actual, testCase.expected)
		}
	}
}

func TestSetAtReplyDistinguishesSupersededWrites(t *testing.T) {
	session := openScriptedSession(t, RESP{}, ":1\r\n:0\r\n")
	actual := session.Write(slices.Repeat([]quoreg.Entry{{Timestamp: time.Now()}}, 2))
	if expected := []error{nil, quoreg.ErrSuperseded}; !slices.Equal(actual, expected) {
		t.Fatalf("errors = %v, expected %v", actual, expected)
	}
}

func TestReadDistinguishesErrorsFromAbsence(t *testing.T) {
	session := openScriptedSession(t, RESP{}, "-ERR x\r\n*3\r\n$2\r\n\r\n\r\n$-1\r\n$5\r\nab")
	names := []string{"a", "b", "c"}
	var actual []string
	for range 2 {
		for _, result := range session.Read(names) {
			if result.Err != nil {
				result.Value = []byte(result.Err.Error())
			}
			actual = append(actual, string(result.Value))
		}
	}
	expected := append(slices.Repeat([]string{`error reply "ERR x"`}, 3), "\r\n", "not found", "unexpected EOF")
	if !slices.Equal(actual, expected) {
		t.Fatalf("results = %q, expected %q", actual, expected)
	}
}

func TestOneMSetReplyDecidesAllItsWrites(t *testing.T) {
	session := openScriptedSession(t, RESP{UsesMSet: true}, "-OVERLOADED x\r\n+OK\r\n")
	for _, expected := range []history.Outcome{history.OutcomeNotApplied, history.OutcomeSuccess} {
		var actual []history.Outcome
		for _, err := range session.Write(make([]quoreg.Entry, 3)) {
			actual = append(actual, history.ClassifyError(err))
		}
		if !slices.Equal(actual, slices.Repeat([]history.Outcome{expected}, 3)) {
			t.Errorf("outcomes = %v, expected three times %v", actual, expected)
		}
	}
}
