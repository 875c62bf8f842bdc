package gateway

import (
	"fmt"
	"strconv"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// handleCommand adds exactly one command to the open batch.
func (c *connection) handleCommand(name []byte, arguments [][]byte) {
	if users := c.server.users.Load(); users != c.session.users {
		c.session.refreshUser(users)
	}
	spec := findCommandSpec(name)
	c.currentSpec = spec
	if err := c.startCommand(spec, name, arguments); err != nil {
		if spec != nil {
			c.server.commandCounters[spec.index].rejectedCount.Add(1)
		}
		c.currentSpec = nil // A rejected command does not count as a call.
		c.addError(err)
	}
}

// startCommand returns an error if the command is rejected before it runs.
func (c *connection) startCommand(spec *commandSpec, name []byte, arguments [][]byte) error {
	switch {
	case !c.session.isAuthenticated && (spec == nil || !spec.allowsUnauthenticated):
		c.server.logWarning("command refused", c.session.remoteAddress, errNotAuthenticated)
		return errNotAuthenticated
	case spec == nil || (c.session.isInTransaction && spec.name != "quit" && spec.name != "reset"):
		return c.session.refuseCommand(name)
	case len(arguments) < spec.minArgumentCount || len(arguments) > spec.maxArgumentCount:
		return newArgumentCountError(spec)
	case !spec.allowsUnauthenticated && !c.session.user.CanRun(spec.aclCommand.ResolveSubcommand(arguments)):
		return c.session.refusePermission(spec.aclCommand.ResolveSubcommand(arguments))
	case spec.handle == nil:
		return c.addDataCommand(spec, arguments)
	}
	c.runHandler(spec, arguments)
	return nil
}

func (c *connection) addDataCommand(spec *commandSpec, arguments [][]byte) (err error) {
	names, value, timestamp := arguments, []byte(nil), uint64(0)
	switch spec.kind {
	case coordinator.KindPut:
		if len(arguments) > 2 {
			return refuseExtraArguments(spec, arguments[2:])
		}
		names, value = arguments[:1], arguments[1]
	case coordinator.KindPutAt:
		names, value = arguments[:1], arguments[2]
	case coordinator.KindDeleteAt:
		names = arguments[:1]
	}
	if spec.kind.IsTimestamped() {
		timestamp, err = parseTimestamp(arguments[1])
		if err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := register.ValidateNameLength(len(name)); err != nil {
			return err
		}
		if !c.session.canAccess(spec.aclCommand, name) {
			return c.session.refuseName(spec.name, name)
		}
	}
	if c.openBatch == nil {
		c.openNewBatch(computeSizeClass(len(names)))
	}
	open := c.openBatch
	open.accesses = reserveCapacity(open.accesses, len(names))
	prefetchCapacity(open.accesses, len(names)+prefetchedCommandCount)
	for _, name := range names {
		open.addAccess(spec.kind, name, value).timestamp = timestamp
	}
	c.addCommand(command{reply: spec.reply, version: c.session.version, accessCount: len(names)})
	return nil
}

// parseTimestamp leaves the upper bound to the coordinator, which knows the clocks of the members.
func parseTimestamp(text []byte) (uint64, error) {
	timestamp, err := strconv.ParseUint(string(text), 10, 63)
	if err != nil || timestamp < abd.MinTimestamp {
		return 0, fmt.Errorf("%w: timestamp %.64q, expected a time since 2001 as an integer of Unix microseconds",
			register.ErrInvalidArgument, text)
	}
	return timestamp, nil
}

func (c *connection) runHandler(spec *commandSpec, arguments [][]byte) {
	texts := make([]string, len(arguments))
	for index, argument := range arguments {
		texts[index] = string(argument)
	}
	if spec.isBlocking || isClientList(spec, texts) {
		c.runBlocking(func() ([]byte, error) { return spec.handle(&c.session, texts) })
	} else if reply, err := spec.handle(&c.session, texts); err != nil {
		c.addError(err)
	} else {
		c.addReply(reply)
	}
}

func newArgumentCountError(spec *commandSpec) error {
	return fmt.Errorf("wrong number of arguments for '%s' command", spec.name)
}

func newSubcommandError(arguments []string, usage string) error {
	return fmt.Errorf("unknown subcommand %.64q with %d arguments, expected %s", arguments[0], len(arguments)-1, usage)
}
