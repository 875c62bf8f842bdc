# Tuning constants of the data path

The goal was at most 40 tuning constants. **It is missed: 25c1f7f had 82, and main has 73.** 33 are gone and 24 are
new, some of which replace an old one under another name.

## The rule

A tuning constant is a named constant, or a field of `pacing.DefaultParameters`, that decides when or how much is sent,
committed, retried or run in parallel. One that is derived from another counts if it has a factor of its own, and a
plain alias does not. The scope is the coordinator, `health`, the relay, the pacers, the committer and its queue, the
gateway's dispatcher and batches, and `processors.go`. In both versions, these do not count:

- Format sizes, memory limits, buffer sizes, prefetch distances and the precision of timers.
- Timeouts that fail a call or a connection, and the limits of R24, which decide a result.
- Statistics and logs, such as `slowRoundTrip`, `diagnosisInterval` and `SampleWeight`.
- Scans, counts, imports, transfers, compaction, space limits, the filling of mirrors, handshakes, process starts, and
  the dialing in `rpc` and `transport`, which are outside the scope.

Unnamed factors, such as the doubling of a retry delay, are not counted either.

## The counts

| Area | 25c1f7f | Main |
|---|---|---|
| Coordinator: batches | 6 | 7 |
| Coordinator: destinations | 4 | 3 |
| Coordinator: retries and timers | 11 | 9 |
| Member health | 8 | 8 |
| Flush pacing | 8 | 8 |
| Queue estimation, for flushes and commits | 0 | 7 |
| Relay | 6 | 3 |
| Committer and storage queue | 18 | 10 |
| Gateway: dispatcher | 7 | 5 |
| Gateway: batches of a connection | 4 | 6 |
| Event loops and processors | 10 | 7 |
| **Total** | **82** | **73** |

## The constants of 25c1f7f

- **Coordinator: batches.** `maxSharedOperationCount`, `sharingWindow`, `maxBatchBytes`, `maxInFlightBatches`,
  `maxInFlightBytes`, `fullQueueLength`
- **Coordinator: destinations.** `defaultMinRelayedGroupCount`, `maxRedundantEntryCount`, `maxRelayedBytes`,
  `groupCountSmoothingFactor`
- **Coordinator: retries and timers.** `minHedgeDelay`, `maxRetryDelay`, `maxBackoffDelay`, `resendInterval`,
  `probeInterval`, `relayProbeInterval`, `syncWaitTimeout`, `minExpirySpacing`, `expirySpacingPerCall`,
  `syncRetryDelay`, `durationSmoothingFactor`
- **Member health.** `avoidedScore`, `avoidancePenalty`, `penaltyFactor`, `maxPenalty`, `outageScore`, `maxScore`,
  `silenceTimeout`, `maxProbeInterval`
- **Flush pacing.** `minTimerInterval`, `concurrencyLifetime`, `intervalsPerFlushCost`, `maxCostInterval`,
  `maxQueueingDelay`, `smoothingFactor`, `CyclePeriod`, `defaultMinAlignedMemberCount`
- **Relay.** `redialDelay`, `busyRequestCount`, `busyDuration`, `holdDurationPerNode`, `minHoldDuration`,
  `collectionDuration`
- **Committer and storage queue.** `maxBatchBytes`, `maxPaddedBatchBytes`, `paddedWriteBytes`, `efficientBatchBytes`,
  `deferredCommitDelay`, `bulkSliceBytes`, `nominalBytesPerSecond`, `readSliceBytes`, `pausesPerSync`,
  `pauseSampleCount`, `minCommitPause`, `maxCommitPause`, `minSharingNodeCount`, `maxSharedCommitPause`,
  `maxClosedLoopScore`, `nominalSyncDuration`, `pausesPerQueueingDelay`, `maxBulkPause`
- **Gateway: dispatcher.** `busyCallCount`, `maxPollDelay`, `minWorkerTime`, `maxWorkerTime`, `maxEventCount`,
  `utilizationWindow`, `smoothingFactor`
