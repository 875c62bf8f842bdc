# F126: an import holds all hashes of a page in memory

Found by a model acting as an independent tester. `import --convert hash` of 300 hashes of 1 MB was killed at a limit of 256 MiB.

## Cause

A page is fetched in parts of 4 MiB by `STRLEN`, which counted each hash as 0 bytes.

## Fix

`HLEN` and `MEMORY USAGE` estimate each hash first. If the estimate exceeds a part, or the server refuses `MEMORY`, `HKEYS`
and `HSTRLEN` measure it. A first `HKEYS` is only counted, so that large field names take no memory either. A hash above 4 MiB is therefore not fetched whole. The value
still comes from one `HGETALL`, which is atomic.

That costs two round trips per page, and three more per hash without `MEMORY`.

The first attempt measured with `HSCAN`, 32 fields at a time. A second tester showed that one such reply held 300 MB.

Tests: `clients.TestF126ImportFetchesHashesInBoundedParts` and `clients.TestF126ImportDoesNotHoldLargeFieldsInMemory`.
