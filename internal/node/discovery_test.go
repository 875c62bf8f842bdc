package node

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const seedAddress = "seed:7400"

// announcementNetwork answers only announcements, so a recovery on it never ends by itself.
type announcementNetwork struct {
	silentAddress string
	seedDialCount atomic.Int32
}

func (n *announcementNetwork) Dial(address string, handler platform.Handler) platform.Conn {
	if address == seedAddress {
		n.seedDialCount.Add(1)
	}
	if address == n.silentAddress {
		return new(recordingConn)
	}
	return &announcementConn{handler: handler}
}

type announcementConn struct {
	recordingConn
	handler platform.Handler
}

func (c *announcementConn) Send(header, body []byte) bool {
	request, _, err := wire.ParseRequest(append(bytes.Clone(header), body...))
	if err == nil && request.Kind == wire.Announce.Kind {
		reply := append((&wire.ReplyHeader{Kind: request.Kind, ID: request.ID}).Append(nil), body...)
		go func() { _ = c.handler.HandleFrame(c, reply) }()
	}
	return true
}

func TestRecoveryContactsSeedsOnlyIfAnAddressMayHaveChanged(t *testing.T) {
	for name, testCase := range map[string]struct {
		ownAddress, silentAddress string
		changesDirectory          bool
		expectsSeedDial           bool
	}{
		"restart":           {},
		"new address":       {ownAddress: "new:7400", expectsSeedDial: true},
		"silent peer":       {silentAddress: "member4:7400", expectsSeedDial: true},
		"changed directory": {changesDirectory: true, expectsSeedDial: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := &announcementNetwork{silentAddress: testCase.silentAddress}
			n := openConfiguredNode(t, Config{
				Runtime: testkit.VirtualClockRuntime{}, Network: network,
				Address: testCase.ownAddress, Seeds: []string{seedAddress},
			})
			time.Sleep(5 * heartbeatInterval)
			if testCase.changesDirectory {
				moved := directory.NewMemberRegister(n.Snapshot().Target.Group, 1, register.Tag{Counter: 2},
					directory.Member{Address: "new:7400"})
				testkit.RequireNoError(t, n.replica.MergeDirectory([]directory.Register{moved}))
			}
			n.startServing()
			time.Sleep(2*heartbeatInterval + seedTimeout) // The seed does not answer a directory sync.
			if count := network.seedDialCount.Load(); (count > 0) != testCase.expectsSeedDial {
				t.Errorf("%s: the seed was dialed %d times, expected a dial: %t", name, count, testCase.expectsSeedDial)
			}
		})
	}
}
