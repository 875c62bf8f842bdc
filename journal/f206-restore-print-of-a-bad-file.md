# F206: `import` accepted the output of a `restore --print` that could not read its file

**Found.** By a model acting as an independent tester. The manual's pipeline printed "Imported 0 of 0 records" and
exited with 0 for a missing or truncated backup.

**Cause.** The fix of F131 covered a failure after the first record, and `scan` before it. This command printed nothing,
which is a valid empty input.

**Fix.** It prints the same invalid line as `scan --json`.

**Cost.** A script that expects no output from that failure gets `{`. The test of F33 did, and now expects exactly that
line.

**Test.** `admin.TestF206ImportRefusesTheOutputOfARestoreWithoutItsFile`.
