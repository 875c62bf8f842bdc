# Final independent check of the promises

Commit `43bbf35`, on Linux with 2 cores. Models that wrote none of the product code did the check: one wrote a driver and
a checker, and a second reviewed, tightened and ran them and checked the security documentation. These programs were
temporary and are not in the repository. [promise-check.md](promise-check.md) is the earlier check, whose tests are.

No history had a wrong answer or a lost acknowledged write. One documented promise, about `restore`, was false.

## Method

The driver uses only the binary, the public Go client and its own RESP client. It records every call of 4 Go callers, 4
pipelining connections (RESP2 and RESP3, 2 gateways), 2 scanners, a caller with deadlines under 4 ms and a connection that
closes before its replies. Porcupine checks each name against a model that shares no code with `internal/history`. A write
with an unknown outcome may take effect at any later time, and any other failed write never.

The run recorded 73,759 operations on 2,275 names in 25 phases and 81 s. Every history was linearizable. The checker can
fail: it rejected 50 of 50 corrupted histories (stale read, false nil, read of an unavailable or refused write, reordered
pipeline), a success without a quorum, and scans with a duplicate or a missing name.

The review changed the driver in four places before that run, the only one on this commit:

- A gateway that refused connections went unrecorded. That now counts as a failed operation.
- Two outages were no longer than the 2 s timeout, so a call could have waited for their end. They now last over 2.5 s.
- The hot name had about 250 reads per second. A phase with 200 readers was added.
- One assertion had failed in a trial on an earlier build; see [Findings](#findings). It now requires what R5 specifies.

## P1 to P7

"No operation failed" excludes the two callers that abandon their calls on purpose.

| | Evidence | Result |
|---|---|---|
| P1 | Two disks wiped at once. All five members killed under load. At the end all five killed, three restarted, and 2,273 names read by a new client. | Holds for SIGKILL, which keeps the page cache |
| P2 | Every history, through both interfaces, including `GetMany`, `PutMany`, `MGET`, `EXISTS` and sampled scan results | Holds |
| P3 | No operation failed with two members paused, killed or wiped. With three paused none succeeded, and calls ended at their 2 s deadline. With one of two groups down, the other's names were served. | Holds |
| P4 | 1,667 Creates, 2,386 Lookups and 2,844 Deletes in the same histories, through `replace`, `group add` and `group remove` | Holds; for Lookup, existence and the replica count only |
| P5 | 200 names written to only C, D and E. With C and D down, stale A and B and a wiped or old E answered nothing. After C returned and was killed again, they returned the last values. | Holds |
| P6 | Two members paused for 10 s: none of 10,354 operations failed, and the slowest took 58 ms. p99 was 34 ms for reads and 35 ms for writes, against 60 and 48 ms with no fault, at a load average of about 12. | Nothing waits. The 20 ms holds in the separate runs below. |
| P7 | 8,891 reads per second of one name with 2 writers, for 3 s. The history has every write and the reads of 8 of the 200 readers. No operation failed, and other names had a p99 of 66 ms for reads and 93 ms for writes. | Correct, with no stall |

The driver shared the machine with a soak test. After that had ended, `quoreg demo --max-p99 20ms` ran three times: 10
nodes and 50,000 operations per second on the same 2 cores, measured by the product's own generator. There was no error
and no wrong answer. The table has the read / write p99 in ms for the records of the faulty group. Runs 1 and 2 exited with
1, because writes exceeded 20 ms in the 5 s after both killed members restarted.

| Run | Healthy | 2 paused for 10 s | Resumed | 2 killed | Restarted |
|---|---|---|---|---|---|
| 1 | 8.1 / 11.8 | 7.8 / 12.4 | 15.0 / 19.4 | 9.0 / 13.8 | 14.2 / **21.5** |
| 2 | 9.7 / 13.4 | 8.0 / 11.8 | 13.0 / 18.0 | 7.6 / 11.4 | 15.0 / **22.5** |
| 3 | 9.4 / 12.6 | 9.4 / 14.8 | 12.2 / 15.2 | 8.2 / 13.6 | 12.6 / 19.8 |

## Documented promises

| Promise | Evidence |
|---|---|
| A write that fails as unavailable or is refused is not applied | 686 unavailable and 4,139 refused writes (`SET` options, `MSET`, `INCR`, commands after `MULTI`); no read observed one |
| An unknown outcome takes effect at most once | 486 such writes, of which reads observed 110 |
| `ErrOverloaded`, `ErrNoSpace`, `ErrClosed`, `ctx.Err()` | 168 overloaded Puts and one at the memory limit were not applied, and a Delete then succeeded. The other two errors matched. |
| Exit codes 1 to 4 | Skipped names, a name of 1,025 bytes, no quorum, an absent name |
| A scan returns each lasting name once; a cursor is valid on every gateway | 144 Go scans, and 133 `SCAN` iterations that alternate gateways, over 1,500 lasting names |
| Pipelines keep the order per name; a failure is never a nil | Part of the model. With one group down, its `GET`, `MGET` and `EXISTS` failed between successful commands. |
| A gateway may start before its cluster, and exits on SIGTERM | `UNAVAILABLE` and a failing `/readyz` until `init`; exit code 0 under load |
| Gateway limits | Refused: 1 MiB + 1 byte, 10,001 arguments, a connection over the limit, `CLIENT TRACKING`. Closed: 70,000 inline bytes, malformed RESP, HTTP. |
| `check-stop`, `replace` | 0 for two members and 3 for three. `replace` refused a live member and replaced a paused one, which resumed as retired. |
| Resizing is online, and an interrupted command can be repeated | No operation failed in a killed and repeated `group add` with one member killed, or in `group remove` with one killed and one wiped. An idle client found the moved shards. |
| `backup` is linearizable per name, has mode 0600 and replaces no other file | Its content, taken during a move, is part of the histories. A failed backup left no file, and a text file was kept. |
| `restore` verifies first, and overwrites no Put or tombstone | A truncated file and one with a flipped bit stored nothing. Both names were skipped and listed, with exit code 1. |
| A group that lost three disks waits for `group recover --accept-data-loss` | Unavailable before it, refused without the flag, and the value was read afterwards |
| The tests that `guarantees.md` names exist | Each name matches a test function. |

### Security

113 assertions ran in a private network namespace with umask 0, on 11 nodes and 3 gateways, with Python's TLS client.
Two failed; they are the last two findings.

| Promise | Evidence |
|---|---|
| Loopback guard | Node and gateway exit with 2 on `0.0.0.0`, `[::]` and an empty host, also with a password alone. They start with TLS or `--insecure`. |
| Certificates | OpenSSL shows P-256, one role URI, 365 days, and 10 years for the CA. TLS 1.2, plaintext to a node and a foreign CA on either side are refused. A gateway's certificate matches only its hosts. |
| Roles | `client` runs the data commands, `status`, `hotkeys` and `backup`, and cannot start a node. `init`, `group add`, `rebalance`, `group remove` and `replace` fail with the client, gateway and node certificates, and succeed as `admin`. |
| Passwords | 27 combinations of configuration, certificate and password; none gave access without the required credentials. A connection closes after 5 wrong passwords or 10 s. The password is read only at start. |
| Reload | A renewal keeps the CA and the hosts, and changes the expiry metric. With a malformed or mismatched key, service continues and `quoreg_tls_reload_failed` is 1, and 0 after the repair. |
| CA replacement | New connections work after each of the three steps, with no restart. Old certificates are then refused. |
| File modes and `--http` | Keys, data files and backups are 0600, and the key and data directories 0700. Metrics and logs have neither the test value nor the password. Profiles are off by default. |

## Findings

The code is unchanged, and the documentation now states each of these.

1. **`restore` can undo an acknowledged Delete.** The documentation said that it "never overwrites a Put or a Delete". A
   Delete of an absent name completes as a Get (R5) and stores no tombstone. In a new cluster, `delete driver/1` exits
   with 0 and `inspect` shows the zero tag on all five replicas. `restore` then exits with 0, and `get` returns the old
   value. That is linearizable if the restore counts as a later write, but it is not what was promised. Storing a
   tombstone would keep a record for every absent name that is ever deleted, so Deletes must instead wait for the restore.
2. `restore` also replaces the empty value that a Create stored for a name that was never written.
3. A gateway with TLS and a password refuses the right password from a client that presents a foreign certificate.
4. Before authentication an argument is limited to 4 KiB, not only the command to 16 KiB, and the reply to a larger one is
   `ERR NOAUTH`.

## Not checked

- Power loss, sync failures, corrupt segments, stalled disks, network partitions, clock skew and the undecidable case. Only
  the repository's tests cover any of these, and this check did not rerun them, the simulator or the mutations.
- More than one machine or two groups, throughput, and faults with TLS enabled.
- Redis client libraries and their resend settings, the output limits and memory per connection, and that a draining
  gateway answers every command that it has read.
- Expired or role-less certificates, forged directory registers and access to the cluster secret. Roles were checked
  through the command line, not with crafted frames.
- Zones and colocation, concurrent administrative commands, a move to a full group, `--rate-limit`, exit code 5, systemd,
  Kubernetes and macOS.

# Repeated check at `0d4658a`

A model that wrote none of the product code repeated the check on a binary from a fresh clone, on Linux with 2 cores. No
history had a wrong answer or a lost acknowledged write. `go test ./...` failed once, and the documented wait for a batch
interval was false for pipelines; see [Findings at `0d4658a`](#findings-at-0d4658a).

## Method at `0d4658a`

The driver and checker above were extended. Each node has its own network namespace behind a router that discards packets,
and its own ext4 image. A power loss kills the node and replaces the image with a copy taken while it is mounted; an
unsynced file was lost in all 36. A rollback restores an earlier image.

There were two runs, neither repeated. The first had one gateway with no `--batch-interval` and one with `8ms`. The second
had both at the limit: `500ms`, and `1s` with `--timeout 4s`. They recorded 202,922 and 108,638 operations on 5,961 names.

| Fault, counted per process | Count |
|---|---|
| SIGSTOP; SIGKILL | 66; about 150 |
| Wipe; old file copy; block-level rollback | 22; 2; 10 |
| Power loss | 36, of which 30 in six losses of all five |
| Cut off in both directions; in one | 10; 8, and two splits between the members only |

The checker rejected 100 of 100 corrupted histories, a success without a quorum, and scans with a duplicate or missing name.

| | Evidence |
|---|---|
| P1 | After all faults, a new client read 5,957 names from three restarted members, as part of the histories. |
| P2 | Every history was linearizable. |
| P3 | No operation failed with up to two faulty members, also with all ten pairs paused in turn, or the other two paused after an outage of three. All 1,370 operations without a quorum failed. Finding 2 is an exception. |
| P4 | 7,038 Creates, 11,373 Lookups and 10,131 Deletes, through `replace`, `group add` and `group remove` |
| P5 | Two stale members and a wiped, copied or rolled-back one answered none of 1,306 operations. |
| P6 | None of 19,248 operations failed with two members paused for 10 s. The demo's p99 in that pause was under 20 ms in 7 of 7 runs. |
| P7 | 23,013 and 26,584 reads per second of one name with 2 writers, with 8 of 200 readers in the history. In the first run no other name waited over 45 ms. |
| Errors | No read observed one of 1,591 unavailable or 12,604 refused writes. Reads observed 761 of 2,299 with an unknown outcome. |
| Scans | 669 Go scans and 492 `SCAN` iterations returned each lasting name once. |

The other rows of [Documented promises](#documented-promises) were repeated with the same results. So was Security: 111
assertions passed, and the two that failed are the earlier findings 3 and 4, which are documented.

## Changes since `43bbf35`

| Subject | Evidence |
|---|---|
| Batch interval | Single commands took at most 506 ms at `500ms` and 1,025 ms at `1s`, reads and writes alike. Four invalid settings exited with 2. A draining gateway answered 90 of 90 writes. |
| Disconnect while a write waits | 0 of 300 writes were applied after a close, reset or half-close, and 100 of 100 on connections that stayed open. |
| Idle repair and invitation | Five times each: two members got a missed write within 0.6 s, and a wiped member served within 2.4 s. |
| Idle rollback, two others down | Detected in 12 of 12 runs with a crash 1.1 s after the write, 1 of 2 at 0.5 s and 0 of 3 at once. That is the documented window. |
| Idle gossip | A group that was cut off during `replace` learned of it within 2.2 s of the heal, three times. A first version of this check did not block outgoing gossip, and proved nothing. |
| `quoreg_group_tolerated_failures` | Stayed at 2 for 20 idle seconds, and fell 3.9 s after a kill |
| Third failure while two catch up; 500,000 records, 30,000 operations per second | No wrong answer in four runs of `quoreg bench`. With two restarted members, service returned 0.8 s after a kill with no error, and 2.4 s after a pause with 6,950 errors (the grace period is 2 s). With two wiped ones, it returned within 0.2 s of the third. With no third failure they caught up in about 7 s. |
| `quoreg scan` | The text and JSON output of 18,471 binary records decoded to the exact bytes, with two members down. With three down it exited with 3. |
| README | `demo`, `dev`, `put`, `get`, `redis-cli`, the Go example and `quoregtest` worked. |
| Acceptance test with TLS: 10 nodes, 4 gateways, 2 generators, 10,000 operations per second for 70 s | No error or wrong answer with two zones paused, two killed, one cut off and a node wiped. `--write-gateways` received 96,578 and 96,464 writes and no read. p99 was 21.0 / 28.5 ms on the 2 cores, and 22.5 / 35.0 ms before any fault, so `merge --max-p99 20ms` exited with 1. |

The demo's read / write p99 in ms for the faulty group follows. No run had an error. Runs 2 to 4 were slower than the earlier
check, so runs 5 to 7 alternate with `43bbf35`. They show no consistent difference, and the host took 0.6 to 2.5 s of steal
time in each. Of the runs with `--max-p99 20ms`, which are all but the first, only run 5 of `0d4658a` exited with 0.

| Run | Healthy | 2 paused for 10 s | Resumed | 2 killed | Restarted |
|---|---|---|---|---|---|
| 1 | 10.4 / 14.6 | 7.3 / 11.2 | 12.8 / 17.2 | 7.8 / 12.8 | 12.8 / 19.4 |
| 2 | 13.2 / 17.0 | 12.8 / 19.2 | **27.0 / 30.0** | 11.2 / 19.4 | **22.0 / 34.0** |
| 3 | **23.0 / 28.5** | 11.4 / 17.2 | 15.4 / **20.5** | 11.0 / 17.4 | 18.2 / **26.5** |
| 4 | 17.4 / **22.5** | 10.6 / 17.8 | 17.2 / **23.5** | 9.2 / 13.4 | 15.6 / **22.5** |
| 5 | 11.0 / 14.8 | 9.1 / 13.6 | 13.2 / 17.6 | 5.8 / 8.8 | 9.5 / 14.0 |
| 6 | 18.2 / **26.0** | 12.4 / 19.4 | 13.4 / 17.2 | 9.0 / 14.2 | 11.6 / 16.8 |
| 7 | 11.6 / 16.6 | 11.0 / 17.8 | 17.0 / **23.5** | 13.2 / **21.5** | 18.6 / **26.0** |
| 5, `43bbf35` | 10.6 / 14.8 | 9.4 / 14.8 | 13.4 / 17.4 | 9.3 / 14.2 | 13.6 / **20.0** |
| 6, `43bbf35` | 9.0 / 12.2 | 7.9 / 11.4 | 14.6 / 18.0 | 9.0 / 17.0 | 19.2 / **32.5** |
| 7, `43bbf35` | 9.2 / 12.0 | 10.8 / 16.8 | 17.4 / **22.0** | 11.0 / 17.2 | 18.2 / **29.0** |

## Findings at `0d4658a`

1. **A refused connection is sometimes reported as "send queue is full or closed".** This failed
   `cli.TestEnvironmentAndTLSFilesMayHaveWindowsEncoding` in the only run of `go test ./...`; every other package passed.
   With six concurrent commands, `quoreg get x --seeds 127.0.0.1:7999` printed it in 4 of 2,000 runs, and in 12 of 2,000 with
   TLS. The exit code is the correct 3. The probable cause is that the dial fails between `Dial` and `Send` in `Peer.send`.
2. **A pipeline of dependent operations on one name can time out in a healthy group.** With four other connections
   reading, 4 pairs of `SET p 1` and `QUOREG.LOOKUP p` gave one `UNAVAILABLE` at `500ms`. 400 pairs gave 292 at `8ms`, and
   none with no interval. Pairs of `SET` and `GET`, `MGET`, `EXISTS`, `DEL` or `QUOREG.CREATE` took one interval in all.
   A stream of 100 `SET`s per second waited up to 0.94 s at `500ms`, and 1.94 s on one name. `gateway.md` now excepts pipelines.
3. A `GET` of a large value waits for the interval; only a write of one does not. `gateway.md` now says so.
4. `acceptance.md` said that a write waits for two intervals. It waits for one.

## Not checked at `0d4658a`

The earlier [list](#not-checked) applies, except for power loss, partitions, faults with TLS and the gateway's drain. The
power loss has no torn or reordered blocks. The figures in `performance.md` and the power loss and slow disk steps of the
acceptance test were not repeated, and no latency run had two members cut off at the demo's load.

# Repeated check at `16a065d`

A model that wrote none of the product code reviewed the changes since `0d4658a` and ran a binary from a fresh clone, on
Linux with 2 cores. No history had a wrong answer or a lost acknowledged write. **R20's promise that a delayed command forms
no second group from the same nodes is false**, and the check ended early to report that.

## Finding at `16a065d`

Only the first join of `joinFounders` carries a start ID. A command that is delayed after that join still forms a second group:

1. Run `init` on five nodes, and start `group add` with five others.
2. Pause the command after it has sent its first join, and let that node apply it.
3. Kill, wipe and restart that node before it gossips. Run the same `group add` again; it succeeds with another group ID.
4. Kill, wipe and restart one of the other four, and resume the first command before a peer invites that node.

The wiped node accepts the delayed join, and stays in recovery as a member of the first command's group. `status` lists that
group as active with no quorum, the real group has four serving members, and `rebalance` exits with 3. This happened in 4 of
4 runs with real processes, and in 1 of 1 at `0d4658a`, so it is not a regression.

In three runs the node was wiped again. It rejoined the real group, but the other group stayed in the directory: `rebalance`,
`group remove` and `check-stop` of a healthy group's member exited with 3. `get`, `put`, `scan` and `backup` worked. In the one
run that tried it, `group recover --accept-data-loss --empty-nodes` with five spare nodes, then `group remove`, repaired that.

## Changes since `0d4658a`

By review, none of the four fixes weakens R9 to R20.

| Change | Reason | Evidence |
|---|---|---|
| Dial errors | A frame accepted by a closed connection is a lost message, which `HandleClose` reports. | 2,000 of 2,000 `get` commands against a closed port, six at a time, printed "connection refused" and exited with 3. |
| Directory sync in recovery | It creates no answer, and a higher incarnation can only disqualify one (R15). | Its simulator test passes. |
| Start ID | It only adds a refusal, but is incomplete; see above. | With real processes, a delayed first join was refused. At `0d4658a` it formed a second group. One run each. |
| Every seed in a refresh | The requests still name the cluster (R14), and only merge directories. | Its simulator test passes. |

The old liveness check was wrong. It took the merged directory of all nodes as its precondition, and so required
`group remove` to know of a group that only that group's members knew. F23 allows the refusal. The new check requires the
same commands to succeed under the same timeout. Its only allowance is a wait for gossip, which fails after a minute.

| Seed 92527 with the product code of `0d4658a` | Result |
|---|---|
| Old check | Fails with "no other group is active" |
| New check | Passes |
| New check, with gossip disabled from the start of `finishCommands` | Fails in the new wait |

## Promises at `16a065d`

The driver of `0d4658a` ran once, for 140 s, with one gateway without `--batch-interval` and one with `8ms`. It recorded
197,406 operations on 2,845 names. The checker rejected 50 of 50 corrupted histories, a success without a quorum, and scans
with a duplicate or missing name.

Counted per process, the faults were 33 SIGSTOPs, 75 SIGKILLs, 21 power losses, 11 wipes, 5 block-level rollbacks, an old
file copy and 9 network cuts, of which 4 were one-way. There was also one split between members, one `replace`, one killed and
repeated `group add` and one `group remove`.

| | Evidence |
|---|---|
| P1 | After all faults, including three power losses of all five, a new client read 2,843 names from three restarted members, as part of the histories. |
| P2 | Every history was linearizable. |
| P3 | No operation failed with up to two faulty members. All 703 in the five phases without a quorum failed. |
| P4 | 4,796 Creates, 6,863 Lookups and 7,740 Deletes in the same histories |
| P5 | Two stale members and a wiped, copied or rolled-back one answered none of 658 operations. |
| P6 | None of 13,796 operations failed with two members paused for 10 s. p99 was 15.6 ms for reads and 15.1 ms for writes, at the driver's closed-loop load. |
| P7 | 24,024 reads per second of one name with 2 writers, with a sample of the readers in the history. No recorded operation took over 25 ms. |
| Errors | No read observed one of 724 unavailable or 11,505 refused writes. Reads observed 464 of 1,082 with an unknown outcome. None of 168 overloaded Puts was applied. |
| Scans | 328 Go scans and 313 `SCAN` iterations returned each lasting name once. |

The driver's assertions on `backup`, `restore`, `check-stop`, `replace`, `ErrNoSpace` and exit codes passed, as did 13 on
gateway startup and limits, `backup`, `restore` and `group recover`.

## Not checked at `16a065d`

The [previous list](#not-checked-at-0d4658a) applies. Security, TLS, batch intervals above `8ms`, the demo's open-loop latency,
the acceptance test, `go test ./...` and a range of simulator seeds were not repeated.

# Repeated check at `c9b6a15`

A model that wrote none of the product code reviewed that commit and ran a binary from a fresh clone, on Linux with 2 cores.
No history had a wrong answer or a lost acknowledged write. The reproduction at `16a065d` is fixed, but **an interrupted
`group add` whose first node is wiped can still leave an active group with no quorum**.

## The fix and its test

With real processes, the wiped node refused the delayed join and served in the real group within 0.6 s, in 2 of 2 runs of each
variant. The rewritten test is stricter: its first case has the steps and assertion of the old test.

| Product code, 8 seeds per case | Before the first join | After the first join |
|---|---|---|
| `c9b6a15` | 8 pass | 8 pass |
| Start ID on the first join only | 8 pass | 8 fail |
| No start ID | 8 fail | 8 fail |

## Findings at `c9b6a15`

In both cases `status` lists an active group with no shards and no quorum. `rebalance`, `group remove` and `check-stop` of a
healthy group's member exit with 3, and the repeated `group add` exits with 1. `get` works, so F23 holds as written.

1. **Two groups from the same nodes**, in 3 of 3 runs, and in 1 of 1 at `16a065d`. Pause `group add` after its first join is
   applied, and wipe that node before it gossips. Start the same command, kill it after its first join, and resume the first
   command. The nodes that have not restarted or joined accept its joins. So the lowest ID does not decide between concurrent
   commands (R20) across a wipe. The refusal of the repeated command wrongly says "formed from other addresses". The repair was
   to wipe the second group's only member, run `group recover --accept-data-loss --empty-nodes` with five spare nodes, and then
   `group remove`.
2. **A group with no member**, in 2 of 2 runs. Kill `group add` after its first join, and wipe that node after it gossips.
   `group recover --accept-data-loss` and then `group add` repaired that.

## Promises at `c9b6a15`

The same driver ran once, for 142 s, through the Go client and two gateways, and recorded 194,235 operations on 2,878 names.
The checker rejected 50 of 50 corrupted histories, a success without a quorum, and scans with a duplicate or missing name.
Counted per process, the faults included 35 SIGSTOPs, 75 SIGKILLs, 19 power losses, 11 wipes, 7 rollbacks and 9 network cuts.

| | Evidence |
|---|---|
| P1 | After all faults, including three power losses of all five, a new client read 2,876 names from three restarted members, as part of the histories. |
| P2 | Every history was linearizable. |
| P3 | No operation failed in the phases with up to two faulty members. All 700 in the five phases without a quorum failed. |
| P4 | 4,712 Creates, 6,626 Lookups and 7,724 Deletes in the same histories |
| P5 | Two stale members and a wiped, copied or rolled-back one answered none of 656 operations. |
| P6 | None of 13,576 operations failed with two members paused for 10 s. Closed-loop p99 was 15.6 ms for reads and 16.6 ms for writes. |
| P7 | 19,203 reads per second of one name with 2 writers, with a sample of the readers in the history. Other names had a p99 of 23.4 ms. |
| Errors | No read observed one of 821 unavailable or 11,050 refused writes. None of 168 overloaded Puts was applied. |
| Scans | 334 Go scans and 295 `SCAN` iterations returned each lasting name once. |

The driver's other assertions and the 13 on the gateway, `backup`, `restore` and `group recover` passed.

## Not checked at `c9b6a15`

The [previous list](#not-checked-at-16a065d) applies, and no run interrupted `init`. This run does not establish the 20 ms
target: p99 was 20.1 ms for reads and 24.8 ms for writes in its first 4 s, with no fault. Later phases with two faulty members
shared the cores with builds and the reproductions, and reached 86 ms.

# Repeated check at `7be27d5`

A model that wrote none of the product code read its changes since `2c69745`, which are speed work, and repeated the
[second check](second-promise-check.md), on Linux with 2 cores. Neither found a wrong answer or a lost acknowledged write.
**An overloaded cluster of 150 nodes served nothing for 28 s**; see [below](#150-nodes-on-2-cores).

## Promises at `7be27d5`

```sh
go test ./test/faults -run TestPromises -v -promise-check
```

With five nodes per relay, that test never aligns its flushes. A second run therefore had `defaultMinAlignedMemberCount` and
`minSharingNodeCount` set to 1 through `go build -overlay`. A temporary counter showed that 38,187 of its 40,046 flushes were
aligned, 9,894 of them with relays selected. Each variant ran once.

| Promise | Check | Default settings | Aligned |
|---|---|---|---|
| P1 | Every name is read from three hosts after all five were killed, as part of the history. | Passed | Passed |
| P2, P4 | Operations in linearizable histories. An added stale read was rejected. | 287,417 | 398,002 |
| P3 | With a quorum, only calls with a short deadline fail, and the writes that a starved gateway refuses (R24). | 2 refusals | 0 |
| P3 | Operations that succeeded with three hosts paused | 0 of 4,672 | 0 of 4,672 |
| P5 | The same with two stale hosts and a wiped one | 0 of 4,608 | 0 of 4,640 |
| P6 | Operations that succeeded with two hosts paused for over 10 s | 56,950 | 68,803 |
| Write order, errors | No abandoned write replaces a later one, and no write that was not applied is read. | Passed | Passed |
| Scans | Go scans and `SCAN` iterations, with no repeated name and each result in the history | 178 and 120 | 304 and 156 |
| Reclamation | Tombstones that the command reported | 1,371 | 1,807 |

## 150 nodes on 2 cores

```sh
quoreg bench acceptance --nodes 150 --gateways 2 --records 4000 --rate 20000 --readers 200 --writers 32 \
  --faults pause,kill,empty,cut,hot --duration 5s --fault-duration 5s --fault-gap 5s
```

This reaches aligned flushes under default settings: 2,090 of 3,511. No answer was wrong, all 4,001 records were read back, and
251 sampled histories were linearizable. No operation failed while two zones were paused or down.

The run failed its other criteria. The cores were saturated before any fault, with a read p99 of 355 ms. Throughput fell
whenever 60 nodes restarted. The wiped ones took 41 s to serve, so `cut` removed a third zone. No operation succeeded from
second 48 to 75, although `cut` lasted only from 50 to 55, and 823,360 of 1,602,003 failed in total. The gateways logged that they
had not run for 200 ms, and TLS handshakes failed. Service resumed without intervention.

The servers of `2c69745` (`--server-binary`) also stopped serving: 16 seconds had no success against 29, 552,428 operations failed,
and the wiped nodes took 19 s. One run each does not show whether that difference is real. `vmstat` showed no idle time during
that outage, while the `CORES` column summed to as little as 0.5, so the column is unreliable on a starved machine. The
probable cause is that handshakes which time out are repeated, and keep the cores busy. This was not profiled, and is not fixed.

With `--nodes 30 --records 20000 --faults empty,cut,hot --duration 3s` and no gap, none of 662,012 operations failed and no answer
was wrong. That covers two wiped zones, a zone that is cut off (P3) and the hot record (P7). Its p99 was 56 to 580 ms.

## Changed tests

`go test -race` passed for the root package, the coordinator, the gateway and storage.

| Change | Verdict |
|---|---|
| Calls of `DropRange` and `Rank` | Only their signatures changed. |
| `TestLatencyMeterReportsOnlyRecentExcess`, `TestRepliesLeaveWithTheLastAnswerOrAfterTheHold` | As strict: the same exact comparisons, for the new limits. |
| Every other client of the simulator aligns its flushes. | No check changed. Runs with relays now query all healthy members, so the others cover queries to three. |
| The mutations `new-tag-on-retry` and `read-joins-sent-query` | Both are still caught, as are five unchanged ones in changed files. The others apply, but were not run. |

## Not checked at `7be27d5`

The latencies of P6, P7 and the main job, which these cores cannot meet; power loss and torn writes on real disks; wrong clocks;
`backup` and `restore` during faults; the changes in `bench/`.

## Other checks of the same code

| Check | Result |
|---|---|
| Simulator, seeds 0 to 99,999 | No failure |
| `scripts/mutate` | 54 of 54 caught |
| Soak test of 30 minutes | Passed, with 6,584,994 operations in linearizable histories |
| `quoreg demo --max-p99 20ms` on an idle 2-core machine | **0 of 5 passed.** The highest p99 was 22 to 26.5 ms. Five runs beside the simulator had 56 to 240 ms. |

The earlier 4 of 5 came from two cores of another machine, so I cannot say whether the demo has regressed. In the first run, the
median write took 9.5 ms and the median read 3.4. The commit pause of 5 to 7.5 ms is therefore the first thing to shorten.

## With mirrors

On 32 cores that the other checks saturated, all six scenarios of `TestPromises` passed. A reviewer had added the requirement that relays
answer from mirrors during its faults. Seeds 0 to 99,999 passed, and so did a soak of 12 minutes with 3.2 million checked operations.
25 nodes lost power three times under 16 pipelined writers, and none of 640 names lost any of 354,760 acknowledged writes.
