package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

const storedValueBytes = 400_000

// checkReservation queries names for writes of writeBytes. The node holds storedValueBytes for "first" and "second",
// and its volume is too small for a value of twice that size.
func checkReservation(t *testing.T, writeBytes uint32, expectsRefusal bool, names ...string) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfstest.NewMemoryDisk(1)
		disk.SetCapacity(5 << 20)
		options := storage.Options{FileSystem: disk.Mount(), Directory: "/data"}
		n := openTestNode(t, testkit.VirtualClockRuntime{}, options)
		n.startServing()
		for _, name := range []string{"first", "second"} {
			testkit.RequireNoError(t, n.HandleFrame(n.conn, n.encodeStore(0, 1, make([]byte, storedValueBytes), name)))
			time.Sleep(2 * time.Second)
		}
		if actual := n.replica.Store.Stats().RecordCount; actual != 2 {
			t.Fatalf("RecordCount = %d, expected 2", actual)
		}
		frame := wire.RequestHeader{Kind: wire.KindQuery, WriteBytes: writeBytes}.Append(nil)
		for _, name := range names {
			frame = wire.AppendQuery(frame, name, n.replica.Directory().GetFingerprint(0), 1, false)
		}
		conn := &recordingConn{role: n.conn.role}
		testkit.RequireNoError(t, n.HandleFrame(conn, frame))
		conn.Flush()
		header, _, err := wire.ParseReply(conn.flushed[0])
		testkit.RequireNoError(t, err)
		isRefused := header.Flags&(wire.FlagNearLimit|wire.FlagHasCapacity) == wire.FlagNearLimit
		if header.Status != wire.StatusOK || isRefused != expectsRefusal {
			t.Errorf("reply = %+v, expected StatusOK and isRefused=%t", header, expectsRefusal)
		}
	})
}

func TestF213QueryRefusesAnOverwriteAboveTheFiles(t *testing.T) {
	checkReservation(t, 2*storedValueBytes, true, "first")
}

func TestF213QueryReservesOverwritesWhoseSumExceedsTheFiles(t *testing.T) {
	checkReservation(t, 2*(storedValueBytes+100), false, "first", "second")
}
