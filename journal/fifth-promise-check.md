# Fifth promise check

A model that wrote none of the code followed `docs/operations.md` at `b14f0ae`, and compared the promises with the source
of `TestPromises`, which it did not run. The cluster had five loopback hosts, each with its own IP address, five nodes and
a relay, with TLS, on 2 shared cores. Signals replaced `ssh` and `systemctl`. The old release was `25c1f7f`.
**No check found a wrong answer.**

## Procedures

`quoreg bench` sent 1,000 operations per second through one gateway.

| Procedure | Duration | Failed operations | Longest `GAP` |
|---|---|---|---|
| Upgrade five hosts | 18.3 s | 0 of 29,988 | 59 ms |
| Upgrade the gateway that has the load | Not measured | **128 of 13,998** | 66 ms |
| Restart five hosts, and replace one at its own address | 7.3 s and 1.3 s | 0 of 31,998 | 50 ms |
| Replace a host, add five, and remove them, with timestamped writes | 0.6 s, 10.5 s and 5.6 s | 0 of 65,000 | 101 ms |
| Add six hosts, and remove the groups of one | Not measured | 0 of 39,986 | 114 ms |
| Restart the other five, whose retired nodes stay stopped | 9.6 s | 0 of 16,006 | 63 ms |
| Roll back five hosts | 13.1 s | 0 of 20,006 | 76 ms |

The load with six added hosts ended before their restart had finished, so the restart was repeated with a new load.
The gateway was rolled back without load, and then served 5,007 operations without an error.

Three passages of the upgrade procedure changed:

- It said only that gateways drain. A client with one gateway, which is the recommended layout, gets errors during the restart.
- With jq 1.6, `jq -e` exits with 0 on empty input, so the wait would end if no seed answered `status`. The next
  `check-stop` still protected the quorum. The loop now uses `jq -en 'input | ...'`.
- After a rollback, `backup` fails if its path holds a file of format 2. Only the changelog said so.

## Coverage

`TestPromises` is unchanged since `180b292`.

| Promise | In `TestPromises` | Checked here |
|---|---|---|
| P1 to P5 | Yes, without power loss or partitions | Under faults, below |
| Write order, errors that mean "not applied", scans, reclamation, wrong clocks | Yes | |
| Mixed versions | Yes, with `-released-binary` | Upgrade and rollback |
| A failed relay fails no operation. | Yes | Under faults |
| P6, P7, and p99 under 20 ms with two failed replicas | Only correctness and progress | Only correctness and progress |
| The required scale | No | No |
| Procedures for hosts | Only `group add` and `group remove` | Above |
| A backup restores every value and keeps timestamps. | No | Below |

| Change | In `TestPromises` |
|---|---|
| Routes that prefer the relay | **Partly.** All its hosts use 127.0.0.1, and `findRelayOfHost` returns no relay once two are known at an IP address. The usual case, in which a member takes the relay of its host, hardly occurs. Its relays also have no fixed port. |
| A sequence per mirror entry | The code runs, because the test requires answers from mirrors during overwrites. The race is short, so the evidence is `TestEntryIsNoAnswerDuringItsOverwrite`. |
| The mirror's fill | It starts after one forwarded query per 64 records, so the restarts should reach it. Nothing asserts that, and queries alone soon insert the 256 names. |
| Backup format 2 | No |

## Checks of the gaps

**Faults with distinct IP addresses.** A gateway with timestamped writes and a Go client with hot records ran for 55 s.
Two hosts were paused for 10 s. Two others were killed, and one of them wiped; after their recovery, two more were killed.
Then members were killed and paused behind running relays, and all relays were paused and killed. None of 65,988
operations failed, and 409 sampled histories were linearizable. The p99 was 35 to 160 ms, on cores without the spare
capacity that P6 needs.

**The mirror's fill.** While two hosts were stopped, 6,000 names were deleted or overwritten with other sizes. Those hosts
restarted, two others stopped, and each name was read once. For the last 4,950 names, a restarted relay answered 495 frames
itself and forwarded 17, so the answers came from the fill. All were right, also after a further overwrite.

**Backups.** 32,522 records were restored into new clusters, which then restarted. Each scan had the checksum of the
source. For ten names of each kind, `put --at` and `delete --at` used a timestamp 1 µs before the saved one.

| Format | Written by | Restored by | Nodes | Timestamped value or deletion | Plain value |
|---|---|---|---|---|---|
| 2 | 0.3.0 | 0.3.0 | 0.3.0, and 0.2.0 | Kept, with exit code 6 | Replaced |
| 1 | 0.3.0 | 0.2.0 | 0.2.0 | Replaced | Replaced |
| 1 | 0.2.0 | 0.3.0 | 0.3.0 | Replaced | Replaced |

A write 1 µs after the saved timestamp was always applied. All of this matches the documentation. A first attempt was
discarded, because its script sent requests before the restarted nodes listened.

## Not checked

Latency targets; the required scale; partitions; power loss; systemd; the restore of expired or future timestamps;
commits after `b14f0ae`.
