# F173: One node or a paused relay delayed the others

**Found by:** A model that read the code. Both cases were shown only in tests with a scripted network.

**Symptom:** While one member did not serve, a coordinator closed its connection to that host's relay every 15 s. If a
relay paused during a directory sync, the next sync with that member started only after 2 s.

**Cause:** The fix of F98 replaced a connection after any such refusal, although a relay's connection carries many nodes.
A member has one sync at a time, which waited for its timeout even after the queries had bypassed the relay.

**Fix:** A connection is replaced only if it has served no query or store for that time. A sync whose relay has been
bypassed no longer blocks the next one.

This does not explain the stalled reads of F138: the relay must pause between a reply and the sync that it causes, and
no other member may provide the directory.

**Cost:** None.

**Tests:** `rpc.TestF173*` and `coordinator.TestF173*`.
