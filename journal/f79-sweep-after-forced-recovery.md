# F79: an earlier sweep erased a recovered group

Found by two models acting as independent testers.

## Symptom

Two disks missed a reclamation cycle, and the other three were lost. `group recover` exited with 0, and every value was gone.
If only a gateway still knew the sweep, the values vanished at its next `GET`, with the Creates and Restores since.

## Cause

A cycle marks the values at a quorum, and its sweep then voids the unmarked ones everywhere. The sweep outlives three disks in
other groups and in coordinators, and the marks do not. A node freed its void records as soon as it learned of a sweep, which
was usually before the operator ran the command.

## Fix

- A node keeps its void values until it has merged the tables of a quorum (R28). Its local record says which sweeps it has freed.
- `group recover` raises the floor and the fence to 10 s before the clock of three members, which no earlier F exceeds.
- Each forced member reads all disks, void records included, and stores the newest version of each name with that floor as its
  mark (R19). It omits the names that are void under a sweep that three members have freed, so five complete copies bring no
  deleted name back.

The other state that outlives the disks is in F80 (placements), F141 (incarnations) and F142 (a running move). The new fence
changes every placement, so delayed stores and chunks are refused by R9.

The fence at the clock expired recent timestamps. The fix of F153 has replaced it: the fence rises only by 1, and a sweep that the
command does not know of makes the members mark their records when it arrives.

## Rejected

| Option | Reason |
|---|---|
| Keeping void values only while a node recovers | A paused survivor still serves when the sweep reaches it. |
| Marking by a scan after the recovery | A cached sweep can arrive first, and the command can be interrupted. |
| Marks without a fence | The cached sweep would void a later Create or an old timestamped write. |

## Cost

- A forced member reads every disk once more and rewrites its table, which adds 8 bytes per record.
- A sweep takes one more pass over the table. A member that has missed a mark or a deletion merges two tables before it frees
  anything. Near a space limit, it only checks that those two serve. A retired node frees nothing.

## Tests

`TestF79*` in the simulator, and the mutation `forced-recovery-raises-no-mark`. After `group recover`, random runs now keep their
clients and check their old names.
