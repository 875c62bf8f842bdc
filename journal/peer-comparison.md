# Peer comparison

## Problem

A ratio against a peer means something only if the peer has its best configuration and the same workload. The figures
here are from smoke runs on a 2-core VM at a load average above 30, and show only large effects. [The main job](main-job-peers.md) has its own
comparison, which replaced the scenarios with faults that the last two sections describe.

## WAITAOF alone can take a second

With `SET` and `WAITAOF 1 2 0`, one caller on an idle Valkey 9.1 had a p50 of 710 ms (375 ms with 5 ms between calls).
The likely cause, not checked against Valkey's source: a replica answers the primary's request for its offsets before
it syncs, and reports again only on the next request or its one-second timer. With `WAIT 2 0` before the `WAITAOF`, in
the same pipeline, the p50 was 7.3 ms (6.5 ms). That costs a second exchange with the replicas, which many concurrent
writers do not need, so the search tries both forms.

## Pipelines of exactly 288 writes hung

Several trials of Valkey 9.1.0 had exactly 288 or 576 errors, at any rate, and so failed the search. A plain socket
reproduces it: after 288 `SET`s of 142 bytes and a `WAIT`, the reply to the following `WAITAOF` does not arrive, whereas
every other count from 100 to 699 works. The hang needs byte 40,960, probably the end of one read, to lie inside the
command after `WAIT`. As an inline command, `WAITAOF` hung at none of the 34 sizes tried, so the generator sends that.
Earlier figures for Valkey may be too low for this reason.

## Other choices that favor the peers

- Valkey may use `MGET` and batches of up to 4,096, as well as pipelines of 1,024 `GET`s with a 2 ms delay. It writes
  no snapshots, never rewrites its AOF, and has no limit on a paused replica's buffer.
- etcd gets one transaction per batch, sent to the leader, and no compaction. When the leader is paused, the client
  already uses a member that keeps running.

## Search

A full bisection for each of five client configurations takes about 30 trials. Instead the first is bisected between
1/64 of the peak and the peak, and each other one gets a trial at 6% above the best rate so far. A trial that fails only
in its tail is repeated once, because a single stall at the first step would halve the result. The best of many short
trials is biased upward, so only a rate that then passes a run five times as long is reported, and the peak is measured
again too.

## Partition

`tc` with a drop action was not available in the test kernel, and a proxy would take CPU time from the two cores.
Routing rules by port in a private network namespace need neither.

## Phase boundaries

Operations belong to the phase in which they were scheduled. In the first run, those in flight when Valkey's primary was
paused gave the phase before the fault a p99 of 1.5 s. The fault's phase now starts 50 ms before the fault.
