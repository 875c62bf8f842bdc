package network

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/testing/simulation/scheduler"
)

const frameCount = 200

type recordingHandler struct {
	received []byte
	cause    error
}

func (h *recordingHandler) HandleFrame(_ platform.Conn, frame []byte) error {
	h.received = append(h.received, frame...)
	return nil
}

func (h *recordingHandler) HandleClose(_ platform.Conn, cause error) { h.cause = cause }

func TestConditionsAffectTheFramesThatStatsCount(t *testing.T) {
	for _, conditions := range []Conditions{{}, {LossProbability: 0.2}, {DuplicationProbability: 0.2}, {DelayProbability: 0.2}, {ReorderProbability: 0.2}} {
		events := scheduler.New(1)
		simulated, server := New(events, time.Millisecond), &recordingHandler{}
		isFaulty := conditions != Conditions{}
		conditions.Latency, conditions.MaxDelay = time.Millisecond, time.Second
		simulated.Conditions = conditions
		simulated.NewHost("server", platform.RoleNode).Listen(server)
		dialed := simulated.NewHost("client", platform.RoleClient).Dial("server", &recordingHandler{})
		for index := range byte(frameCount) {
			dialed.Send(nil, []byte{index})
		}
		events.RunFor(time.Minute)
		stats := simulated.Stats
		if isFaulty == (stats == Stats{}) || len(server.received) != frameCount-stats.LossCount+stats.DuplicationCount ||
			slices.IsSorted(server.received) != (stats.ReorderCount+stats.DuplicationCount == 0) {
			t.Errorf("%+v delivered %v, which contradicts %+v", conditions, server.received, stats)
		}
	}
}

func TestDialOfStoppedHostIsRefusedOrTimesOut(t *testing.T) {
	for isSilent, expected := range map[bool]error{false: platform.ErrConnectionRefused, true: errDialTimeout} {
		events := scheduler.New(1)
		simulated, client := New(events, time.Millisecond), &recordingHandler{}
		simulated.IsSilent = func(string) bool { return isSilent }
		simulated.NewHost("client", platform.RoleClient).Dial("server", client)
		if events.RunFor(time.Minute); !errors.Is(client.cause, expected) {
			t.Errorf("cause with isSilent=%t is %v, expected %v", isSilent, client.cause, expected)
		}
	}
}
