# Faults in unusual environments, and misleading diagnoses

Models acting as testers reported these faults of 0.4.0. Each was reproduced on that release before its fix. This file
records the decisions that were not obvious. All figures are single runs on four cores of a shared machine.

## A watchdog without a shell

The image has no `/bin/sh`, which killed the children of `nodes` and removed temporary directories after a SIGKILL.

| Option | Result |
|---|---|
| Add a shell to the image | It repairs only that image. |
| `PR_SET_PDEATHSIG` | Linux only, tied to the thread that forked, and it removes no directory. |
| Each child watches a pipe | A paused child would not exit, and Valkey and etcd in the benchmarks would not watch. |
| **Run the same executable again** | An `init` function takes over if `argv[0]` is `quoreg-watchdog`, so test binaries work too. |

The parent waits until the watchdog ignores signals, because a Go program starts more slowly than a shell.

## The relay's directory under another user ID

Only its owner can change a directory's mode. Ignoring that error would leave the socket, whose ends trust each other, open
to the volume's group. Recreating the directory at every start would need a free block on a full volume. It is therefore
replaced only if another user owns it, before any node starts. If that fails, the socket goes to a temporary directory.

## EINTR

Every call of package `vfs` is repeated, with three exceptions:

- An exchange is not idempotent. If a file server completed it and still reported EINTR, a repetition would restore the old
  manifest or metadata and report success. It is repeated only if the target does not have the source's inode. No real
  file system was seen to do that; the test simulates it.
- tmpfs undoes an interrupted `fallocate`, so a large one might never end. The existing fallback writes zeros.
- A `close` has released its descriptor, so its EINTR is ignored.

A volume of 0 blocks has 1 PiB free. Treating it as unknown would have needed a case in every space limit.

## Memory

A node that ran in 60 MiB peaked at 85 to 102 MiB when it restarted. Replay read whole segments into a buffer of 1.5 times
their size, and left the smaller buffers as garbage. One exact buffer would still add a segment of 16 MiB. Replay now moves
a window of one batch over the file, with the same reads, and peaks at 55 to 56 MiB.

A gateway got its minimum heap growth from a ballast of 32 MiB, which `GOMEMLIMIT` counts. It now sets the percentage after
each collection. For 200,000 writes and five scans:

| `GOMEMLIMIT` | Collections, before | After | CPU time, before | After |
|---|---|---|---|---|
| None | 13 | 13 | 1.3 s | 1.5 s |
| 40 MiB | 1,802 | 14 | 8.7 s | 1.1 s |

The runtime multiplies its own minimum heap of 4 MiB by the percentage, so that is capped for a small heap. `scan` and
`backup` run at 800%: a scan peaked at 74 MiB, and at 53 MiB under a limit of 40 MiB. Processes that change the percentage
therefore default their limit to 90% of the cgroup's. Nodes do not, because their table lies outside the Go heap.

## TLS files

A list of further checks (subject, start, usages, name constraints) would repeat `x509.Verify` and stay incomplete, so the
reload calls that function. The comparison of signatures remains to decide whether it applies: a certificate whose CA is only
in the peers' bundles is still accepted.

## White space around a password

Trimming alone would lock out clients that read the same file with `$(cat password)`, which keeps a trailing space. An error
would stop their gateway at the upgrade. The gateway accepts both forms. `import` and `export` send the password of another
server unchanged, and name the white space if that server refuses it.

## Cluster state

`CLUSTER INFO` fails only if no group has a quorum. Slots do not map to groups, and a client that takes `fail` for the whole
cluster would give up the names of all other groups. `cluster_enabled:1` stands beside `redis_mode:standalone`, because both
modes work; all tested clients and redis_exporter accept that. `import` and `export` treat a gateway as one server.

## Refusals at the connection limit

A TLS client can be told why only after a handshake, which a gateway at its limit can least afford. It spends 256 handshakes
per second and a sixteenth of its reserved descriptors on that, and closes further connections as before. A reply without TLS
was lost too, when a large first command met the reset, so those connections also linger.

An untrusted certificate still gets only the TLS alert, which valkey-cli prints as a closed connection. A reply would need
a completed handshake with that peer.

## Hot names

One sample stands for 26 to 51 operations per second, and the list showed the highest of thousands of estimates. A lower
confidence bound that holds for so many names would show a name with 100 samples 36% too low. A node instead omits names
with under 10 samples. The sum over three nodes then divides an outlier of one node by three. Names below about 500
operations per second are no longer listed, and a name near that rate can be listed too low.

## A source that refuses HPTTL

`unknown command` comes from an old server, but also from a proxy or `rename-command`. Refusing every new server without
the command would block imports that are safe. The import continues if `INFO` counts no field that has or had an expiry, or
lacks that count and names a version before Redis 7.4 or Valkey 9.0. Only Valkey 9.1 was run; the fields of Redis are covered
by a unit test alone.

Reading all of `INFO` at the start moved the byte at which a test's proxy fails over into the check of the server. That
showed that this check, unlike other commands, was not repeated on a new connection, and so did not name the failover.

## Statistics of members

The diagnosis of a member changed only with requests, so an idle gateway reported a replacement as slow indefinitely. Probing
from idle clients would cost packets to every node. The diagnosis instead expires after a minute, which is less than the five
minutes of its alert.
