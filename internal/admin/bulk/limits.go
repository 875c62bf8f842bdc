package bulk

const (
	// A scan reads scanRangeCount ranges of hashes concurrently, so that nodes, the network, the merge of the replies
	// and the output all work at once. A page has at most about 4 MiB, so a scan holds about 20 MiB.
	scanRangeCount     = 4
	hashesPerScanRange = 1 << 64 / scanRangeCount
	scanPageEntryCount = 1000

	// A load keeps maxPendingBatches in flight, so that reading the source, queries and syncs overlap. A batch exceeds
	// maxBatchBytes by at most one value of 1 MiB, so at most 16,384 operations and 8 MiB wait in the coordinator.
	maxPendingBatches   = 4
	maxBatchRecordCount = 4096
	maxBatchBytes       = 1 << 20
)
