package node

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// The volume holds files for the stored values, but not for one of twice their size.
func TestF213QueryRefusesARecordAboveTheFilesWhateverItReplaces(t *testing.T) {
	const volumeBytes, valueBytes = 5 << 20, 400_000
	for _, testCase := range []struct {
		names      []string
		writeBytes uint32
		isRefused  bool
	}{
		{[]string{"first"}, 2 * valueBytes, true},
		{[]string{"first", "second"}, 2 * valueBytes, true},
		{[]string{"first"}, valueBytes + 100, false},
	} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := vfstest.NewMemoryDisk(1)
				disk.SetCapacity(volumeBytes)
				options := storage.Options{FileSystem: disk.Mount(), Directory: "/data"}
				n := openTestNode(t, testkit.VirtualClockRuntime{}, options)
				n.startServing()
				for _, name := range []string{"first", "second"} {
					testkit.RequireNoError(t, n.HandleFrame(n.conn, n.encodeStore(0, 1, make([]byte, valueBytes), name)))
					time.Sleep(2 * time.Second)
				}
				if actual := n.replica.Store.Stats().RecordCount; actual != 2 {
					t.Fatalf("RecordCount = %d, expected 2", actual)
				}
				frame := wire.RequestHeader{Kind: wire.KindQuery, WriteBytes: testCase.writeBytes}.Append(nil)
				for _, name := range testCase.names {
					frame = wire.AppendQuery(frame, name, n.replica.Directory().GetFingerprint(0), 1, false)
				}
				conn := &recordingConn{role: n.conn.role}
				testkit.RequireNoError(t, n.HandleFrame(conn, frame))
				conn.Flush()
				header, _, err := wire.ParseReply(conn.flushed[0])
				testkit.RequireNoError(t, err)
				isRefused := header.Flags&(wire.FlagNearLimit|wire.FlagHasCapacity) == wire.FlagNearLimit
				if header.Status != wire.StatusOK || isRefused != testCase.isRefused {
					t.Errorf("reply = %+v, expected StatusOK and isRefused=%t", header, testCase.isRefused)
				}
			})
		})
	}
}
