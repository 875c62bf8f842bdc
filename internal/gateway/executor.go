package gateway

import (
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/gateway/pool"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// executor turns each parsed command of one connection into exactly one command of a batch: a reply that it computes
// itself, or accesses for the scheduler.
type executor struct {
	server       *Server
	notifier     *notifier
	session      *session
	builder      batchBuilder
	blockingTask *blockingTask
	isDelivery   bool // isDelivery is true if the current turn has eventDelivery.
}

func (e *executor) canAcceptCommand() bool {
	return !e.session.isQuitting && e.blockingTask == nil && e.builder.hasCapacity()
}

// getParserLimits returns the limits on the next command.
func (e *executor) getParserLimits() *resp.Limits {
	if e.session.isAuthenticated {
		return &authenticatedLimits
	}
	return &unauthenticatedLimits
}

// executeCommand handles a command, or returns false if the command has to wait for a lease, memory, tokens or a
// delivery. unparsedBytes is the size of the input from the start of the command on, and includes encodedBytes.
func (e *executor) executeCommand(arguments [][]byte, encodedBytes, unparsedBytes int) bool {
	if len(arguments[0]) >= len(subscribeSuffix) && e.awaitsDelivery(arguments[0]) {
		return false
	}
	spec := findCommandSpec(arguments[0])
	size := e.builder.admission.measureCommand(spec, arguments[1:], encodedBytes, unparsedBytes)
	mustWait, err := e.builder.reserveCommand(&size, func() *quorumProbe { return e.newProbe(spec, arguments[1:]) })
	if mustWait {
		return false
	}
	e.builder.probe = nil
	if err != nil {
		e.rejectCommand(arguments[0], err)
	} else {
		e.handleCommand(spec, arguments[0], arguments[1:])
	}
	return true
}

func (e *executor) handleParseError(err error) {
	isMalformed := errors.Is(err, resp.ErrProtocol)
	if isMalformed {
		e.server.protocolErrorCount.Add(1)
		e.server.logWarning("closing connection", e.session.remoteAddress, err)
	} else if !e.session.isAuthenticated {
		err = errNotAuthenticated
	}
	e.rejectInput(err, !isMalformed)
}

// rejectInput makes err the reply to input that was not parsed. Unless canContinue is true, that is the last reply.
func (e *executor) rejectInput(err error, canContinue bool) {
	e.session.isQuitting = !canContinue
	e.addResult(nil, nil, err)
}

// submitCommands starts the commands that were executed since its last call.
func (e *executor) submitCommands() { e.builder.submitBatch() }

// addResult adds a command whose reply is err, or reply if err is nil. spec is nil for a rejected command, which does
// not count as a call.
func (e *executor) addResult(spec *commandSpec, reply []byte, err error) {
	if errors.Is(err, register.ErrUnavailable) || errors.Is(err, register.ErrOverloaded) {
		e.builder.scheduler.countFailure(err)
	}
	if err != nil {
		reply = e.server.appendError(nil, e.session.account, err, false)
	}
	e.builder.addReply(spec, reply)
}

func (e *executor) releaseMemory() {
	e.builder.releaseMemory()
	e.removeBlockingTask()
}

// handleCommand adds exactly one command to the open batch.
func (e *executor) handleCommand(spec *commandSpec, name []byte, arguments [][]byte) {
	if users := e.server.users.Load(); users != e.session.users {
		e.session.refreshUser(users)
	}
	if err := e.startCommand(spec, name, arguments); err != nil {
		if spec != nil {
			e.server.commandCounters[spec.index].rejectedCount.Add(1)
		}
		e.rejectCommand(name, err)
	}
}

// rejectCommand makes err the reply to a parsed command that has not run.
func (e *executor) rejectCommand(name []byte, err error) {
	e.session.trackTransaction(name)
	e.addResult(nil, nil, err)
}

// startCommand returns an error if the command is rejected before it runs.
func (e *executor) startCommand(spec *commandSpec, name []byte, arguments [][]byte) error {
	switch {
	case !e.session.isAuthenticated && (spec == nil || !spec.allowsUnauthenticated):
		e.server.logWarning("command refused", e.session.remoteAddress, errNotAuthenticated)
		return errNotAuthenticated
	case spec == nil || (e.session.isInTransaction && e.session.isAuthenticated &&
		spec.name != "quit" && spec.name != "reset"):
		return e.session.refuseCommand(name)
	case len(arguments) < spec.minArgumentCount || len(arguments) > spec.maxArgumentCount:
		return newArgumentCountError(spec)
	case e.session.isInSubscribedMode() && !spec.isAllowedInSubscribedMode():
		return newSubscribedModeError(spec)
	case !spec.allowsUnauthenticated && !e.session.user.CanRun(spec.aclCommand.ResolveSubcommand(arguments)):
		return e.session.refusePermission(spec.aclCommand.ResolveSubcommand(arguments))
	case spec.handle == nil:
		return e.addDataCommand(spec, arguments)
	}
	e.runHandler(spec, arguments)
	return nil
}

func (e *executor) addDataCommand(spec *commandSpec, arguments [][]byte) error {
	names := spec.getNames(arguments)
	for _, name := range names {
		if err := register.ValidateNameLength(len(name)); err != nil {
			return err
		}
	}
	if index := e.session.user.FindDeniedName(spec.aclCommand, names); index >= 0 {
		return e.session.refuseName(spec.name, names[index])
	}
	var parsed writeArguments
	if isWriteKind(spec.kind) {
		if err := spec.parseArguments(arguments, &parsed); err != nil {
			return err
		}
	}
	open := e.builder.getOpenBatch(len(names))
	open.accesses = pool.ReserveCapacity(open.accesses, len(names))
	prefetchCapacity(open.accesses, len(names)+prefetchedCommandCount)
	for _, name := range names {
		added := open.addAccess(spec.kind, name, parsed.value)
		added.timestamp, added.expiry = parsed.timestamp, parsed.expiry
		added.needsTimestamp = spec.reply == replyTimestampedValue
	}
	e.builder.addCommand(command{spec: spec, reply: spec.reply, version: e.session.version, accessCount: len(names)})
	return nil
}

func (e *executor) runHandler(spec *commandSpec, arguments [][]byte) {
	texts := make([]string, len(arguments))
	for index, argument := range arguments {
		texts[index] = string(argument)
	}
	if spec.isBlocking || isBlockingSubcommand(spec, texts) {
		e.addBlockingTask(spec, texts)
		return
	}
	reply, err := spec.handle(e.session, texts)
	e.addResult(spec, reply, err)
}

func newArgumentCountError(spec *commandSpec) error {
	return fmt.Errorf("wrong number of arguments for '%s' command", spec.name)
}

func newSubcommandError(arguments []string, usage string) error {
	return fmt.Errorf("unknown subcommand %.64q with %d arguments, expected %s", arguments[0], len(arguments)-1, usage)
}
