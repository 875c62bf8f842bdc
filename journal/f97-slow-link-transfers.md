# F97: Transfers never finished on a slow link

**Found by:** A model acting as an independent tester.

**Symptom:** Recovery, `backup` and `scan` made no progress at 8 Mbit/s. The simulator showed the same for moves, and
for writes of large values as `import` makes them.

**Cause:** Each call had 2 s, and was then repeated behind its own late reply. A move repeated each store after 250 ms.
A connection counted as silent during a long frame.

**Fix:** These calls, their quorum step and the silence of a connection time out only without progress, which is an
arriving part of a large frame or acknowledged output. A move sends each chunk once.

**Cost:** A step of a scan can take longer than `Config.Timeout`. A context still ends it. A batch of `import` must
still fit into `--timeout`.

**Tests:** `simulation.TestF97ChunksMayTakeLongerThanTheTimeoutOfACall` and
`transport.TestF97PartsOfALargeFrameCountAsProgress`.
