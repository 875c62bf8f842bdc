# F136: operations fail on saturated hosts

**Found.** From the manual and earlier journal entries. See [restarts](restarts.md).

**Cause.** Unknown. It has not been repeated since the fix of F95, which may have been the cause.

**Fix.** Open. Not attempted.

**Cost.** None yet.

**Test.** None.
