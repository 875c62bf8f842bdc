package bulk

import (
	"context"
	"errors"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// prepareTimestampedWrite returns the operation that restores write, a PutAt or DeleteAt, once it may be submitted.
func (l *loader) prepareTimestampedWrite(
	ctx context.Context, write coordinator.Operation,
) (coordinator.Operation, error) {
	if !l.clock.isValidTimestamp(write.Timestamp) {
		return l.omitTimestamp(&write), nil
	}
	return write, l.clock.waitForMinAge(ctx, write.Timestamp)
}

// omitTimestamp returns the substitute for a PutAt or DeleteAt that cannot be stored. Its Found reports a conflict.
func (l *loader) omitTimestamp(write *coordinator.Operation) coordinator.Operation {
	if write.Kind == coordinator.KindDeleteAt {
		return coordinator.Operation{Kind: coordinator.KindExists, Name: write.Name}
	}
	return l.newRestore(write.Name, write.Value, write.Expiry)
}

// getSubstitute is omitTimestamp for a write that was refused. A tombstone that the fence has passed while it was being
// stored is repeated, because it may be at no member (R26).
func (l *loader) getSubstitute(write *coordinator.Operation) coordinator.Operation {
	if errors.Is(write.Err, abd.ErrStaleWrite) {
		return coordinator.Operation{Kind: write.Kind, Name: write.Name, Timestamp: write.Timestamp, IsRestored: true}
	}
	return l.omitTimestamp(write)
}

// isTimestampRefused reports whether a PutAt or DeleteAt has failed because its name has been written, or because its
// timestamp has expired or is in the future, or whether a DeleteAt needs a repetition.
func isTimestampRefused(operation *coordinator.Operation) bool {
	err := operation.Err
	if operation.Kind == coordinator.KindDeleteAt && errors.Is(err, abd.ErrStaleWrite) {
		return true
	}
	return operation.Kind.IsTimestamped() && (errors.Is(err, register.ErrSuperseded) ||
		errors.Is(err, register.ErrExpired) || errors.Is(err, register.ErrInvalidArgument))
}

// resolveRefusals gives each refused PutAt or DeleteAt of operations the Found and Err of getSubstitute. The saved
// state at a lower version is a conflict too, because raising that version could replace a concurrent write.
func (l *loader) resolveRefusals(operations []coordinator.Operation) {
	var refused []*coordinator.Operation
	batch := newLoadBatch()
	for index := range operations {
		if write := &operations[index]; isTimestampRefused(write) {
			refused = append(refused, write)
			batch.call.Operations = append(batch.call.Operations, l.getSubstitute(write))
		}
	}
	if len(refused) == 0 {
		return
	}
	l.destination.Submit(&batch.call)
	<-batch.done
	l.resolveRefusals(batch.call.Operations)
	for index, write := range refused {
		result := &batch.call.Operations[index]
		isOutdated := errors.Is(write.Err, register.ErrSuperseded) && write.HasReadLowerVersion()
		write.Found, write.Err = result.Found || isOutdated, result.Err
	}
}
