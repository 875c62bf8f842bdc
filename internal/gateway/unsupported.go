package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/korimo/quoreg/internal/gateway/glob"
)

// refusal explains why registers cannot support some commands, and what to use instead.
type refusal struct {
	commands    []string // commands holds glob patterns.
	explanation string
}

const multipleNameExplanation = "it needs atomicity across names; use a pipeline of SET commands"

const transactionExplanation = "there are no transactions; " +
	"use a pipeline without MULTI (in redis-py, pipeline(transaction=False))"

const readModifyWriteExplanation = "it needs read-modify-write, which registers cannot do; give each name one owner " +
	"that uses GET and SET, or use QUOREG.SETAT to keep the latest version, or QUOREG.CREATE to create an empty name"

const expiryChangeExplanation = "a value and its deadline are one version, and changing only one needs " +
	"read-modify-write; write both with SET name value EX seconds, keep a deadline with PEXPIRETIME and PXAT, " +
	"or remove it with a plain SET"

var errMultipleNames = errors.New("MSET is not supported: " + multipleNameExplanation + ", or MSET with one name")

var refusals = []refusal{{
	commands: strings.Fields(`APPEND BITFIELD DECR DECRBY DELEX DELIFEQ GETDEL GETSET INCR INCRBY INCRBYFLOAT SETBIT
		SETNX SETRANGE EVAL EVAL_RO EVALSHA EVALSHA_RO FCALL FCALL_RO FUNCTION SCRIPT`),
	explanation: readModifyWriteExplanation,
}, {
	commands:    strings.Fields("EXPIRE EXPIREAT GETEX PERSIST PEXPIRE PEXPIREAT"),
	explanation: expiryChangeExplanation,
}, {
	commands:    strings.Fields("COPY MOVE MSETEX MSETNX RENAME RENAMENX"),
	explanation: multipleNameExplanation,
}, {
	commands:    strings.Fields("FLUSHALL FLUSHDB KEYS RANDOMKEY SWAPDB"),
	explanation: "it needs atomicity across names; use SCAN to list names and DEL to remove them",
}, {
	commands:    strings.Fields("DISCARD EXEC MULTI UNWATCH WATCH"),
	explanation: "it needs atomicity across names, and " + transactionExplanation,
}, {
	commands: strings.Fields(`HDEL HEXISTS HEXPIRE* HGET* HINCRBY* HKEYS HLEN HMGET HMSET HPERSIST HPEXPIRE* HPTTL
		HRANDFIELD HSCAN HSET* HSTRLEN HTTL HVALS JSON.*`),
	explanation: "every value is a string; use GET and SET with all fields in one value, " +
		"or with one name per field, such as driver/42/status",
}, {
	commands: strings.Fields("GEO*"),
	explanation: "there is no geospatial index; store each position with QUOREG.SETAT, keep the index in the " +
		"application, and read the candidates with MGET",
}, {
	commands: strings.Fields(`BLM* BLPOP BRPOP* BZ* LINDEX LINSERT LLEN LMOVE LMPOP LPOP LPOS LPUSH* LRANGE LREM LSET
		LTRIM PF* RPOP* RPUSH* SADD SCARD SDIFF* SINTER* SISMEMBER SMEMBERS SMISMEMBER SMOVE SORT* SPOP SRANDMEMBER SREM
		SSCAN SUNION* Z*`),
	explanation: "every value is a string; use GET and SET with the whole collection in one value that has one " +
		"writer, or SCAN with one name per element under a prefix",
}, {
	commands: strings.Fields("*PUBLISH X*"),
	explanation: "there are no streams, and channels carry only the changes of names; SET a name and SUBSCRIBE to " +
		"__watch__:NAME for its latest value, or use a message broker if every message counts",
}, {
	commands:    strings.Fields("SSUBSCRIBE SUNSUBSCRIBE"),
	explanation: "every gateway serves every channel; use SUBSCRIBE or PSUBSCRIBE",
}, {
	commands:    strings.Fields("PUBSUB"),
	explanation: "each gateway knows only its own subscribers; use INFO clients or CLIENT LIST TYPE pubsub",
}, {
	commands:    strings.Fields("BITCOUNT BITFIELD_RO BITOP BITPOS GETBIT GETRANGE LCS MEMORY OBJECT SUBSTR"),
	explanation: "values are opaque; use GET for the whole value, or STRLEN for its size",
}, {
	commands: strings.Fields(`BGREWRITEAOF BGSAVE DUMP FAILOVER LASTSAVE MIGRATE PSYNC REPLCONF REPLICAOF RESTORE SAVE
		SLAVEOF SYNC`),
	explanation: "every write is already replicated and durable; " +
		"to copy data, use quoreg backup, quoreg restore or quoreg import",
}, {
	commands:    strings.Fields("DEBUG LATENCY MONITOR"),
	explanation: "use SLOWLOG GET, INFO commandstats, /metrics or quoreg hotkeys",
}, {
	commands:    strings.Fields("ACL"),
	explanation: "edit the file of --users-file, which the gateway reloads",
}}

// trackTransaction follows the rejection of the command name for any reason. MULTI, EXEC and DISCARD are always
// rejected.
func (s *session) trackTransaction(name []byte) {
	switch {
	case isKeyword(name, "MULTI"):
		s.isInTransaction = true
	case isKeyword(name, "EXEC"), isKeyword(name, "DISCARD"):
		s.isInTransaction = false
	}
}

// refuseCommand returns the error for an unsupported command, or for any command of a refused transaction. Clients
// send a whole transaction before they read the reply to MULTI, so its commands must not run one by one.
func (s *session) refuseCommand(name []byte) error {
	const maxQuotedBytes = 64
	uppercase := strings.ToUpper(string(name[:min(len(name), maxQuotedBytes)]))
	if s.isInTransaction {
		return fmt.Errorf("%.64q was not run, because it is between a refused MULTI and its EXEC or DISCARD: %s",
			name, transactionExplanation)
	}
	isMatch := func(pattern string) bool { return glob.Match(pattern, uppercase) }
	for _, candidate := range refusals {
		if slices.ContainsFunc(candidate.commands, isMatch) {
			return fmt.Errorf("%s is not supported: %s", uppercase, candidate.explanation)
		}
	}
	return fmt.Errorf("unknown command %.64q; COMMAND LIST shows the supported commands", name)
}

// refuseSetOption returns the error for the name of a setOption that has no format.
func refuseSetOption(spec *commandSpec, option string) error {
	explanation := readModifyWriteExplanation
	if option == "KEEPTTL" {
		explanation = expiryChangeExplanation
	}
	return fmt.Errorf("%s with %s is not supported: %s", strings.ToUpper(spec.name), option, explanation)
}
