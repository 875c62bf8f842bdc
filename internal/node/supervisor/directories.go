package supervisor

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"

	"github.com/korimo/quoreg/internal/network/hostport"
	"github.com/korimo/quoreg/internal/node/replica"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
	"github.com/korimo/quoreg/internal/storage"
	"github.com/korimo/quoreg/internal/storage/vfs"
)

const (
	nodeDirectoryPrefix = "node-"
	// removedFileName marks the data directory of a node whose group is removed. A removal is permanent (R12).
	removedFileName = "group-removed"
)

// GetNodeDirectory returns the data directory of the node with index below hostDirectory.
func GetNodeDirectory(hostDirectory string, index int) string {
	return filepath.Join(hostDirectory, nodeDirectoryPrefix+strconv.Itoa(index))
}

// MarkRemoved makes IsRemoved true for dataDirectory.
func MarkRemoved(dataDirectory string) error {
	return os.WriteFile(filepath.Join(dataDirectory, removedFileName), nil, 0o600)
}

// IsRemoved reports whether the node of dataDirectory stays stopped, because its group is removed.
func IsRemoved(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, removedFileName))
	return err == nil
}

// CheckOmittedNodes fails if a node below hostDirectory with an index of nodeCount or more is a member of a group.
// firstAddress is the address of the node with index 0.
func CheckOmittedNodes(hostDirectory, firstAddress string, nodeCount int) error {
	host, firstPort, err := hostport.Parse(firstAddress)
	if err != nil {
		return err
	}
	indexes, err := listNodeIndexes(hostDirectory)
	for _, index := range indexes {
		if path := GetNodeDirectory(hostDirectory, index); index >= nodeCount && !IsRemoved(path) {
			err = errors.Join(err, checkNotMember(path, hostport.Format(host, firstPort+index)))
		}
	}
	return err
}

func checkNotMember(dataDirectory, address string) error {
	opened, err := openStoppedReplica(dataDirectory, address)
	if err != nil {
		return err
	}
	// Until recovery has run, every node that is neither uninitialized nor replaced is recovering or sealed.
	current := opened.Snapshot()
	isMember := current.State == wire.StateRecovering || current.State == wire.StateSealed
	if isMember && current.Group.State != directory.GroupRemoved {
		err = fmt.Errorf("%s, with the data directory %q, is member %d of group %v",
			address, dataDirectory, current.Target.MemberIndex, current.Target.Group)
	}
	return errors.Join(err, opened.Store.Close())
}

// openStoppedReplica opens dataDirectory without running its node. The caller closes the store.
func openStoppedReplica(dataDirectory, address string) (*replica.Replica, error) {
	return replica.Open(replica.Config{
		Runtime: platform.System{}, Storage: storage.Options{FileSystem: vfs.OS{}, Directory: dataDirectory},
		Member: directory.Member{Address: address}, Logger: slog.New(slog.DiscardHandler), OnStateChange: func() {},
	})
}
