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

**Invariant.** A write that the gateway has held for over 25 ms, or left in its socket for over 50 ms, replaces a later one only after the
client's send buffer has been empty. A close that preceded the later write would have arrived by then.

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
| Only a stalled read of 16 KiB can hide full segments. | A stall of 100 ms at 1 Mbit/s covers less, and one short segment in it ended the wait. The model that checked the limits below lost 4 of 6 acknowledged writes. A stalled read that ends within a command now counts too, and 0 of 24 were lost at 1 to 20 Mbit/s. |
| After such a stalled read, 250 ms of silence show an empty buffer. | One short segment hides that the last ones were full, and those need 750 ms. At 35 KB/s on busy cores, the kernel sent 10 segments at once instead of 8 in 7 of 536 runs. The next came 290 ms after the stall, and exactly those runs lost the acknowledged write. Such a read now counts as full segments. |
| Hold all input behind a stall. | A tester's reads waited for 250 ms, and a held `DEL` removed a newer Create in 8 of 8 trials. |

**No fix is left for these cases, which are F130's.** In each, a connected client that writes a shared name causes the same input, and
P3 and P7 require the gateway to apply its write.

- The network delivers nothing for 250 ms, or for 750 ms after a full segment, as an idle client does. These times are 1/8 and 3/8 of a
  timeout below 2 s. Bursts of 64 KiB at 1 Mbit/s lost 14 of 14 writes with a limit of 250 ms for both.
- The input looks like separate writes. A proxy can cut it so, and so can small TLS records on a path with a smaller MTU. So does a
  stalled read of under 16 KiB that happens to end with a line, or with a short TLS record.
- The link itself delays the write for longer than the stall did.

An unconfirmed report had 3 of 56 writes lost at 20 Mbit/s. With a stall of 100 ms, and each connection drained before the next
trial, 0 of 12 were. Undrained input delays the next write on the link, and a shorter stall is the following case. Either could explain it.

## Short delays (open)

A pause of 5 ms loses an acknowledged write on a saturated link, and one of 40 ms lost 7 of 18. The second escapes the limit of 25 ms,
because arriving input renews the kernel's timestamp, and an idle gateway knows only to within 25 ms when the socket was empty.

**Failed attempt.** Every write counted as late, and every read that ended within a command as saturation. That lost 0 of 12 writes with
pauses of 19 to 37 ms, and passed the expected failure. But with no fault, a connected loader at 1 MB/s was refused 13 to 17 of its 40 writes of a shared name, in 6 of 6
runs. On that busy machine, the product had such refusals in 3 of 6 runs, which is F159.

**Why no limit is right.** Let a write find a later one while its sender keeps the link full. The other write is either concurrent with
a connected client, or it followed a close that is still behind that input. The gateway and the nodes see the same until the sender's
buffer has been empty, which a connected loader never allows. That holds for any delay, since the query itself takes time. Applying the
write loses the newer one, and refusing it or waiting without a limit breaks P3. Replying `OK` without storing relies on the clocks for
P2. The limit therefore only divides these cases between F165 and F159, and a lower one moves more of them to F159.

## macOS (open)

macOS has no arrival times for TCP. A Linux build that discarded them, and the MSS values that macOS lacks, stood in for it. An
acknowledged newer write was safe there in 20 of 20 trials and in the tests of slow links. One that is still being stored was replaced in
every run of the two `TestF165Write…` tests of `test/gateway`, because the closed client's clock is then the time of the read.

| Failed attempt | Run that defeated it |
|---|---|
| A full window arrived at the last empty poll plus 25 ms. | After a stall of about 10 ms, the write in flight was still replaced in 3 of 3 runs. |
| It arrived at the last empty poll. | Both tests passed. But with no fault, 33 of 40 acknowledged `SET`s of half-closing clients were replaced by a write from 2 ms before their call. |

Without a timestamp, input that arrived just before a stall looks like input that arrived just before its end, and no clock is right for
both. Refusing such a write might be safe, but that was not built, and nothing was run on macOS.

## Other options and cost

| Option, rejected by reasoning | Flaw |
|---|---|
| Start a backlog at every late read | A busy gateway would fail the concurrent writers of a hot name. Even at 225 ms, `TestHotRecordAndSlowGroupCauseNoRefusal` failed once at a load average of 44, most likely for that reason. |
| Defer writes until the socket stays empty | It never does for a continuous sender. |

**Cost.** After a late read of 16 KiB, plain writes can take a second query and that much longer again, at most a quarter of `--timeout`. A large read takes two
more system calls, and a write that finds a later one takes one. The clock of a half-closing client's write behind 16 KiB can precede its
call by the length of the period.

A connected client on a saturated link looks like a closed one. After a delay, it is refused the names that others write, and `DEL`s of
names that others have only created. With one stall of 80 ms and a competing writer, a load of 24 MB at 100 Mbit/s was refused about
1,700 of 6,000 `SET`s, and none before. After a stall, a plain write beyond the receive window can wait for 250 to 750 ms although the link
is idle. A read of 512 bytes takes one more system call.

**Tests.** `TestF165…` in `test/gateway` and `internal/gateway`, and the mutations `gateway-clock-follows-close`,
`gateway-ignores-saturated-link`, `gateway-trusts-short-stalled-read` and `gateway-shortens-wait-after-stall`. `TestF165…` in `test/knownissues` are expected to fail.
