# F138: two unexplained stalls

**Found.** From the manual and earlier journal entries. Reads once stalled for 2 s during `replace --host`, and scans
took 30 s under continuous reclamation.

**Cause.** Unknown.

**Fix.** Open. Not attempted.

**Cost.** None yet.

**Test.** None.
