# F213: an overwrite that enlarged a value passed the reservation

**Found.** By a model acting as an independent tester. On volumes of 9 MiB, a value of 512 KiB was overwritten with 1 MiB. The write
had an unknown outcome, and if two members had larger volumes, the name could no longer be read.

**Cause.** The reservation took the growth of a query's writes for the size of its largest record, so it never checked the
[enlargement of the files](f181-large-value-discards-files.md). A Delete or a shrinking write in the same query hid a new large value too.

**Fix.** The node checks the files against the sum of the writes, whatever they replace.

**Limit.** A relay answers a query from its mirror if all of its names hold under 1 KiB and it adds under 32 KiB. A large value that
shares a query with enough shrinking writes passes there.

**Cost.** On a volume below 1.5 times the records plus 6 MiB, a write that adds data can be refused because it shares a query with
many overwrites. Those still succeed.

**Test.** `node.TestF213QueryRefusesARecordAboveTheFilesWhateverItReplaces`.
