package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	clientcluster "github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/simulation/network"
)

// imitateEarlierRelease removes what the process at address says about R33 from its requests and its status.
func (s *schedule) imitateEarlierRelease(address string) {
	s.network.OnArrival = func(packet *network.Packet) {
		if packet.Source != address || packet.Frame == nil {
			return
		}
		if packet.IsReply {
			packet.Frame = bytes.ReplaceAll(packet.Frame, []byte("supports_expiry"), []byte("some_other_name"))
		} else if header, body, err := wire.ParseRequest(packet.Frame); err == nil {
			header.Flags &^= wire.FlagKnowsExpiry
			packet.Frame = append(header.Append(nil), body...)
		}
	}
}

func TestR33TTLsAreRefusedUntilEveryNodeSupportsThem(t *testing.T) {
	runSchedule(t, 2, func(s *schedule) {
		old, caller := s.groups[1][4], s.connectClient()
		s.imitateEarlierRelease(old.address)
		plain, refused := s.runWrite(caller, newPut()), withTTL(newPut(), time.Hour)
		s.expectWriteThrough(clientcluster.ErrExpiryUnsupported, caller, refused, s.machines...)
		if !strings.Contains(refused.err.Error(), old.address) {
			s.t.Errorf("%v, expected the address %s in the error", refused, old.address)
		}
		s.expectValue(caller.startOperation(coordinator.KindGet, testName), plain)
		if s.mergeRunningDirectories().IsExpiryEnabled() {
			s.t.Error("a refused write has enabled expiry")
		}

		s.network.OnArrival = nil
		s.RunFor(time.Second)
		s.runWrite(caller, withTTL(newPut(), time.Hour))
		s.RunFor(settleDuration)
		if !s.connectClient().coordinator.Cluster().Directory().IsExpiryEnabled() {
			s.t.Error("a new client has to check the nodes again")
		}
	})
}

func TestR33FirstTTLSucceedsWithTwoFailedMembers(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		caller := s.connectClient()
		s.groups[0][0].crash()
		s.groups[0][1].host.Pause()
		s.runWrite(caller, withTTL(newPut(), time.Hour))
	})
}

func TestR33EarlierClientGetsNoExpiringRecord(t *testing.T) {
	t.Parallel()
	for _, relayCount := range []int{0, quorum.MemberCount} {
		config := newTestConfig()
		config.relayCount = relayCount
		runSeed(t, uint64(relayCount), config, func(s *schedule) {
			s.formCluster(1)
			current, old := s.connectClient(), s.connectClient()
			s.imitateEarlierRelease(old.Address)
			s.measureSlowestCall(old, 2*time.Second) // This makes the client use the mirrors.
			plain := s.runWrite(old, &operation{kind: coordinator.KindPut, name: "plain"})
			s.runWrite(current, withTTL(newPut(), time.Minute))
			for range 2 { // The name holds the value, and then its provisional tombstone.
				s.RunFor(settleDuration)
				hidden := newOperations(coordinator.KindGet, []string{testName, plain.name})
				old.submit(hidden...)
				s.expectValue(hidden[1], plain)
				s.expectResult(register.ErrUnavailable, hidden[0], old.startOperation(coordinator.KindCreate, testName))
				s.expectRefusedScan(old)
				s.RunFor(time.Minute)
			}
		})
	}
}

func (s *schedule) expectRefusedScan(old *client) {
	s.t.Helper()
	err := errNoProgress
	old.Go(func() {
		_, err = old.coordinator.ScanPage(context.Background(), coordinator.ScanRequest{MinEntryCount: 1000})
	})
	s.waitUntil("the scan to end", func() bool { return !errors.Is(err, errNoProgress) })
	if !strings.Contains(fmt.Sprint(err), wire.ErrExpiryUnknown.Error()) {
		s.t.Errorf("scan error = %v, expected %v", err, wire.ErrExpiryUnknown)
	}
}

func TestR33EarlierNodeRecoversNoExpiringRecord(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		old := s.groups[0][0]
		old.crash()
		s.runWrite(s.connectClient(), withTTL(newPut(), time.Hour))
		s.imitateEarlierRelease(old.address)
		old.start()
		s.RunFor(recoveryTimeout)
		if actual := old.node.Status().ExpiringCount; actual != 0 {
			s.t.Errorf("a node of an earlier release has received %d expiring records, expected none", actual)
		}
		s.network.OnArrival = nil
		s.waitUntilServing(old)
	})
}

func TestR33GroupAddRefusesAnEarlierNodeAfterTheFirstTTL(t *testing.T) {
	runSchedule(t, 1, func(s *schedule) {
		s.enableExpiry()
		founders := s.addMachines(quorum.MemberCount)
		s.imitateEarlierRelease(founders[2].address)
		refused := s.startCommand(newGroupAdd(founders))
		s.waitUntil("group add to end", refused.IsTerminated)
		if !errors.Is(refused.err, clientcluster.ErrExpiryUnsupported) {
			s.t.Errorf("group add = %v, expected %v", refused.err, clientcluster.ErrExpiryUnsupported)
		}
	})
}
