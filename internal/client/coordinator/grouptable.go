package coordinator

import (
	"fmt"
	"slices"

	"github.com/korimo/quoreg/internal/pacing"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/quorum"
	"github.com/korimo/quoreg/internal/protocol/wire"
)

// group is what a loop keeps for one group of the cluster. Large values have a second one, and with it their own
// connections.
type group struct {
	queue    taskQueue
	members  memberTable
	overload overloadControl
	timeouts timeoutErrors
	// routingIndex is the index in routingTable.groups.
	routingIndex int
}

// groupTable holds the groups and hostSets of a loop, and routes each task to its group.
type groupTable struct {
	*loopContext
	calls   *callList
	relays  *relayTable
	summary queueSummary
	// small and bulk are indexed like routingTable.groups. all holds their elements that are not nil.
	small, bulk, all []*group
	sets             []*hostSet
}

// getGroupOf returns the group for the operation's next request.
func (t *groupTable) getGroupOf(operation *Operation) *group {
	return t.getGroup(t.routes.getRoute(operation).groupIndexes[operation.GroupIndex()], operation.IsBulk())
}

func (t *groupTable) getGroup(routingIndex int, isBulk bool) *group {
	byIndex := &t.small
	if isBulk {
		byIndex = &t.bulk
	}
	for routingIndex >= len(*byIndex) {
		*byIndex = append(*byIndex, nil)
	}
	if (*byIndex)[routingIndex] == nil {
		(*byIndex)[routingIndex] = t.addGroup(routingIndex, isBulk)
	}
	return (*byIndex)[routingIndex]
}

// addGroup creates a group, and adds it to the hostSet of its hosts.
func (t *groupTable) addGroup(routingIndex int, isBulk bool) *group {
	g := &group{routingIndex: routingIndex}
	timed := &g.members
	if isBulk {
		timed = &t.getGroup(routingIndex, false).members
	}
	description := t.routes.groups[routingIndex]
	hostNames, memberIndexes := description.sortMembersByHost()
	setIndex := t.selectSet(hostNames, isBulk)
	set := t.sets[setIndex]
	position := groupPosition{setIndex: uint32(setIndex), sectionIndex: uint8(len(set.groups))}

	g.queue = taskQueue{
		loopContext: t.loopContext, summary: &t.summary, calls: t.calls, position: position, isBulk: isBulk,
	}
	g.members = memberTable{loopContext: t.loopContext, isBulk: isBulk, timed: timed}
	g.overload = overloadControl{loopContext: t.loopContext, queue: &g.queue, members: &g.members}
	g.members.delays.store = pacing.MovingAverage(2 * minHedgeDelay)
	if len(t.all) > 0 { // The first requests would otherwise be overdue on any network with a longer round trip.
		g.members.delays = t.all[0].members.delays
	}
	for hostIndex, memberIndex := range memberIndexes {
		id, host, added := memberID{position, uint8(hostIndex)}, &set.hosts[hostIndex], &g.members.byIndex[memberIndex]
		*added = member{
			loopContext: t.loopContext, health: &g.members.health[memberIndex], delays: &g.members.delays,
			backlogs: &host.backlogs, id: id, index: memberIndex, relays: t.relays,
			direct: newConnection(t.loopContext, "", replySource{member: id}),
		}
		host.members = append(host.members, added)
	}
	g.members.setDescription(description)
	set.groups, t.all = append(set.groups, g), append(t.all, g)
	return g
}

// selectSet returns the index of a hostSet that a group on hostNames can join.
func (t *groupTable) selectSet(hostNames [quorum.MemberCount]string, isBulk bool) (setIndex int) {
	setIndex = slices.IndexFunc(t.sets, func(set *hostSet) bool {
		return set.hostNames == hostNames && len(set.groups) < wire.MaxSectionCount && !set.groups[0].queue.isBulk
	})
	if setIndex < 0 || isBulk {
		t.sets, t.summary.ready = append(t.sets, &hostSet{hostNames: hostNames}), append(t.summary.ready, 0)
		return len(t.sets) - 1
	}
	return setIndex
}

// getSet returns the hostSet of g.
func (t *groupTable) getSet(g *group) *hostSet { return t.sets[g.queue.position.setIndex] }

// executeAction moves a task, which has left its list in source, to where the action of its operation needs it.
func (t *groupTable) executeAction(source *group, moved *task, action abd.Action) {
	operation := moved.operation
	switch queuedBytes := measureQueuedBytes(operation); action {
	case abd.ActionSend:
		next := t.getGroupOf(operation)
		if next != source {
			source.queue.addQueuedBytes(operation, -queuedBytes)
			next.queue.addQueuedBytes(operation, queuedBytes) // A task that comes from another group is never refused.
		}
		next.queue.addTask(moved)
	case abd.ActionSyncDirectory:
		source.queue.deferTask(moved)
	case abd.ActionReturn:
		source.queue.addQueuedBytes(operation, -queuedBytes)
		source.overload.recordResult(moved, queuedBytes)
		source.queue.endTask(moved)
	default:
		panic(fmt.Sprintf("action %d would lose the operation on name %q", action, operation.Name))
	}
}

// setRoutes makes the loop use routes, and repeats the phase of each operation whose placement has changed (R9).
//
// Invariant: every operation of the loop has the placement that loopContext.routes has for its name.
func (t *groupTable) setRoutes(routes *routingTable) {
	t.routes = routes
	type reroutedTask struct {
		task
		source *group
		action abd.Action
	}
	var tasks []reroutedTask
	for _, g := range t.all {
		g.members.setDescription(routes.groups[g.routingIndex])
		t.getSet(g).removeTasks(g, func(listed *task) bool {
			if listed.hasEnded() {
				return true
			}
			action := listed.operation.SetPlacement(routes.getRoute(listed.operation).placement)
			if action != abd.ActionNone {
				tasks = append(tasks, reroutedTask{*listed, g, action})
			}
			return action != abd.ActionNone
		})
	}
	for _, rerouted := range tasks {
		t.executeAction(rerouted.source, &rerouted.task, rerouted.action)
	}
}

// listMembers iterates over the members of the groups for small values.
func (t *groupTable) listMembers(yield func(*member) bool) {
	for _, g := range t.all {
		for memberIndex := range g.members.byIndex {
			if !g.members.isBulk && !yield(&g.members.byIndex[memberIndex]) {
				return
			}
		}
	}
}

// isFull reports whether the groups together have reached routingTable.totalLimitBytes.
func (t *groupTable) isFull() bool { return t.summary.queuedBytes >= t.routes.totalLimitBytes }

func (t *groupTable) closeConnections() {
	for _, g := range t.all {
		for memberIndex := range g.members.byIndex {
			g.members.byIndex[memberIndex].direct.peer.Close()
		}
	}
}
