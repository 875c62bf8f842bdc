# F105: large values with one hash stopped transfers

Found by a model acting as an independent tester.

- **Symptom.** Seven values of 1 MiB whose names share a hash, which any writer can compute, stopped recovery, `backup` and `scan`.
- **Cause.** A chunk never ended within one hash, so it exceeded a frame.
- **Fix.** If a request accepts it, a chunk that would exceed 3 MiB ends before that hash, and the hash is then sent in pages, in the
  order of its names. Recovery and repair commit each page. Scans, moves, `inspect` and `group recover` join the pages of one member,
  which must have one incarnation, so their cursors remain hashes.
- **Compatibility.** Release 0.3.0 ignores the new fields and never receives a page. The limit remains wherever it is the sender or
  the receiver.
- **Rejected.** Refusing such names leaves the existing ones. A keyed hash changes the placement of every name.
- **Cost.** A scan or a move holds the values of one hash from three members in memory.
- **Test.** `TestF105LargeValuesWithOneHashAreTransferred` in `test/admin`.
