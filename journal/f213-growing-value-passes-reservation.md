# F213: an overwrite that enlarged a value passed the reservation

**Found.** By a model acting as an independent tester. On volumes of 9 MiB, a value of 512 KiB was overwritten with 1 MiB. The write
had an unknown outcome, and if two members had larger volumes, the name could no longer be read.

**Cause.** The reservation took the growth of a query's writes for the size of its largest record, so it never checked the
[enlargement of the files](f181-large-value-discards-files.md).

**Fix.** The node checks the files against the largest replaced record plus the growth.

**Left open.** A Delete or a shrinking write in the same query still hides the size of a large value
(`node.TestF213QueryRefusesALargeValueBesideADelete`). A query carries only the sum of its writes, so it equals one for overwrites of
the same size. Telling them apart needs another request header.

**Failed attempt.** Checking the files against that sum covered this case too. The tester then showed that pipelined overwrites which
add one byte each got `ErrNoSpace` on a full volume (about 900 of 1,000), although they fit in the files.

**Tests.** `node.TestF213*`.

**Further cost.** The bound adds the growth of one name to the size of another. A model acting as an independent tester showed that a full
volume then refuses a new value of 40 KB that is pipelined with an overwrite of 400 KB, although it fits. Sent alone, it is stored.
