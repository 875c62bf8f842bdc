package bulk

const (
	// A load keeps maxPendingBatches in flight, so that reading the source, queries and syncs overlap. A batch exceeds
	// maxBatchBytes by at most one value of 1 MiB, so at most 16,384 operations and 8 MiB wait in the coordinator.
	maxPendingBatches   = 4
	maxBatchRecordCount = 4096
	maxBatchBytes       = 1 << 20
)
