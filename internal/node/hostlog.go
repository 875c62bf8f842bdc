package node

import (
	"github.com/korimo/quoreg/internal/network/relay"
	"github.com/korimo/quoreg/internal/storage/hostlog"
)

// RelayLog makes a hostlog.Writer the log of a relay, whose layer cannot import storage.
type RelayLog struct{ *hostlog.Writer }

// AddNode implements relay.Log.
func (l RelayLog) AddNode(announcement []byte) (relay.LogNode, error) {
	added, err := l.Writer.AddNode(announcement)
	if err != nil {
		return nil, err
	}
	return added, nil
}
