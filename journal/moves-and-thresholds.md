# Moves during reclamation

A placement includes the thresholds, and a move restarted its copy at each change of placement. A cycle changes it three
times, so a copy that took longer than the gap between changes never ended. With a floor raised every 300 ms, a move of
2 s had not ended after 60 s.

Skipping moving shards in a cycle was rejected: an abandoned move would block reclamation, and nodes of the previous
release would not skip them. Instead, each chunk is read and stored under the current thresholds, and only a change of
the owner or the targets restarts the copy. Names are independent registers. For a name that is already copied, a cycle
is the same as one between the last chunk and the change of owner, which R11 always allowed. For any other name, it is
the same as a restart. The whole test now takes 3.3 s.
