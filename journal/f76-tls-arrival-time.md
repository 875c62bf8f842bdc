# F76: the first write of a TLS connection had the clock 1

**Found by** a model acting as an independent tester.

**Symptom.** With no fault, an acknowledged `SET` or `DEL` was replaced by an hour-old `QUOREG.SETAT`, or by a write that had been
abandoned before it. `redis-cli --tls` hit it in 14 of 40 calls.

**Cause.** The handshake reads ahead. A command in the same segment as the client's last handshake message came out of the
buffer of `crypto/tls` without a `recvmsg`, so its arrival time was still 0.

**Fix.** `Stream.RecordArrivalTimes` starts from the current time, which is an upper bound for all input of the handshake.

**The other paths to the parser.**

| Input | Latest arrival time (R2) | Earliest (R24) |
|---|---|---|
| A plain read, or a TLS record that it completes | The kernel's | The last empty poll |
| TLS records or plaintext left from an earlier read | That of the last `recvmsg`, which is not earlier | Unchanged, because the read did not drain the stream |
| A read without a kernel timestamp, as on macOS | The time of the read | The last empty poll |
| Commands that were read and wait for memory or a blocking command | Those of their read | The same |
| A connection that was queued before the accept loop started | As above | It was 0. It is now the time at which the listener was created (F130). |

**Cost.** None.

**Test.** `TestF76WriteThatArrivesWithEndOfHandshakeOutranksOlderWrite`.
