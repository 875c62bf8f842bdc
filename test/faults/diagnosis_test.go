package faults

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/korimo/quoreg/internal/admin"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestDelayedMembersAreNamedByStatusMetricsAndLog(t *testing.T) {
	const delay = 25 * time.Millisecond
	c := startProxiedCluster(t)
	gateway, err := c.AddGateway(t.Context(), "--timeout=1m")
	testkit.RequireNoError(t, err)
	c.network.setFilter(func(route frameRoute) frameAction {
		if route.isReply && route.serverIndex <= memberC {
			time.Sleep(delay)
		}
		return actionForward
	})
	expected := slices.Sorted(slices.Values(c.getAddresses()[:memberD]))

	status := runJSONCommand[admin.Status](c, "status")
	for _, node := range status.Nodes {
		if node.IsSlow != slices.Contains(expected, node.Address) || status.Groups[0].SlowMemberCount != len(expected) {
			t.Fatalf("status = %+v, expected the slow members %v", status, expected)
		}
	}

	listMembersAbove := func(metric string, limit float64) (addresses []string) {
		body, err := gateway.FetchHTTP(t.Context(), "/metrics")
		testkit.RequireNoError(t, err)
		for _, sample := range regexp.MustCompile(metric+`\{.*member="(.*?)".*\} (.*)`).FindAllStringSubmatch(body, -1) {
			if value, _ := strconv.ParseFloat(sample[2], 64); value > limit {
				addresses = append(addresses, sample[1])
			}
		}
		return slices.Sorted(slices.Values(addresses))
	}
	client := redis.NewClient(&redis.Options{Addr: gateway.Address, ReadTimeout: progressTimeout})
	defer client.Close()
	testkit.WaitUntil(t, fmt.Sprint("the gateway's metrics single out ", expected), func() bool {
		testkit.RequireNoError(t, client.Set(t.Context(), "driver/1", "north", 0).Err())
		return slices.Equal(listMembersAbove("quoreg_member_slow", 0), expected) &&
			slices.Equal(listMembersAbove("quoreg_member_round_trip_seconds", delay.Seconds()*0.8), expected)
	})
	log, err := os.ReadFile(gateway.LogPath)
	testkit.RequireNoError(t, err)
	for _, address := range expected {
		if !regexp.MustCompile("member is slow.*" + address).Match(log) {
			t.Errorf("the gateway's log does not name %s", address)
		}
	}
}
