package gateway

import (
	"errors"

	"github.com/korimo/quoreg/internal/gateway/delayed"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// replyKind selects how the results of a command's accesses become its reply.
type replyKind uint8

const (
	replyEncoded replyKind = iota // The command has no access, and command.encodedReply is its reply.
	replyOK
	replyValue
	replyValueArray
	replyTimestampedValue
	replyFoundCount
	replyType
	replyValueLength
	replyTTLSeconds
	replyTTLMilliseconds
	replyDeadlineSeconds
	replyDeadlineMilliseconds
)

// These are the replies of TTL, PTTL, EXPIRETIME and PEXPIRETIME that are no time.
const (
	timeToLiveWithoutExpiry = -1
	timeToLiveOfAbsentName  = -2
)

// codedError is an error whose text begins with its own error code.
type codedError string

func (e codedError) Error() string { return string(e) }

// appendResult encodes the replies of a fixed size. The responder encodes those that can be large.
func appendResult(buffer []byte, answered *command, accesses []access) []byte {
	switch isFound := accesses[0].isFound; {
	case answered.reply == replyOK:
		return append(buffer, resp.OK...)
	case answered.reply == replyFoundCount:
		return resp.AppendInteger(buffer, countFound(accesses))
	case answered.reply == replyValueLength:
		return resp.AppendInteger(buffer, len(accesses[0].value))
	case answered.reply == replyType && isFound:
		return append(buffer, "+string\r\n"...)
	case answered.reply == replyType:
		return append(buffer, "+none\r\n"...)
	case !isFound:
		return resp.AppendInteger(buffer, timeToLiveOfAbsentName)
	case accesses[0].expiry == 0:
		return resp.AppendInteger(buffer, timeToLiveWithoutExpiry)
	default:
		return resp.AppendInteger(buffer, answered.reply.convertDeadline(uint64(accesses[0].expiry), readWallClock()))
	}
}

// convertDeadline returns the reply for deadline at the time now, both in Unix microseconds. It rounds as Valkey does.
func (k replyKind) convertDeadline(deadline, now uint64) int {
	milliseconds := int(deadline / 1000)
	if k == replyTTLSeconds || k == replyTTLMilliseconds {
		milliseconds = max(milliseconds-int(now/1000), 0)
	}
	if k == replyTTLSeconds || k == replyDeadlineSeconds {
		return (milliseconds + 500) / 1000
	}
	return milliseconds
}

func countFound(accesses []access) (foundCount int) {
	for index := range accesses {
		if accesses[index].isFound {
			foundCount++
		}
	}
	return foundCount
}

// mayHaveWritten reports whether a failed command may have an effect: a DEL can fail for one name and not another.
func mayHaveWritten(accesses []access) bool {
	for index := range accesses {
		current := &accesses[index]
		if isWriteKind(current.kind) && (current.err == nil || errors.Is(current.err, register.ErrUnknownOutcome)) {
			return true
		}
	}
	return false
}

// appendError encodes and counts an error reply. Every code but UNKNOWNOUTCOME promises that nothing was written.
func (s *Server) appendError(buffer []byte, account *userAccount, err error, isOutcomeUnknown bool) []byte {
	s.errorReplyCount.Add(1)
	code, suffix := "ERR ", ""
	switch _, hasCode := errors.AsType[codedError](err); {
	case hasCode:
		code = ""
	case isOutcomeUnknown:
		code = "UNKNOWNOUTCOME "
		if !errors.Is(err, register.ErrUnknownOutcome) {
			suffix = " (this concerns only one name; the command may have deleted others)"
		}
	case errors.Is(err, register.ErrUnknownOutcome):
		code, suffix = "UNAVAILABLE ", " (this concerns the write that preceded this read)"
	case errors.Is(err, register.ErrUnavailable), errors.Is(err, register.ErrClosed),
		errors.Is(err, delayed.ErrAbandoned):
		code = "UNAVAILABLE "
	case errors.Is(err, register.ErrOverloaded):
		code = "OVERLOADED "
	case errors.Is(err, register.ErrExpired):
		code = "EXPIRED "
	case errors.Is(err, register.ErrQuotaExceeded):
		code = "QUOTA "
	}
	text := code + err.Error() + suffix
	account.countRefusal(text, err)
	return resp.AppendError(buffer, text)
}
