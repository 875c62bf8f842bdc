package storage

import "testing"

func TestBacklogReusesItsBuffersAndThenReleasesThem(t *testing.T) {
	const requestBytes, burstCount = 1 << 20, 16
	var queue batchQueue
	records, allocated := make([]byte, requestBytes), map[*commitBatch]bool{}
	for range 4 {
		for len(queue.batches) < burstCount {
			allocated[queue.appendRecords(&queue.batches, records, requestBytes)] = true
		}
		for len(queue.batches) > 1 {
			queue.releaseBatch(popBatch(&queue.batches))
		}
	}
	if len(allocated) != burstCount {
		t.Errorf("allocated batches = %d, expected %d", len(allocated), burstCount)
	}
	queue.releaseBatch(popBatch(&queue.batches))
	if len(queue.freeBatches) != maxFreeBatchCount {
		t.Errorf("free batches after the backlog = %d, expected %d", len(queue.freeBatches), maxFreeBatchCount)
	}
}
