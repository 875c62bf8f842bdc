package gateway

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/bench/localcluster"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/gateway/resp/resptest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// readMessage returns the last two strings of a message whose payload has no line break.
func readMessage(client *resptest.Client) (channel, payload string) {
	lines := strings.Split(client.ReadReply(), "\r\n")
	return lines[len(lines)-4], lines[len(lines)-2]
}

func subscribeToEmptyPrefix(t *testing.T, cluster *localcluster.Cluster, prefix string) *resptest.Client {
	subscriber := connectClient(t, cluster)
	subscriber.RunCommand("PSUBSCRIBE", "__watch__:"+prefix+"*")
	for _, expected := range []string{"snapshot", "synced"} {
		if channel, payload := readMessage(subscriber); channel != "__watch__" || payload != expected {
			t.Fatalf("message = %q on %q, expected %q on __watch__", payload, channel, expected)
		}
	}
	return subscriber
}

func TestStalledSubscriberSkipsToTheLatestVersionsAndDelaysNoOther(t *testing.T) {
	const nameCount, roundCount = 4, 100
	cluster := localcluster.StartForTest(t,
		localcluster.Options{GatewayCount: 1, TLS: true, GatewayFlags: longTimeoutFlags})
	stalled, reading := subscribeToEmptyPrefix(t, cluster, "a/"), subscribeToEmptyPrefix(t, cluster, "a/")
	writer, padding := connectClient(t, cluster), strings.Repeat("v", 256<<10)
	readRound := func(subscriber *resptest.Client) (channel string, round int) {
		channel, payload := readMessage(subscriber)
		fields := strings.Split(payload, " ")
		round, err := strconv.Atoi(fields[2])
		if err != nil || fields[3] != padding {
			t.Fatalf("payload = %.100q with %d bytes, expected a round and the padding", payload, len(payload))
		}
		return channel, round
	}
	for round := 1; round <= roundCount; round++ {
		for index := range nameCount {
			writer.SendBytes(resptest.EncodeCommand("SET", fmt.Sprint("a/", index), fmt.Sprint(round, " ", padding)))
			writer.ExpectReplies(resp.OK)
			if _, actual := readRound(reading); actual != round {
				t.Fatalf("the reading subscriber got round %d, expected %d", actual, round)
			}
		}
	}
	rounds, messageCount := make(map[string]int), 0
	for completeCount := 0; completeCount < nameCount; messageCount++ {
		channel, round := readRound(stalled)
		if round <= rounds[channel] {
			t.Fatalf("%s has round %d after round %d", channel, round, rounds[channel])
		}
		rounds[channel] = round
		completeCount += round / roundCount
	}
	if messageCount > nameCount*roundCount/2 {
		t.Errorf("the stalled subscriber got %d of %d versions, expected only those that its socket held and the last",
			messageCount, nameCount*roundCount)
	}
	metrics, err := cluster.Gateways[0].FetchHTTP(t.Context(), "/metrics")
	testkit.RequireNoError(t, err)
	if actual := findNumber(t, metrics, "quoreg_gateway_subscribers"); actual != 2 {
		t.Errorf("quoreg_gateway_subscribers = %d, expected 2", actual)
	}
	if actual := writer.RunCommand("CLIENT", "KILL", "TYPE", "pubsub"); actual != ":2\r\n" {
		t.Errorf("CLIENT KILL TYPE pubsub = %q, expected 2", actual)
	}
	waitForInfoField(t, writer, "pubsub_patterns", 0)
}

func TestKeyeventChannelsTellAnExpiryFromADeletion(t *testing.T) {
	address := startGateway(t).Address
	subscriber, writer := resptest.Dial(t, address), resptest.Dial(t, address)
	writer.SendBytes("SET deleted 1\nSET expiring 1\n")
	writer.ExpectReplies(resp.OK, resp.OK)
	subscriber.SendBytes("SUBSCRIBE __keyevent@0__:del __keyevent@0__:expired\n")
	subscriber.ExpectReplies("*3", "*3")
	writer.RunCommand("DEL", "deleted")
	subscriber.ExpectReplies(resptest.EncodeCommand("message", "__keyevent@0__:del", "deleted"))
	writer.RunCommand("SET", "expiring", "2", "PX", "100")
	subscriber.ExpectReplies(resptest.EncodeCommand("message", "__keyevent@0__:expired", "expiring"))
}
