# Fourth promise check

A model that wrote none of the code repeated the [third check](third-promise-check.md) at `b86a1c9`, on a shared Linux
machine with 32 cores. Each scenario ran once, with TLS, 25 nodes on five hosts, three Go clients and three gateways.

```sh
go test ./test/faults -run TestPromises -v -timeout 30m -promise-check -released-binary "$PWD/quoreg-25c1f7f"
```

| Scenario | Configuration | Result |
|---|---|---|
| `default` | No hash tags, correct clocks | Passed, 1,240,000 operations |
| `hash-tags` | 32 hash tags | Passed, 1,267,573 operations |
| `mixed-versions` | Three hosts and a gateway start with `25c1f7f`. A killed host changes its version. | Passed, 941,673 operations |
| `two-hosts-ahead` | Two hosts are an hour ahead. | Passed, 1,222,317 operations |
| `hosts-ahead-and-behind` | Hash tags. One host is an hour ahead, and one an hour behind. | Passed, 1,164,170 operations |
| `gateways-ahead-and-behind` | One gateway is an hour ahead, and one an hour behind. | Passed, 1,196,598 operations |

| Promise | Check in each scenario |
|---|---|
| P1 | Three hosts return every name after all five are killed. |
| P2, P4 | The history is linearizable, with Create, Lookup and scans. An added stale read is rejected. |
| P3 | Only short deadlines and failed gateways cause errors with a quorum. Nothing succeeds with three hosts paused. |
| P5 | Damaged disks recover. Nothing succeeds with two stale hosts and a wiped one. |
| Write order, and errors that mean "not applied" | Part of the history. With wrong gateway clocks, a Put or Delete has no clock bounds. |
| DeleteAt outranks a PutAt with its timestamp. | Both are sent in both orders, and repeated after 20 s. |
| Reclamation changes no answer. | It runs throughout. No timestamp of a Go client that is under 10 s old may expire. |

A first attempt at four scenarios failed before any fault, because the recorder took a superseded DeleteAt for an error.

## Host procedures

The procedures of `docs/operations.md` ran on five loopback hosts of five nodes with TLS, with a build from a few minutes
before that commit. Signals replaced `ssh` and `systemctl`. Three generators sent 8,000 operations per second each: a
current Go client, one of `25c1f7f`, and one through a gateway of each version. No operation failed or had a wrong answer.

| Procedure | Runs | Duration | Longest `GAP` |
|---|---|---|---|
| Upgrade five hosts from `25c1f7f` | 1 | 10.8 s | 33 ms |
| Roll them back | 2 | 9.7 to 10.4 s | 26 ms |
| Restart them | 1 | 7.1 s | 31 ms |
| Replace a host | 4 | 0.6 to 0.7 s | 29 ms |
| Add five hosts | 1 | 3.8 s | 19 ms |
| Remove them | 1 | 5.6 s | 21 ms |

An earlier stall of reads for 2 s during `replace --host` did not recur: their p99.9 was at most 24.5 ms. **Its cause is
still unknown.**

## Not checked

The latencies of P6 and P7; the required scale; partitions; power loss; two hosts behind, three wrong clocks, clocks that
jump, and wrong clocks of Go clients; a gateway's upgrade under load; replacing a host at its own address; systemd; the
simulator, mutations and soak test; commits after `b86a1c9`.
