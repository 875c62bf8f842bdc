package coordinator

import (
	"testing"
	"time"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

func TestTimeoutIsTracedToThePhaseThatLacksAQuorum(t *testing.T) {
	runHostScript(t, func(t *testing.T, n *hostNetwork) {
		n.runCalls(KindGet, n.names[:], time.Second)
		for hostIndex := range quorum.Size {
			n.changeHost(hostIndex, func(host *scriptedHost) { host.states[1] = portPaused })
		}
		for _, kind := range []Kind{KindGet, KindPut} {
			call := n.startCall(kind, n.names[:2]) // The second name has a quorum.
			time.Sleep(2 * n.coordinator.config.Timeout)
			call.checkDoneCount(t, 1)
			if trace := call.Trace; trace.Query < n.coordinator.config.Timeout/2 ||
				trace.Store != 0 || trace.SlowestMember != "" {
				t.Errorf("trace of kind %v = %+v, expected the timeout in Query, and no member", kind, trace)
			}
		}
	})
}

// findMemberStats returns the zero value if no group has a member at address.
func (n *hostNetwork) findMemberStats(address string) MemberStats {
	for _, group := range n.coordinator.Stats().Groups {
		for _, member := range group.Members {
			if member.Address == address {
				return member
			}
		}
	}
	return MemberStats{}
}

// failFirstNode lets the coordinator see the first node of the first host answer, and then fail.
func (n *hostNetwork) failFirstNode() (address string) {
	address = formatHost(0) + ":1"
	n.runCalls(KindPut, n.names[:], 2*probeInterval)
	n.changeHost(0, func(host *scriptedHost) { host.states[1] = portRefusing })
	n.runCalls(KindPut, n.names[:], 2*diagnosisInterval)
	if stats := n.findMemberStats(address); !stats.IsSlow || stats.ErrorCount == 0 || stats.RoundTrip == 0 {
		n.t.Fatalf("stats of a failing member = %+v, expected it to be slow, with errors and a round trip", stats)
	}
	return address
}

func TestDiagnosisOfAnUnusedMemberExpires(t *testing.T) {
	runHostScript(t, func(t *testing.T, n *hostNetwork) {
		address := n.failFirstNode()
		n.runCalls(KindPut, n.names[:1], maxDiagnosisAge+time.Second)
		if stats := n.findMemberStats(address); !stats.IsSlow {
			t.Errorf("stats = %+v while requests keep failing, expected a slow member", stats)
		}
		time.Sleep(maxDiagnosisAge + time.Second)
		if stats := n.findMemberStats(address); stats.IsSlow || stats.RoundTrip != 0 || stats.ErrorCount == 0 {
			t.Errorf("stats = %+v without requests, expected only the counters", stats)
		}
	})
}

func TestReplacementInheritsNoStatistics(t *testing.T) {
	runHostScript(t, func(t *testing.T, n *hostNetwork) {
		n.failFirstNode()
		current := n.directory.Load()
		group := current.GetGroup(current.GetPlacement(current.GetShardOfName(n.names[0])).Owner.Group)
		memberIndex, replacement := getMemberIndex(group, 0), directory.Member{Address: formatHost(0) + ":2000"}
		incarnation := group.View[memberIndex]
		incarnation.WriterID++
		n.coordinator.updateRoutes(current.Merge([]directory.Register{
			directory.NewMemberRegister(group.ID, memberIndex, incarnation, replacement),
		}))
		time.Sleep(2 * diagnosisInterval)
		if stats := n.findMemberStats(replacement.Address); stats != (MemberStats{Address: replacement.Address}) {
			t.Errorf("stats of the replacement = %+v, expected only its address", stats)
		}
	})
}
