# A send window instead of inferring an overload

**Problem.** The coordinator learned of an overload from timeouts, by which time the queue was as long as the timeout. A call that timed out
also freed its share of the limits while its request was still queued. It then guessed at that queue (F95), and refused calls after it had gone
(F199, F201, F214). [Overload](../docs/internals/overload.md) describes the replacement.

## Measurements

`test/overload`, with half reads and half writes on 2,000 names, five nodes on two cores and data in tmpfs. The rest of the 32-core machine was busy, and the peak
varied by a fifth between runs. Each overload lasts 8 s. The columns cover the time from 2 s (old) or 3 s (new) on, and "after" the second and third second at half of the peak.
Each row is the last single run; ranges cover the runs of the last versions.

| Case | Load | Old: goodput, p99, after | New: goodput, p99, after |
|---|---|---|---|
| One client, CPU, 4 KiB | 2 | 90%, 431 ms, 2 ms | 103 to 146%, 45 to 183 ms, 3 ms |
| | 10 | 92%, 423 ms, 2 ms | 107 to 157%, 148 to 175 ms, 2 ms |
| One client, 200 Mbit/s, 1 KiB | 2 | 60%, 1.9 s, 5 ms | 103%, 82 ms, 2 ms |
| | 10 | 64%, 2.0 s, 194 ms | 105%, 101 ms, 2 ms |
| 150 clients, 200 Mbit/s | 2 | 38%, 2.0 s, 140 ms | 94 to 115%, 0.8 to 1.0 s, 1 ms |
| | 10 | 11%, 830 ms, 2 ms | 78 to 94%, 132 to 149 ms, 1 ms |
| Gateway, CPU | 2 | 112%, 816 ms, writes fail | 122%, 1.2 s, writes fail |
| Gateway, 200 Mbit/s | 2 | 91%, 4.9 s, 2.7 s | 116%, 4.3 s, 1.2 s |

Goodput above 100% has a larger share of reads, which are cheaper: 30% of the successes are writes in the first case. In the simulator, one client at 2 and 10 times
a link completed 30% and 0% of its capacity before, and over 90% with a p99 below 100 ms now.

**Cost to the main job.** One full-size run each: reads 2.5/5.2 and 2.6/5.1 ms, writes 11/15 and 11/16 ms, and 5.8 cores of gateways in both. The writes' p99 after a pause was 19 and 29 ms,
which one run cannot tell from noise. An admission compares two more fields.

## Options

| Option | Result |
|---|---|
| Always serve the newest call | Not built. Callers that wait for their results would starve each other, although all succeed in order. The order therefore follows the growth of the backlog. |
| Refuse after a short wait at any time, as CoDel does | Not built. It refuses bursts that fit their timeout. Twice the capacity is such a burst for 2 s, so the first seconds of an overload have a long tail. |
| Tighten every window whose round trip rises | The best onset: 150 clients completed 100 and 111%, with a p99 of 172 and 129 ms. But 32 simulated clients with 1,000 waiting callers had 11,000 failures instead of none, because the first to tighten starve. |
| Add a share of the backlog's wait to the target, to equalize the clients | Still 9,500 failures, and a p99 of 1.8 s for one client. |
| Only a loose window until the first timeout | No failure in a closed loop, but one client completed 29% between 3 and 6 s. Large, growing loads therefore tighten at once. |
| Take a constant round trip for a longer route at once | A draining queue looks the same. 150 clients at ten times the link completed 20%, and 93% with a wait of four round trips. |
| Restore the whole window on that evidence | A call's own transmission exceeded the target on a slow link, and each restoration began a new overload (18%). A paced window only raises its target. |
| Refuse only when the window is open | A pause collected a backlog that took over 2 s to drain after the overload. |
| No refresh of the directory behind a queue | Refreshes took a quarter of the simulated link. Without them, 150 writers completed about 70% instead of 30%. |
| The remaining time in requests | Not built. Requests wait in sockets and routers, where a node cannot see their age without synchronized clocks, and the window keeps that queue short. |

## Large reads

