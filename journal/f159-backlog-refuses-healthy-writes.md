# F159: a long pipeline is refused names that others write

**Found by** a model acting as an independent tester.

**Symptom.** `valkey-cli --pipe` with 24 MB had 2,200 of 6,000 SETs refused while another client wrote the same names. A client that
never caught up was refused a name forever after one write of another client.

**Cause.** Since the fix of F77, a backlog counts as a possible close, from its start until it ends. It began at 4 MiB, and also
after any read that was 225 ms late.

**Fix.** A connection reads up to 32 MiB ahead, while all connections together hold less than 64 MiB. The start of a backlog trails
the input by 64 to 128 MiB. A late read defers writes ([F165](f165-close-behind-receive-window.md)), and starts a backlog only above a
quarter of `--timeout`.

**Still open.** A pipeline that is further ahead is refused the names that others have written since the start of its backlog. The
gateway gets the same bytes from a connected loader as from a client that has half-closed and then made that other write. It
cannot tell them apart before it has read the sender's whole buffer, and a loader refills that buffer. With finite memory,
some length of pipeline therefore forces a choice between a refusal and the lost write of F77, so there is no fix. A slow link forces the
same choice earlier ([F165](f165-close-behind-receive-window.md#slow-links)).

A model acting as an independent tester showed the same on an idle link, for a client that cuts its commands into equal writes of 512 to
1,460 bytes: about 70 of 260 `SET`s were refused, with a stall of 70 ms every 420 ms. Those segments are the input of a saturated path
with a small MTU, on which ignoring them lost 7 of 16 writes.

| Option, rejected by reasoning | Flaw |
|---|---|
| At a conflict, read on until the client is known to be connected | Each conflict adds a send buffer to the queue, and advances it by only 8 batches. |
| Send data, so that a closed socket resets | A half-closed one does not. ioredis's `disconnect()` half-closes. |
| Query every write at its arrival, and store it 32 MiB later | It is correct, but needs about 1.3 KiB per queued name, so 1 GiB per connection. |

**Cost.** A loader holds up to 32 MiB of the input budget. A write that a library has held behind over 64 MiB counts as new (F130).

**Tests.** `TestF159OpenConnectionWithLongPipelineOverwritesEarlierWrite` and `TestF159StartOfEndlessBacklogAdvances`.
`TestF159…` in `test/knownissues` are expected to fail. The one with a backlog passed
while its pipeline ended with the `SET`, because the backlog was then over before that ran. It now
keeps sending.
