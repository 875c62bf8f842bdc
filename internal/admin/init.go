package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/client/cluster"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// InitOptions are the parameters of Init.
type InitOptions struct {
	Addresses []string
	// ShardCount of zero means that of an earlier Init of the same nodes, or else directory.DefaultShardCount.
	ShardCount int
	// UsesHashTags must equal the setting of an earlier Init of the same nodes.
	UsesHashTags    bool
	AllowColocation bool
	DryRun          bool
}

// InitResult describes the cluster that Init formed or found.
type InitResult struct {
	Cluster      directory.ClusterID `json:"cluster"`
	ShardCount   int                 `json:"shard_count"`
	UsesHashTags bool                `json:"hash_tags"`
	Groups       []GroupMembers      `json:"groups"`
}

// Init forms a cluster and returns when every node serves (R20).
func (c *Client) Init(ctx context.Context, options InitOptions) (InitResult, error) {
	nodes, err := c.fetchFounders(ctx, options.Addresses)
	if err != nil {
		return InitResult{}, err
	}
	// The secret is that of an initialized node, or else the candidate of the lowest node ID.
	source := nodes[max(slices.IndexFunc(nodes, isInitialized), 0)]
	var initial *directory.Directory
	if isInitialized(source) {
		initial, err = c.fetchExistingDirectory(ctx, source, nodes)
	} else {
		initial, err = deriveDirectory(nodes, options)
	}
	if err != nil {
		return InitResult{}, err
	}
	manifest, groups := initial.Manifest, initial.Manifest.Groups()
	requests, isSameNodes := prepareJoins(nodes, groups, source.Secret)
	if !isSameNodes {
		return InitResult{}, fmt.Errorf("%w, which was formed from other addresses; group add extends a cluster",
			newNotEmptyError(source))
	}
	if options.ShardCount != 0 && options.ShardCount != manifest.ShardCount {
		return InitResult{}, fmt.Errorf("cluster %v already has the shard count %d, which cannot change to %d",
			manifest.ClusterID, manifest.ShardCount, options.ShardCount)
	}
	if options.UsesHashTags != manifest.Hasher.UsesHashTags {
		return InitResult{}, fmt.Errorf("cluster %v was formed with --hash-tags=%t, which cannot change",
			manifest.ClusterID, manifest.Hasher.UsesHashTags)
	}
	if !options.DryRun {
		err = c.joinFounders(ctx, nodes, requests, initial)
	}
	return InitResult{
		Cluster: manifest.ClusterID, ShardCount: manifest.ShardCount, UsesHashTags: options.UsesHashTags,
		Groups: listFounders(groups),
	}, err
}

func deriveDirectory(nodes []wire.NodeStatus, options InitOptions) (*directory.Directory, error) {
	groups, err := formGroups(nodes, options.AllowColocation)
	if err != nil {
		return nil, err
	}
	hasher := register.Hasher{UsesHashTags: options.UsesHashTags}
	manifest, err := directory.NewManifest(cmp.Or(options.ShardCount, directory.DefaultShardCount), hasher, groups)
	if err != nil {
		return nil, err
	}
	return directory.New(manifest), nil
}

// fetchExistingDirectory returns the directory of source, unless one of nodes belongs to another cluster.
func (c *Client) fetchExistingDirectory(
	ctx context.Context, source wire.NodeStatus, nodes []wire.NodeStatus,
) (*directory.Directory, error) {
	for _, node := range nodes {
		if isInitialized(node) && node.Cluster != source.Cluster {
			return nil,
				fmt.Errorf("%w, but %s is in cluster %v", newNotEmptyError(node), source.Address, source.Cluster)
		}
	}
	var connection *cluster.Client
	err := c.retryCall(ctx, func() (err error) {
		connection, err = cluster.Connect(ctx, c.pool, []string{source.Address})
		return err
	})
	if err != nil {
		return nil, err
	}
	return connection.Directory(), nil
}
