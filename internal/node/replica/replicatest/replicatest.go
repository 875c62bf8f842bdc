// Package replicatest opens replicas on in-memory disks.
package replicatest

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/korimo/quoreg/internal/network/mirror"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/vfstest"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// Open opens member 0 of a cluster with one group and one shard, as a trusted founder if disk is empty. It closes the
// replica when t ends.
func Open(t testing.TB, disk *vfstest.MemoryDisk) *replica.Replica {
	t.Helper()
	return OpenWithHasher(t, disk, register.Hasher{})
}

// OpenWithHasher is Open for a cluster that hashes names with hasher.
func OpenWithHasher(t testing.TB, disk *vfstest.MemoryDisk, hasher register.Hasher) *replica.Replica {
	t.Helper()
	return openReplica(t, disk, hasher, nil, 0)
}

// OpenWithMirror is Open for a node that has a relay.
func OpenWithMirror(t testing.TB, disk *vfstest.MemoryDisk, writer *mirror.Writer) *replica.Replica {
	t.Helper()
	return openReplica(t, disk, register.Hasher{}, writer, 0)
}

// OpenWithSegmentBytes is Open with segments of segmentBytes, which gives a small table many generations.
func OpenWithSegmentBytes(t testing.TB, disk *vfstest.MemoryDisk, segmentBytes int64) *replica.Replica {
	t.Helper()
	return openReplica(t, disk, register.Hasher{}, nil, segmentBytes)
}

func openReplica(
	t testing.TB, disk *vfstest.MemoryDisk, hasher register.Hasher, writer *mirror.Writer, segmentBytes int64,
) *replica.Replica {
	t.Helper()
	var group directory.GroupManifest
	for index := range group.Founders {
		member := directory.Member{Address: fmt.Sprintf("member%d:7400", index)}
		group.Founders[index] = directory.Founder{ID: directory.NodeID(index + 1), Member: member}
	}
	manifest, err := directory.NewManifest(1, hasher, []directory.GroupManifest{group})
	testkit.RequireNoError(t, err)
	opened, err := replica.Open(replica.Config{
		Runtime: platform.System{}, Mirror: writer,
		Storage: storage.Options{
			FileSystem: disk.Mount(), Directory: "/data", AfterCallbacks: func() {},
			MinSegmentBytes: segmentBytes, MaxSegmentBytes: segmentBytes,
		},
		Member: group.Founders[0].Member, Logger: slog.New(slog.DiscardHandler), OnStateChange: func() {},
	})
	testkit.RequireNoError(t, err)
	t.Cleanup(func() { testkit.RequireNoError(t, opened.Store.Close()) })
	if opened.Directory() == nil {
		testkit.RequireNoError(t, opened.UpdateMetadata(func(next *replica.Metadata) {
			next.Manifest, next.Group = manifest, group
			next.Incarnation, next.IsTrusted = directory.InitialTag, true
		}))
	}
	return opened
}
