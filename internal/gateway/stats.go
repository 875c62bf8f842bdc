package gateway

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/gateway/pubsub"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Stats is a snapshot of the counters of a Server. All but ConnectionCount and Subscriptions are cumulative.
type Stats struct {
	ConnectionCount            uint64
	AcceptedConnectionCount    uint64
	RefusedConnectionCount     uint64 // RefusedConnectionCount counts the refusals at Config.MaxConnectionCount.
	CommandCount               uint64
	ErrorReplyCount            uint64
	FailedOperationCount       uint64 // FailedOperationCount counts final failures, and no attempt that is repeated.
	ProtocolErrorCount         uint64
	AuthenticationFailureCount uint64 // AuthenticationFailureCount counts wrong passwords and failed TLS handshakes.
	PermissionRefusalCount     uint64 // PermissionRefusalCount counts the commands refused with NOPERM.
	OutputLimitCount           uint64 // OutputLimitCount counts the connections closed at Config.MaxOutputBytes.
	ReadStages, WriteStages    StageLatencies
	Subscriptions              pubsub.Stats
	// Users has the empty name for the connections that have not authenticated.
	Users map[string]UserStats
}

// counters is the source of Stats and INFO.
type counters struct {
	acceptedConnectionCount, refusedConnectionCount, commandCount, errorReplyCount atomic.Uint64
	protocolErrorCount, authenticationFailureCount, outputLimitCount               atomic.Uint64
	readStages, writeStages                                                        stageHistograms
	failedOperationCount                                                           atomic.Uint64
	permissionRefusalCount, supersededWriteCount, expiredWriteCount                atomic.Uint64
	commandCounters                                                                [commandSpecCount]commandCounters
}

// Stats returns the current counters.
func (s *Server) Stats() Stats {
	return Stats{
		ConnectionCount:            uint64(s.countConnections()),
		AcceptedConnectionCount:    s.acceptedConnectionCount.Load(),
		RefusedConnectionCount:     s.refusedConnectionCount.Load(),
		CommandCount:               s.commandCount.Load(),
		ErrorReplyCount:            s.errorReplyCount.Load(),
		FailedOperationCount:       s.failedOperationCount.Load(),
		ProtocolErrorCount:         s.protocolErrorCount.Load(),
		AuthenticationFailureCount: s.authenticationFailureCount.Load(),
		PermissionRefusalCount:     s.permissionRefusalCount.Load(),
		OutputLimitCount:           s.outputLimitCount.Load(),
		ReadStages:                 s.readStages.takeSnapshot(),
		WriteStages:                s.writeStages.takeSnapshot(),
		Subscriptions:              s.hub.Stats(),
		Users:                      s.accounts.takeSnapshot(),
	}
}

// commandCounters holds the figures of INFO commandstats for one commandSpec.
type commandCounters struct{ callCount, microseconds, rejectedCount, failedCount atomic.Uint64 }

// slowestCall describes the slowest call of a batch.
type slowestCall struct {
	submitTime  time.Duration
	trace       coordinator.Trace
	isReadTrace bool
}

func sumPhases(trace *coordinator.Trace) time.Duration {
	return trace.Queue + trace.Query + trace.Store
}

// recordCall is called when a call with accesses of the batch has ended.
func (s *slowestCall) recordCall(ended *call) {
	if sumPhases(&ended.Trace) >= sumPhases(&s.trace) {
		*s = slowestCall{submitTime: ended.submitTime, trace: ended.Trace, isReadTrace: !ended.isWrite}
	}
}

// recordBatch is called when the last reply of answered has been encoded. Each command counts with the duration of the
// whole batch, so that the shared counters change once per batch and commandSpec.
func (s *Server) recordBatch(answered *batch, now time.Duration, caller *session) (hasFailure bool) {
	duration := max(now-answered.stamp.ParseTime, 0)
	s.commandCount.Add(uint64(len(answered.commands)))
	var callCounts [commandSpecCount]uint32
	lastSpecIndex, writeCount := 0, 0
	for current, accesses := range answered.iterateExecutedCommands {
		callCounts[current.spec.index]++
		lastSpecIndex = max(lastSpecIndex, current.spec.index)
		if isWriteKind(current.spec.kind) {
			writeCount += len(accesses)
		}
		if current.spec.kind.IsTimestamped() && !accesses[0].isFound {
			s.countUnstoredWrite(accesses[0].err)
		}
		if hasFailed(current, accesses) {
			s.commandCounters[current.spec.index].failedCount.Add(1)
			hasFailure = true
		}
	}
	answered.account.countOperations(len(answered.accesses)-writeCount, writeCount)
	for index, callCount := range callCounts[:lastSpecIndex+1] {
		if callCount > 0 {
			s.commandCounters[index].callCount.Add(uint64(callCount))
			s.commandCounters[index].microseconds.Add(uint64(callCount) * uint64(duration.Microseconds()))
		}
	}
	switch {
	case answered.submitTime == 0: // The batch needed no call.
	case answered.isReadTrace:
		s.readStages.recordBatch(answered, now)
	default:
		s.writeStages.recordBatch(answered, now)
	}
	if duration >= s.config.SlowLogThreshold {
		s.logSlowBatch(answered, duration, caller)
	}
	return hasFailure
}

// countUnstoredWrite counts a timestamped write whose reply is 0 or err.
func (s *Server) countUnstoredWrite(err error) {
	if err == nil {
		s.supersededWriteCount.Add(1)
	} else if errors.Is(err, register.ErrExpired) {
		s.expiredWriteCount.Add(1)
	}
}

// iterateExecutedCommands yields each command that was not rejected, with its accesses.
func (b *batch) iterateExecutedCommands(yield func(*command, []access) bool) {
	accesses := b.accesses
	for index := range b.commands {
		current := &b.commands[index]
		if current.spec != nil && !yield(current, accesses[:current.accessCount]) {
			return
		}
		accesses = accesses[current.accessCount:]
	}
}

func hasFailed(answered *command, accesses []access) bool {
	for index := range accesses {
		if accesses[index].err != nil {
			return true
		}
	}
	return len(answered.encodedReply) > 0 && answered.encodedReply[0] == '-'
}
