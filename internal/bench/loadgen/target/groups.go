package target

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/network/transport"
	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/protocol/directory"
)

// BuildGroupFilter returns a function that reports whether one of groups owns a name, by the current directory. Each
// element of groups is a group ID or the address of a member.
func BuildGroupFilter(ctx context.Context, config quoreg.Config, groups []string) (func(name string) bool, error) {
	pool := rpc.NewPool(platform.System{}, transport.Dialer{TLS: config.TLS})
	defer pool.Close()
	client, err := cluster.Connect(ctx, pool, config.Seeds)
	if err != nil {
		return nil, err
	}
	current, isSelected := client.Directory(), map[directory.GroupID]bool{}
	for _, text := range groups {
		selector, isKnown := strings.ToLower(strings.TrimSpace(text)), false
		for id := range current.CountShards() {
			if selector == id.String() || slices.Contains(current.GetGroup(id).Addresses(), selector) {
				isSelected[id], isKnown = true, true
			}
		}
		if !isKnown {
			return nil, fmt.Errorf("%w: %q is neither the ID nor a member's address of a group that owns shards",
				quoreg.ErrInvalidArgument, text)
		}
	}
	return func(name string) bool {
		return isSelected[current.GetPlacement(current.GetShardOfName(name)).Groups[0]]
	}, nil
}
