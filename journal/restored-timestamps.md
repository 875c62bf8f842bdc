# Timestamps in backups

## Problem

A Restore stored every value at the counter 0. After a restore, a late or resent `QUOREG.SETAT` therefore replaced a newer
report, and brought back a name that `QUOREG.DELAT` had deleted. The manual only warned of the first case.

## Options

| Option | Result |
|---|---|
| Restore at the time of the backup or of the restore | Rejected. It needs no new format, but supersedes reports that are newer than the saved one and were still on their way. |
| Keep the counter of every record | Rejected. A Put that is concurrent with the Restore would lose if its clock is slow, so a promise that needs no clock would need one. |
| Restore with plain PutAts and DeleteAts | Rejected. They replace older live values, and `restore` promises to replace none. |
| Hide timestamps in format 1 | Impossible. 0.2.0 refuses bytes after the checksum, and would restore any extra entry as a name. |
| **Keep the timestamps of timestamped writes, and repeat those writes under the conditions of a Restore** | Chosen. The tag of such a write follows from its timestamp and value, so `backup` recognizes it without a change to nodes. The stored record is one that a PutAt or DeleteAt could have stored, so reclamation needs no new argument. |

A refused timestamp falls back to the old Restore. That keeps a backup the way out of future versions, and it compares the
values of a name that exists. Repeating a finished restore therefore takes two queries per timestamped value.

## Caveats that remain

| Case | Why it stays |
|---|---|
| A timestamped write replaces a value from `import` or from format 1. | The source has no timestamp. Any invented one supersedes valid reports, as in the first option. |
| It replaces a restored value of a plain Put, or follows a plain Delete. | The second option. The manual already says that a name must not mix the two kinds. |
| It follows a DeleteAt that the source had reclaimed, so at least the minimum age late. | The source refuses it by its fence. Copying the fence would also copy one in the future, from which a backup is the only way out. |
| A client resends `SET`, or a proxy or network delays it. | RESP carries no request ID and no send time. The resent command is identical to a new one, also on another gateway. |
| A client gives up on a `SET` and keeps the connection open. | It sends nothing, so the gateway cannot tell it from a client that still waits. |
| A Delete of an absent name in a full group stores nothing. | The history is linearizable. Refusing it would make a cleanup fail when space is needed. |
| A file of JSON lines that is cut at a line end | The released format has no trailer. |
| The count of concurrent `DEL`s | An exact count is test-and-set, which needs consensus. |
| A disk that loses data without evidence | P3 requires service in the state that looks the same. |
