package gateway

import (
	"math"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/acl"
)

const (
	unlimited           = math.MaxInt
	maxCommandNameBytes = 16
)

// commandHandler returns the encoded reply to a command. arguments excludes the command name.
type commandHandler func(caller *session, arguments []string) (reply []byte, err error)

// commandSpec describes a supported command. Argument counts exclude the command name.
type commandSpec struct {
	name                               string
	index                              int // index is the index of the spec in commandSpecs.
	minArgumentCount, maxArgumentCount int
	aclCommand                         *acl.Command
	allowsUnauthenticated              bool
	// handle answers a command without names. If it is nil, kind and reply describe the command.
	handle commandHandler
	// isBlocking lets handle wait, but not change the session. See blockingTask.
	isBlocking bool
	kind       coordinator.Kind
	reply      replyKind
	// ttlFormat is set for a Put whose second argument is a TTL.
	ttlFormat timeFormat
	// needsConfirmation makes a successful reply wait for pubsub.Subscriber.Confirm.
	needsConfirmation bool
}

// getNames returns the arguments that are names. It requires a data command with at least one argument.
func (s *commandSpec) getNames(arguments [][]byte) [][]byte {
	if s.kind == coordinator.KindPut || s.kind.IsTimestamped() {
		return arguments[:1]
	}
	return arguments
}

// commandSpecs is searched in order, so the most frequent commands are first.
var commandSpecs [commandSpecCount]commandSpec

const commandSpecCount = 45

// COMMAND lists commandSpecs, so an initializer expression would be a reference cycle.
func init() {
	commandSpecs = [...]commandSpec{
		newDataSpec("get", 1, 1, coordinator.KindGet, replyValue),
		newDataSpec("set", 2, unlimited, coordinator.KindPut, replyOK),
		newDataSpec("mget", 1, unlimited, coordinator.KindGet, replyValueArray),
		newDataSpec("quoreg.setat", 3, unlimited, coordinator.KindPutAt, replyFoundCount),
		newExpiringSetSpec("setex", relativeSeconds),
		newExpiringSetSpec("psetex", relativeMilliseconds),
		newDataSpec("quoreg.getat", 1, 1, coordinator.KindGet, replyTimestampedValue),
		newDataSpec("del", 1, unlimited, coordinator.KindDelete, replyFoundCount),
		newDataSpec("quoreg.delat", 2, 2, coordinator.KindDeleteAt, replyFoundCount),
		newDataSpec("unlink", 1, unlimited, coordinator.KindDelete, replyFoundCount),
		newDataSpec("exists", 1, unlimited, coordinator.KindExists, replyFoundCount),
		newDataSpec("mset", 2, unlimited, coordinator.KindPut, replyOK),
		newDataSpec("type", 1, 1, coordinator.KindExists, replyType),
		newDataSpec("strlen", 1, 1, coordinator.KindGet, replyValueLength),
		newDataSpec("ttl", 1, 1, coordinator.KindExists, replyTTLSeconds),
		newDataSpec("pttl", 1, 1, coordinator.KindExists, replyTTLMilliseconds),
		newDataSpec("expiretime", 1, 1, coordinator.KindExists, replyDeadlineSeconds),
		newDataSpec("pexpiretime", 1, 1, coordinator.KindExists, replyDeadlineMilliseconds),
		newDataSpec("quoreg.create", 1, 1, coordinator.KindCreate, replyOK),
		newDataSpec("quoreg.lookup", 1, 1, coordinator.KindLookup, replyValue),
		newBlockingSpec("scan", 1, unlimited, handleScan),
		newBlockingSpec("dbsize", 0, 0, handleDBSize),
		newBlockingSpec("slowlog", 1, 2, handleSlowLog),
		newBlockingSpec("info", 0, unlimited, handleInfo),
		newHandshakeSpec("hello", 0, unlimited, (*session).handleHello),
		newHandshakeSpec("auth", 1, 2, (*session).handleAuth),
		newHandshakeSpec("quit", 0, unlimited, (*session).handleQuit),
		newHandshakeSpec("reset", 0, 0, (*session).handleReset),
		newConnectionSpec("ping", 0, 1, handlePing),
		newConnectionSpec("echo", 1, 1, handlePing),
		newSubscribeSpec("subscribe", false),
		newSubscribeSpec("psubscribe", true),
		newUnsubscribeSpec("unsubscribe", false),
		newUnsubscribeSpec("punsubscribe", true),
		newConnectionSpec("select", 1, 1, handleSelect),
		newConnectionSpec("client", 1, unlimited, (*session).handleClient),
		newConnectionSpec("command", 0, unlimited, handleCommandQuery),
		newConnectionSpec("config", 1, unlimited, handleConfig),
		newConnectionSpec("time", 0, 0, handleTime),
		newConnectionSpec("cluster", 1, unlimited, handleCluster),
		newConnectionSpec("readonly", 0, 0, handleReadMode),
		newConnectionSpec("readwrite", 0, 0, handleReadMode),
		newConnectionSpec("role", 0, 0, handleRole),
		newConnectionSpec("wait", 2, 2, handleWait),
		newConnectionSpec("waitaof", 3, 3, handleWaitAOF),
	}
	for index := range commandSpecs {
		commandSpecs[index].index = index
		commandSpecs[index].aclCommand = acl.MustFindCommand(commandSpecs[index].name)
	}
}

func newConnectionSpec(name string, minCount, maxCount int, handle commandHandler) commandSpec {
	return commandSpec{name: name, minArgumentCount: minCount, maxArgumentCount: maxCount, handle: handle}
}

func newHandshakeSpec(name string, minCount, maxCount int, handle commandHandler) commandSpec {
	spec := newConnectionSpec(name, minCount, maxCount, handle)
	spec.allowsUnauthenticated = true
	return spec
}

func newBlockingSpec(name string, minCount, maxCount int, handle commandHandler) commandSpec {
	spec := newConnectionSpec(name, minCount, maxCount, handle)
	spec.isBlocking = true
	return spec
}

func newDataSpec(name string, minCount, maxCount int, kind coordinator.Kind, reply replyKind) commandSpec {
	return commandSpec{
		name: name, minArgumentCount: minCount, maxArgumentCount: maxCount,
		kind: kind, reply: reply,
	}
}

func newExpiringSetSpec(name string, ttlFormat timeFormat) commandSpec {
	spec := newDataSpec(name, 3, 3, coordinator.KindPut, replyOK)
	spec.ttlFormat = ttlFormat
	return spec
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