200 clients that read 1 MiB did not get a node killed on four cores in these runs, with a limit of 256 MiB and a peak of 155 MiB. The unsent output is bounded
to 40 MiB, but nodes did not tell the garbage collector of their cgroup's limit. They do now. The kill was not reproduced, so that fix is unconfirmed.

## Stores that starve

With 150 clients and five nodes on one core, almost no write succeeded, with the old client or the new one, even 3 s after the overload. The cause was in the node. Its commit queue
stayed at its limit of 16 batches. The committer waits for each write in Go's poller, and then behind every connection that is ready. In that time those add far more than the one batch of
2 MiB that it takes. Queries need no commit, so they kept succeeding and kept the processor busy.

| Twice the peak, each cell one run | Goodput | Writes among it | Failed in the second and third second after the end |
|---|---|---|---|
| Before | 36, 45% | 2, 0% | 43, 52% |
| A connection that has sent a store waits up to 100 ms while two batches are queued | 76, 95% | 39, 40% | 0, 0% |
| It waits only while the processor is busy (kept) | 84, 70% | 41, 37% | 0, 0% |
| That on two cores | 93, 104% | 36, 37% | 0, 0% |

The second design would delay queries behind a slow disk. The third first yields, and then sleeps for 1 ms at a time while those sleeps end late. A relay's frames never wait.

## Deadlines that are no evidence

The first run of all checks found two wrong refusals. A large Put with a deadline of 200 ms, which waited behind a burst, got `ErrOverloaded` without its context's error. And in one
simulator seed, a call with a timeout of 30 s was refused after 30 ms, just after a lossy network had healed. The first is a timeout again, and the second starts next.
1,500 further seeds then passed.

## Batches that imitate growth

A change to storage shifted the simulator's schedules, and a burst at 1.2 times a link then failed 566 calls. It had passed by chance: 8 of 32 runs failed. With one batch per round trip, the use at a
request's start is always about half of the current one, so one client tightened its window and starved beside the others.

| Further condition for the tight state | Seeds that fail |
|---|---|
| That growth in two or three periods in a row | 5 of 32 |
| The round trip's slope since its first rise is at least 1/4 | 7 of 32 |
| Its slope since the last period at the target | 1 of 32 |
| Its slope since the last two such periods (kept) | 0 of 64, of which 32 were new |

