package gateway

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// maxWriteDelay is the limit of R24. A gateway refuses every write of a closed client that has waited for longer.
const maxWriteDelay = 200 * time.Millisecond

// runUntilConclusive repeats runTrial until it reports that it stayed within maxWriteDelay. In a slower trial, a refusal
// is correct whatever the rule under test does. Only the measured time may decide that, never the replies. Each trial
// gets another suffix for its names.
func runUntilConclusive(t *testing.T, runTrial func(suffix string) (isConclusive bool)) {
	t.Helper()
	trialCount := 0
	testkit.PollUntil(t, countInterval, "a trial stays within maxWriteDelay", func() bool {
		trialCount++
		return runTrial(strconv.Itoa(trialCount))
	})
}

// expectRepliesAfterHalfClose sends commands on a new connection and half-closes it. All replies of a conclusive trial
// must begin with expectedPrefixes. Each "#" in commands stands for the suffix of the trial.
func expectRepliesAfterHalfClose(t *testing.T, address, commands string, expectedPrefixes ...string) {
	t.Helper()
	replies := make([]string, len(expectedPrefixes))
	runUntilConclusive(t, func(suffix string) bool {
		startTime, client := time.Now(), resptest.Dial(t, address)
		client.SendBytes(strings.ReplaceAll(commands, "#", suffix))
		closeOutput(t, client)
		for index := range replies {
			replies[index] = client.ReadReply()
		}
		isConclusive := time.Since(startTime) < maxWriteDelay
		client.ExpectEOF()
		return isConclusive
	})
	for index, prefix := range expectedPrefixes {
		if !strings.HasPrefix(replies[index], prefix) {
			t.Fatalf("reply %d to %q = %q, expected prefix %q", index, commands, replies[index], prefix)
		}
	}
}
