package relay

import (
	"slices"

	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// routeTable is an immutable map from members to their nodes. Its key is an integer, because each section of a host
// frame needs a lookup.
type routeTable struct {
	byGroup     map[directory.GroupID][]route
	memberCount int
}

type route struct {
	Identity
	node *nodeConn
}

// newRouteTable returns the routes to nodes, which are in the order of their announcements. Of the nodes with one
// target, the one with the highest incarnation gets the route, and of those the latest, whose predecessor may have
// ended without the relay having noticed yet.
func newRouteTable(nodes []*nodeConn) *routeTable {
	t := &routeTable{byGroup: make(map[directory.GroupID][]route, len(nodes))}
	for _, node := range nodes {
		added := route{node.identity, node}
		routes := t.byGroup[added.Target.Group]
		switch index := slices.IndexFunc(routes, func(other route) bool { return other.Target == added.Target }); {
		case index < 0:
			t.byGroup[added.Target.Group] = append(routes, added)
			t.memberCount++
		case !added.Incarnation.Less(routes[index].Incarnation):
			routes[index] = added
		}
	}
	return t
}

// findNode returns nil if target has no route.
func (t *routeTable) findNode(target wire.Target) *nodeConn {
	routes := t.byGroup[target.Group]
	for index := range routes {
		if routes[index].Target == target {
			return routes[index].node
		}
	}
	return nil
}
