package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
)

func TestF182QueuedDeletesOfHalfClosedLoadSucceedForAbsentNames(t *testing.T) {
	const pairCount = 10
	gateway := startGateway(t)
	for _, paddingCount := range []int{1, backlogPaddingCount} {
		loader := resptest.Dial(t, gateway.Address)
		replyCount := delayCommands(loader, 500*time.Millisecond) + paddingCount
		loader.SendBytes(strings.Repeat(paddingCommand, paddingCount) +
			formatPipeline(pairCount, fmt.Sprintf("DEL absent/%d/%%d\nSET stored/%[1]d/%%[1]d 1", paddingCount)))
		closeOutput(t, loader)
		discardReplies(loader, replyCount)
		for range pairCount {
			loader.ExpectReplies(":0\r\n", resp.OK)
		}
	}
}

func TestF182QueuedDeleteOfClosedConnectionDoesNotUndoCreateOfExistingName(t *testing.T) {
	gateway := startGateway(t)
	other := resptest.Dial(t, gateway.Address)
	other.RunCommand("SET", "a", "1")
	time.Sleep(countInterval) // The listener's time passes that write.
	delayed := resptest.Dial(t, gateway.Address)
	replyCount := delayCommands(delayed, 500*time.Millisecond) + 1
	delayed.SendBytes(paddingCommand + "DEL a\n")
	expectCreateToSurviveDelete(t, delayed, other, replyCount)
}