f2e1fa5 had meanwhile compared the use at two replies, as [described below](#growth-that-is-no-overload). In 48 runs of six other bursts, 12 failed with that rule, and none with the slope or with
both. The slope therefore replaced it.

## A slow disk is no queue

One run of the demo refused every write for 8.5 s, while the few stores that were sent took about 0.7 s. An open loop's use of the window grows with the latency, which looked like a growing load. The window
then shrank to one call, although a commit takes as long for one store as for thousands. The simulator repeated it with disks that slow down to 200 to 350 ms per write: over half of the calls failed, where the default window
fails none. A link or a processor delays queries too, and a disk does not, so that now decides whether the window of stores may leave its default. Applying the same test to a window that is already reduced failed: one prompt
query on a saturated link restored it, and goodput fell to a third.

An independent tester, a model, also found that refusals for overload continued through a later outage. Held calls now prolong them only while a quorum answers.

## Growth that is no overload

**A closed loop that moves between queues.** An [independent test](load-independent-test.md#regressions) failed 3,500 goroutines whose writes take 1.5 s. As readers turn into waiting writers, the held writes grow,
so they were served newest first and the oldest timed out. That order now also requires a new peak of the pending operations, which a fixed set of callers cannot cause.

| Rule | Clients with failures, each 4 s |
|---|---|
| The held calls grow | 5 of 8 |
| The pending operations of the queue grow too. Callers still move from the queue for large values to the other. | 3 of 12 |
| Those of the whole loop grow too | 2 of 10, with latencies of 1.8 s |
| That, with the next change (kept) | 0 of 10 |

The machine's other load varied between the rows, so the last two may differ by chance. Calls that wait for over three quarters of their timeout can still be refused. In the simulator, 1,800 and 1,900 such callers
had over 40,000 failures, and have none now. At twice a link of 200 Mbit/s, one run each of `test/overload` had an onset with a p99 of 612 ms before and 573 ms after, and then 73 and 85 ms.

**Requests that travel together.** Behind one queue, the requests of a few clients form one cluster per round trip. They are sent while the use is low and answered while it is twice as high, which
tightened one client's window at 120% of the link, and starved that client. The use must now also have grown since an earlier reply. Of 16 simulated bursts (3, 4, 5 and 8 clients at 118 to 130%, with 1.2 s of excess), five had failures before.
One still has: 4 clients at 130%. Raising the required growth to 1.7 did not help.

**`GetMany` of 500 names.** The same test found it a quarter slower. That did not reproduce with both clients on the same servers: in five alternating runs of 3 s, the old client completed 3,070 to 4,220 calls per second
(mean 3,610), and the new one 3,540 to 3,840 (mean 3,700). One profile of each showed the same CPU time per call, and no function of the window among the most expensive. Nothing was changed for it.

## A queue that stays below the timeout

**Problem.** Closed loops whose calls took 1.1 to 1.8 s still had failures. The phases of all calls travel together, so the round trip of one phase passes half of the timeout although the whole call fits. That made windows
loose. A limit cannot shorten the latency of a fixed set of callers. It only spreads it, until one call times out and the refusals begin.

A scan of open loops found the opposite defect. At 130 or 135% of the link, the queue of one client reached the timeout after 11 s or more. It then grew too slowly to count as rising, so the window stayed at its default for 3 s of timeouts.

The simulator ran 24 closed loops (1, 4 and 32 clients, 1,200 to 1,800 callers, 1 and 8 KB) and 32 open ones (1 to 100 clients, 115 to 1,000%), each with one seed. Goodput is relative to a link of single Puts.

| Condition for the loose state | Closed loops with failures | Open loops |
|---|---|---|
| Before: a rising round trip approaches half of the timeout | 13 | The worst 3 s of one client at 130 and 135% had 2 and 3%. |
| That, with a use that grows by 1.1 or 1.25, or after a timeout | 12, 10 | Not run |
| That, only after a timeout | 6 | Not run. By calculation, ten times the link would first build a queue of 18 s. |
| That, with a growth of 2, or after a timeout | 6 | 32 clients at 150% fell from 97 to 82% over 15 s. |
| That, with a growth of 1.5, or after a timeout | 6 | The same two collapses, and a third: 8% for 4 clients at 130%. |
| A growth of 1.5, or a timeout in a queue that has risen at any time (kept) | 6 | The three cases have 96, 91 and 47%. The last had 94% before. |

The kept rule was then compared with the old one on three new seeds, with other numbers of clients and callers.

| Case | Before | After |
|---|---|---|
| 36 closed loops with 1 KB: runs with failures | 20 | 6 |
| 36 closed loops with 8 KB: runs with failures | 25 | 25, of which some have more failures and some fewer |
| 48 open loops: mean goodput, and runs with 3 s below 50% | 102%, 3 | 103%, 0 |
| `test/overload` on 200 Mbit/s, one client at 2 times the peak: goodput and p99 | 100%, 81 ms | 102%, 51 ms |
| At 10 times, three runs | 101 to 103%, 47 to 58 ms | 101 to 103%; 60, 75 and 398 ms |
| 150 clients at 2 times | 111%, 1.1 s | 102%, 1.6 s |
| At 10 times | 84%, 127 ms | 80%, 127 ms |

The last three rows may be a small cost; single runs on a shared machine cannot tell. In the two traces with 8 KB that were examined, the first calls timed out while all windows had their default, so this rule does not cause those. The known issue stays.

## What remains

- Many small clients reach the tight state only after their first timeouts, so their onset takes about 4 s.
- With 150 clients on a saturated processor, the admitted operations keep a p99 of 1.8 to 2 s, also after 15 s. Each client judges a queue that it barely affects. A delay
  that the nodes report would let all of them tighten together, and was not built.
- With 400 simulated clients, or 150 at ten times the link, that each make less than a call per second, connections time out before any reply. Nothing succeeded for over 30 s.
- A gateway leaves its backlog unread, where the coordinator cannot refuse it ([analysis](gateway-overload.md)).
- F136's test pauses a gateway, which then refuses a write by R24. No window changes that.
