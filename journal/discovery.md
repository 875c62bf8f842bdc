# Discovery when addresses or name servers fail

## Members at new addresses

Five intact members that all restarted at new addresses stayed `recovering`. A member writes its address into the
directory in step 2 of R16, and step 1 needs peers that it could no longer find.

| Option | Verdict |
|---|---|
| Ask each seed which member it is | Not built. It works only if the seeds include three members of every group. |
| Write the new incarnation before step 1 | Not built. It would hide the evidence of a rollback (R18). |
| Announce addresses to seeds and peers, which keep them in memory | Chosen. One running seed of any group is enough, and none is needed if a member of the group kept its address. A wrong announcement costs only a failed call. |

Nodes contact the first responsive seeds in list order, not random ones, so that the members of a group reach a common seed.

## Dead name servers

Go waits 5 s for a dead name server, once per search domain. A silent connection was closed after 3 s and then after 6 s,
which canceled its lookup, so with two domains no dial ever completed.

| Option | Verdict |
|---|---|
| A longer silence timeout | Not built. It slows the return after a partition, and commands with a timeout of 2 s would still fail. |
| A lookup that outlives its dial | Kept. It covers name servers that are slow. |
| After 250 ms, a second lookup that skips the first name server | Kept. `TestF40DialCompletesWithDeadFirstNameServer` times out after 9 s with 0.1.0, and passes now. |

A host name with several addresses had the same kind of fault: every dial reached the first address, and a paused node
accepts connections. Successive dials now begin with successive addresses, and a client dials a silent seed name again.
