package watch

import (
	"github.com/korimo/quoreg/internal/platform/prefetch"
)

// applyResults delivers each result of batch that differs from the previous one of its name, and passes all of them to
// the snapshots that wait for them.
func (e *Engine) applyResults(batch *readBatch) {
	isCurrent := batch.cluster == e.task.directory.Manifest.ClusterID
	versions, valueBytes := make([]version, len(batch.entries)), 0
	for index := range batch.Operations {
		prefetch.Value(batch.entries[index])
		prefetch.String(batch.Operations[index].Name)
		prefetch.Bytes(batch.Operations[index].Value)
		if length := len(batch.Operations[index].Value); length <= maxCopiedValueBytes {
			valueBytes += length
		}
	}
	values := make([]byte, 0, valueBytes)
	for index, target := range batch.entries {
		var result *version
		if operation := &batch.Operations[index]; operation.Err == nil && isCurrent {
			result = &versions[index]
			values = result.setResult(operation, values)
			e.deliverChange(target, result)
			e.reader.finishRead(target, operation.Tag(), operation.Found)
		} else {
			e.reader.retryRead(target, batch.queue)
		}
		if index < len(batch.waiters) {
			for _, waiting := range batch.waiters[index] {
				e.snapshotter.finishWaiter(waiting, result)
			}
		}
	}
	e.reader.releaseBatch(batch)
}

// deliverChange stages result for all subscriptions of target, unless they have it or will read it themselves.
func (e *Engine) deliverChange(target *entry, result *version) {
	// One deletion can change its tag twice, and neither change is an event: reclamation gives the tombstone of an
	// expiry the next tag, and later removes any tombstone, which leaves the zero tag.
	isReclaimed := result.tag.IsZero()
	isSameDeletion := result.kind == EventDelete && !target.has(flagExists) &&
		(isReclaimed || result.tag == target.tag.Successor())
	if result.tag == target.tag || isSameDeletion || target.has(flagUnread|flagRemoved) {
		return
	}
	if isReclaimed {
		result.tag.Counter = max(e.task.directory.GetPlacement(int(target.shard)).Sweep, target.tag.Counter+1) - 1
	}
	target.changeSequence = e.task.sequence
	for _, matching := range e.topics.matchTopics(target.getName()) {
		for _, current := range matching.subscriptions {
			e.publisher.stageDelivery(current.watcher, delivery{current, result})
		}
	}
}
