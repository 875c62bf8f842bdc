package simulation

import (
	"slices"

	"github.com/korimo/quoreg/internal/network/rpc"
	"github.com/korimo/quoreg/internal/protocol/directory"
	"github.com/korimo/quoreg/internal/protocol/quorum"
)

const (
	maxReplacementCount    = 3
	maxAddedMachineCount   = maxReplacementCount + quorum.MemberCount
	maxRunningCommandCount = 3
)

// operator holds the administrative commands that a run starts while it injects faults. Any of them may fail.
type operator struct {
	commands         []*command
	addedFounders    []*machine
	replacementCount int
	spareCount       int
	// lostGroups may have lost acknowledged writes in a rebuild.
	lostGroups []directory.GroupID
}

var moveAction = fault{"move", injectCommand(func(r *run) procedure {
	return newMove(r.getShard(drawElement(r.Scheduler, r.workload.names[:2]...)), r.drawGroup())
})}

var operatorActions = []fault{
	{"replace", (*run).startReplace},
	{"group add", (*run).startGroupAdd},
	{"group remove", injectCommand(func(r *run) procedure { return r.newGroupRemove(r.drawGroup()) })},
	{"rebalance", injectCommand(func(*run) procedure { return newRebalance() })},
	moveAction,
	{"repeated command", (*run).repeatCommand},
	{"command pause", injectIntoCommand(func(r *run, victim *command) { r.pauseHost(victim.Host) })},
	{"command crash", injectIntoCommand(func(_ *run, victim *command) { victim.Crash() })},
}

func (r *run) drawGroup() directory.GroupID {
	return drawElement(r.Scheduler, r.versions.merged.ListLiveGroups()...)
}

func (o *operator) listRunningCommands() []*command {
	return slices.DeleteFunc(slices.Clone(o.commands), (*command).IsTerminated)
}

func (r *run) startOperatorCommand(requested procedure, count func()) {
	started := r.startCommand(requested)
	started.ClockOffset = drawElement(r.Scheduler, r.clients...).ClockOffset
	r.operator.commands = append(r.operator.commands, started)
	count()
}

// injectCommand starts a procedure that needs at least two groups.
func injectCommand(drawProcedure func(*run) procedure) func(*run, func()) {
	return func(r *run, count func()) {
		if len(r.versions.merged.ListLiveGroups()) > 1 &&
			len(r.operator.listRunningCommands()) < maxRunningCommandCount {
			r.startOperatorCommand(drawProcedure(r), count)
		}
	}
}

func injectIntoCommand(inject func(r *run, victim *command)) func(*run, func()) {
	return func(r *run, count func()) {
		if running := r.operator.listRunningCommands(); len(running) > 0 {
			inject(r, drawElement(r.Scheduler, running...))
			count()
		}
	}
}

// repeatCommand starts a copy of the last command, whether that is running, was interrupted or has returned.
func (r *run) repeatCommand(count func()) {
	commands := r.operator.commands
	if len(commands) > 0 && len(r.operator.listRunningCommands()) < maxRunningCommandCount {
		r.startOperatorCommand(commands[len(commands)-1].procedure, count)
	}
}

func (r *run) startGroupAdd(count func()) {
	if r.operator.addedFounders == nil {
		r.operator.addedFounders = r.addMachines(quorum.MemberCount)
		r.startOperatorCommand(newGroupAdd(r.operator.addedFounders), count)
	}
}

// startReplace replaces a member that has stopped permanently, has crashed and will restart, or is paused.
func (r *run) startReplace(count func()) {
	old := r.drawVictim()
	if r.operator.replacementCount == maxReplacementCount || !r.mayDamage(old) {
		return
	}
	r.operator.replacementCount++
	switch {
	case !r.config.awaitsEveryPeer && r.DrawBool(0.3):
		old.decommission()
	case old.host != nil && r.DrawBool(0.3):
		paused := old.host
		paused.Pause()
		r.scheduleEndAfter(rpc.DefaultTimeout, paused.Resume) // The command waits that long for the old node.
	default:
		r.stopMachine(old, old.crash)
	}
	_, replace := r.newReplace(old)
	r.startOperatorCommand(replace, count)
}
