# F165: a short stall hid a close behind the receive window

**Found by** a model acting as an independent tester.

**Symptom.** A gateway did not read for 70 to 200 ms. A client sent 150 to 500 KB, timed out, closed, and wrote the name elsewhere.
The old `SET` then replaced that write, in 20 of 20 trials. On a busy machine it needed no injected fault.

**Cause.** Input beyond the receive window waits in the client's send buffer, and gets a new arrival time once the gateway reads. Only a
read that was 225 ms late accounted for that.

**Fix.** Any read of 16 KiB starts a `flowControlPeriod`, which lasts for as long as that input had waited. A sender that needs longer
to catch up is delayed more by its link than by the gateway.

- Input of the period counts as sent at its start, so the newer write is a later one for R24.
- If the client has closed, the start is also the write's clock, so a newer write that is in flight outranks it. If the read was over
  200 ms late, that clock would be too old, and the write is refused.
- If the read was over 2 ms late, a write that finds a later one waits after its query until the period ends
  or the close arrives. It keeps the counter of that query. A further stall of 25 ms prolongs the wait. Nothing is refused to a connected
  client.

**Failed attempt.** The first version deferred every write before its query. An independent tester showed that such a write then
replaced one that was made during the wait, while a slow link hid the close, and that a second stall used up the wait. The second still
deferred all writes of the period, for the choice of their clock, which did the same to their successors, Creates and `DEL`s.

## Slow links

A third tester showed that a deferred write, or its successor, still replaced an acknowledged one if a slow link hid the close when the
wait ended (24 of 24 trials, and none before the fix). A wait delays the whole connection, so no counter of one query can make it safe.

**Invariant.** A write that the gateway has delayed by over 25 ms, for any reason, replaces a later one only after the client's send
buffer has been empty. A close that preceded the later write would have arrived by then.

- TCP sends full segments while its buffer has more. The `saturationDetector` compares the kernel's count of received bytes with the MSS.
  Five reads in a row with a short segment, an isolated burst that ends with one, or silence show an empty buffer.
- A late write that finds a later one waits for that or for the close. After half of `--timeout` it is refused, and so are further
  such writes until the saturation ends.
- A plain write that arrived only after a stall waits in the same way before it is parsed, unless 4 MiB have followed it. If the close
  arrives, it has the earlier clock. A write in flight lost in 5 of 5 trials without that, and in 0 of 5 with it.
- A `DEL` that any such wait has delayed counts as one that is 200 ms old.

| Failed attempt | Run that defeated it |
|---|---|
| Two short reads, or 50 ms of silence after one, show an empty buffer. | The edge of a growing window causes both. 2 of 10 writes were lost at 20 Mbit/s, and 10 of 10 at 5 Mbit/s. |
| Only the kernel's timestamp shows a stall. | Input that keeps arriving renews it, so a stall of 100 ms was missed at 20 Mbit/s. |
| Any read of full segments shows saturation, and a wait that expires starts a backlog. | A tester's client used 8% of its link in bursts, and was refused a shared name for good. |
| Only the gateway's own MSS counts. | A tester lost 7 of 16 writes through a router with an MTU of 1,420. |
| Defer the write in flight after its query. | The rule of 200 ms refused 37 and 43 of 1,250 `SET`s of a healthy load that half-closed. |
| Hold all input behind a stall. | A tester's reads waited for 250 ms, and a held `DEL` removed a newer Create in 8 of 8 trials. |

**No fix is left for these cases, which are F130's.** In each, a connected client that writes a shared name causes the same input, and
P3 and P7 require the gateway to apply its write.

- The network delivers nothing for 250 ms, or for 750 ms after a full segment, as an idle client does. These times are 1/8 and 3/8 of a
  timeout below 2 s. Bursts of 64 KiB at 1 Mbit/s lost 14 of 14 writes with a limit of 250 ms for both.
- The input looks like separate writes. A proxy can cut it so, and so can small TLS records on a path with a smaller MTU.
- The link itself delays the write for longer than the stall did, or the gateway adds less than 25 ms.

| Option, rejected by reasoning | Flaw |
|---|---|
| Start a backlog at every late read | A busy gateway would fail the concurrent writers of a hot name. Even at 225 ms, `TestHotRecordAndSlowGroupCauseNoRefusal` failed once at a load average of 44, most likely for that reason. |
| Defer writes until the socket stays empty | It never does for a continuous sender. |

**Cost.** After a late read of 16 KiB, plain writes can take a second query and that much longer again, at most a quarter of `--timeout`. A large read takes two
more system calls, and a write that finds a later one takes one. The clock of a half-closing client's write behind 16 KiB can precede its
call by the length of the period. macOS has no arrival times, so nothing is deferred there.

A connected client on a saturated link looks like a closed one. After a delay, it is refused the names that others write, and `DEL`s of
names that others have only created. With one stall of 80 ms and a competing writer, a load of 24 MB at 100 Mbit/s was refused about
1,700 of 6,000 `SET`s, and none before. After a stall, a plain write beyond the receive window can wait for 250 to 750 ms although the link
is idle. A read of 512 bytes takes one more system call.

**Tests.** `TestF165…` in `test/gateway` and `internal/gateway`, and the mutations `gateway-clock-follows-close` and
`gateway-ignores-saturated-link`.
