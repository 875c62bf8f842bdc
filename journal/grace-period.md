# The grace period of recovery

## Problem

With two members paused, a restart of a third stopped the group for much longer than with two members dead. Steps 1 and 3
of R16 each waited a whole grace period, and every chunk from a slow peer renewed it.

The wait exists for one case. The restarted disk may have lost a write without evidence, and the silent members may hold
its only other copies.

## Options

| Option | Result |
|---|---|
| One timer for both steps | 2.0 s in the simulator when the peers have only just been paused. Kept. |
| Also count silence from a peer's latest contact with any member | Wrong as stated. Idle members exchange a heartbeat every 4 s, so a healthy peer often has had no contact for longer than the 2 s. It would not be awaited at all. |
| Count it from the first unanswered heartbeat after that contact | Kept. It starts about 1 s later under load, and up to 5 s later when idle. `TestF45IdlePeerIsAwaited` is the counterexample to the previous row. |
| End the wait as soon as other members report that silence | Loses a write if the silent peer starts together with this node and answers slightly later than the others. The mutation `reported-silence-ends-wait` shows it. Such a peer now gets a tenth of the grace period. |
| One more grace period after three trusted disks, which chunks do not renew | Kept. Peers that answer up to 500 ms late delay the restart by at most 2.7 s in the simulator. |

## Result

`taskset -c 0,1 go test ./test/recovery -bench /paused -benchtime 1x` restarts a member with 200,000 records while two
have been paused for over 8 s. It took 4.2 s at 3c3427a and 0.39 s at c857826, in one run each.