- **Gateway: batches of a connection.** `maxQueuedBatchCount`, `maxBatchLength`, `flushBytes`, `retryInterval`
- **Event loops and processors.** `maxLoopCount`, `processorsPerLoop`, `maxWakeChainLength`, `growUtilization`,
  `shrinkUtilization`, `utilizationWindow`, `addLoopPercent`, `removeLoopPercent`, `scalingInterval`,
  `shrinkIntervalCount`

## The constants of main

- **Coordinator: batches.** `maxSharedOperationCount`, `sharingWindow`, `maxBatchBytes`, `maxInFlightBatches`,
  `maxInFlightBytes`, `fullQueueLength`, `maxOutageEntryCount`
- **Coordinator: destinations.** `defaultMinRelayedGroupCount`, `maxRedundantEntryCount`, `maxRelayedBytes`
- **Coordinator: retries and timers.** `minHedgeDelay`, `maxRetryDelay`, `maxBackoffDelay`, `resendInterval`,
  `probeInterval`, `relayProbeInterval`, `syncWaitTimeout`, `minExpirySpacing`, `expirySpacingPerCall`
- **Member health.** `avoidedScore`, `avoidancePenalty`, `penaltyFactor`, `maxPenalty`, `outageScore`, `maxScore`,
  `silenceTimeout`, `maxProbeInterval`
- **Flush pacing.** `concurrencyLifetime`, `CostFactor` and `MaxCost` (each with a second value for relays), `unitGainSpacing`,
  `maxSpacing`, `storeCostFactor`
- **Queue estimation, for flushes and commits.** `QueueFactor`, `Tolerance`, `MaxWait`, `windowSampleCount`,
  `decaySampleCount`, `baselineLifetime`, `maxStandingDelay`
- **Relay.** `redialDelay`, `maxNodeSilence`, `maxHoldDuration`
- **Committer and storage queue.** `maxBatchBytes`, `maxPaddedBatchBytes`, `paddedWriteBytes`, `efficientBatchBytes`,
  `deferredCommitDelay`, `bulkSliceBytes`, `nominalBytesPerSecond`, `maxPausePerNode`, `backgroundGain`,
  `maxBackgroundPause`
- **Gateway: dispatcher.** `busyCallCount`, `maxPollDelay`, `minWorkerTime`, `maxWorkerTime`, `maxEventCount`
- **Gateway: batches of a connection.** `maxQueuedBatchCount`, `maxBatchLength`, `flushBytes`, `retryInterval`,
  `throttledBytesPerTimeout`, `maxThrottledBurstBytes`
- **Event loops and processors.** `maxLoopCount`, `processorsPerLoop`, `maxWakeChainLength`, `growUtilization`,
  `shrinkUtilization`, `UtilizationWindow`, `minContendedUtilization`

## Merges

No constant of main is unused. Two pairs had the same purpose and value, and the count of main includes their merges:

- A failed directory sync waits for `maxRetryDelay`, which replaces `syncRetryDelay` (100 ms).
- `readSliceBytes` is an alias of `bulkSliceBytes` (256 KiB). Both bound the I/O behind which a commit can wait.

These have equal values but different purposes, so a merge would only couple them:

| Value | Constants | Why they stay apart |
|---|---|---|
| 256 KiB | `maxBatchBytes`, `efficientBatchBytes`, `bulkSliceBytes` | They bound a frame, a wait and a write. |
| 100 ms | `maxRetryDelay`, `silenceTimeout`, `maxNodeSilence`, `redialDelay` | Each follows from another delay. |
| 40 ms | `deferredCommitDelay`, `maxBackgroundPause` | One collects a batch, and one yields the disk. |
| 1 ms | `maxFlushCost`, `maxPollDelay`, `minExpirySpacing` | They bound a sample, a wait and a pass. |

## What 40 would take

The rows for flush pacing, queue estimation, the relay, the committer and processors fell from 42 to 34. The other
rows went from 40 to 38: `internal/pacing` did not replace batch sizes, retries, health scores or the gateway's
limits. Removing 32 more means removing mechanisms, such as the health score (6 constants), shared calls (2), padded
writes (2) or the spacing of deadline checks (2). Each of those changes behavior, and was not measured for this entry.
