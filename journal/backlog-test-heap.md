# A rare failure of TestF9BacklogOfPausedMembersIsBounded

**Found by** a model that ran all tests on 32 cores: the client's heap had grown by 69 MiB, with a limit of 64.

**Cause.** In a profile with `GOMAXPROCS=32` on two cores, three quarters of the heap were send buffers and batches. Their pools keep
unused ones for each processor, and those survive one collection. The test collected once, and so counted them as a backlog. In that
setting, the growth was up to 44 MiB after one collection and up to 25 MiB after two. The failure itself was not reproduced.

**Fix.** The test collects twice. Its limit and load are unchanged, and no collection frees a queue. Dropping large buffers instead of
pooling them was rejected, because each large write would then allocate.
