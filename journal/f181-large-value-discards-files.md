# F181: a large value makes a node give up its files

**Found.** By a model acting as an independent tester. After one accepted value of 500 KB, another program took each
free block at once, and two to four members stopped committing.

**Cause.** By the code, the value raises the minimum size of a file. The maintainer removes the smaller files before it
has their replacements. The fixes of F106 and F177 miss this case.

**Fix.** Open, and not attempted. A needed file could be extended in place, or kept until its replacement is allocated.

**Cost.** None yet.

**Test.** The script of F181 in `test/knownissues`, an expected failure.
