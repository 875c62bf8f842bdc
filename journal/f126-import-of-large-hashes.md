# F126: an import holds all hashes of a page in memory

Found by a model acting as an independent tester. `import --convert hash` of 300 hashes of 1 MB was killed at a limit of 256 MiB.

## Cause

A page is fetched in parts of 4 MiB by `STRLEN`, which counted each hash as 0 bytes.

## Fix

`HLEN` and `MEMORY USAGE` estimate each hash first. If the estimate exceeds a part, or the server refuses `MEMORY`, `HSCAN`
measures the hash 32 fields at a time, and stops at 1 MiB. A hash above 4 MiB is therefore not fetched whole. The value
still comes from one `HGETALL`, which is atomic.

That costs two round trips per page, and one more per hash without `MEMORY`. One reply of `HSCAN` is not bounded in
bytes, so fields of many megabytes each still take that much memory.

Test: `clients.TestF126ImportFetchesHashesInBoundedParts`.
