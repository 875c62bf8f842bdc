# F86: the manual advised wiping nodes that hold data

**Found.** By a model acting as an independent tester. The manual said that an unfinished `group add` can be repeated
after its nodes were wiped. That lost 166 of 2,000 names.

**Cause.** The statement holds only before the first move. Afterwards the new group has the only copies of its shards.

**Fix.** No code can survive this: wiping five disks destroys every copy. Keeping the old owner's copy until the command
ends would not help, since it lacks the writes that the new owner has acknowledged, and serving it would be a stale
read. The manual now says to keep the directories and to undo an addition with `group remove`. Every failure or
interruption of `group add` names the groups at its addresses that hold shards, and so does a repetition on wiped nodes.
A command that is killed with SIGKILL prints nothing.

**Cost.** None.

**Test.** `admin.TestF86FailedAddGroupSaysThatTheNewGroupHoldsData`.

**Independent check.** A second model found that the message was missing if a new node was down. The command now prints
it whenever it can read the directory, and the test also covers a finished move and the removal.
