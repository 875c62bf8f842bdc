package gateway

import (
	"fmt"
	"math"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/register"
)

const (
	unlimited           = math.MaxInt
	maxCommandNameBytes = 16
)

// commandSpec describes a supported command. Argument counts exclude the command name.
type commandSpec struct {
	name                               string
	minArgumentCount, maxArgumentCount int
	// handle answers a command without names. If it is nil, kind and reply describe the command.
	handle                func(c *connection, arguments []string) (reply []byte, err error)
	kind                  coordinator.Kind
	reply                 replyKind
	allowsUnauthenticated bool
	isBlocking            bool
}

// commandSpecs is searched in order, so the most frequent commands are first.
var commandSpecs []commandSpec

// COMMAND lists commandSpecs, so an initializer expression would be a reference cycle.
func init() {
	commandSpecs = []commandSpec{
		{name: "get", minArgumentCount: 1, maxArgumentCount: 1, kind: coordinator.KindGet, reply: replyValue},
		{name: "set", minArgumentCount: 2, maxArgumentCount: unlimited, kind: coordinator.KindPut, reply: replyOK},
		{name: "mget", minArgumentCount: 1, maxArgumentCount: unlimited, kind: coordinator.KindGet, reply: replyValueArray},
		{name: "del", minArgumentCount: 1, maxArgumentCount: unlimited, kind: coordinator.KindDelete, reply: replyFoundCount},
		{name: "unlink", minArgumentCount: 1, maxArgumentCount: unlimited, kind: coordinator.KindDelete, reply: replyFoundCount},
		{name: "exists", minArgumentCount: 1, maxArgumentCount: unlimited, kind: coordinator.KindExists, reply: replyFoundCount},
		{name: "quoreg.create", minArgumentCount: 1, maxArgumentCount: 1, kind: coordinator.KindCreate, reply: replyOK},
		{name: "quoreg.lookup", minArgumentCount: 1, maxArgumentCount: 1, kind: coordinator.KindLookup, reply: replyValue},
		{name: "scan", minArgumentCount: 1, maxArgumentCount: unlimited, handle: (*connection).handleScan, isBlocking: true},
		{name: "ping", maxArgumentCount: 1, handle: (*connection).handlePing},
		{name: "echo", minArgumentCount: 1, maxArgumentCount: 1, handle: (*connection).handlePing},
		{name: "hello", maxArgumentCount: unlimited, handle: (*connection).handleHello, allowsUnauthenticated: true},
		{name: "auth", minArgumentCount: 1, maxArgumentCount: 2, handle: (*connection).handleAuth, allowsUnauthenticated: true},
		{name: "quit", maxArgumentCount: unlimited, handle: (*connection).handleQuit, allowsUnauthenticated: true},
		{name: "select", minArgumentCount: 1, maxArgumentCount: 1, handle: (*connection).handleSelect},
		{name: "client", minArgumentCount: 1, maxArgumentCount: unlimited, handle: (*connection).handleClient},
		{name: "command", maxArgumentCount: unlimited, handle: (*connection).handleCommandQuery},
		{name: "info", maxArgumentCount: unlimited, handle: (*connection).handleInfo},
		{name: "config", minArgumentCount: 1, maxArgumentCount: unlimited, handle: (*connection).handleConfig},
	}
}

// findCommandSpec ignores the case of name, and returns nil for an unsupported command.
func findCommandSpec(name []byte) *commandSpec {
	var lowercase [maxCommandNameBytes]byte
	if len(name) > len(lowercase) {
		return nil
	}
	for index, character := range name {
		if 'A' <= character && character <= 'Z' {
			character += 'a' - 'A'
		}
		lowercase[index] = character
	}
	for index := range commandSpecs {
		if commandSpecs[index].name == string(lowercase[:len(name)]) {
			return &commandSpecs[index]
		}
	}
	return nil
}

// handleCommand adds exactly one command to the open batch.
func (c *connection) handleCommand(name []byte, arguments [][]byte) {
	var err error
	switch spec := findCommandSpec(name); {
	case !c.isAuthenticated && (spec == nil || !spec.allowsUnauthenticated):
		err = errNotAuthenticated
	case spec == nil || (c.isInTransaction && spec.name != "quit"):
		err = c.refuseCommand(name)
	case len(arguments) < spec.minArgumentCount || len(arguments) > spec.maxArgumentCount:
		err = fmt.Errorf("wrong number of arguments for '%s' command", spec.name)
	case spec.handle == nil:
		err = c.addDataCommand(spec, arguments)
	default:
		err = c.runHandler(spec, arguments)
	}
	if err != nil {
		c.addError(err)
	}
}

func (c *connection) addDataCommand(spec *commandSpec, arguments [][]byte) error {
	names, value := arguments, []byte(nil)
	if spec.kind == coordinator.KindPut {
		if len(arguments) > 2 {
			return refuseSetOption(arguments[2])
		}
		names, value = arguments[:1], arguments[1]
	}
	for _, name := range names {
		if err := register.ValidateNameLength(len(name)); err != nil {
			return err
		}
	}
	open := c.getOpenBatch()
	for _, name := range names {
		open.addAccess(spec.kind, name, value)
	}
	c.addCommand(command{reply: spec.reply, version: c.version, accessCount: len(names)})
	return nil
}

func (c *connection) runHandler(spec *commandSpec, arguments [][]byte) error {
	texts := make([]string, len(arguments))
	for index, argument := range arguments {
		texts[index] = string(argument)
	}
	if spec.isBlocking {
		c.runBlocking(func() ([]byte, error) { return spec.handle(c, texts) })
		return nil
	}
	reply, err := spec.handle(c, texts)
	if err == nil {
		c.addReply(reply)
	}
	return err
}
