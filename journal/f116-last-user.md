# F116: removing the only user revoked nothing

**Found.** By a model acting as an independent tester. The removed user could still authenticate and write.

**Cause.** A file without users was invalid, and a gateway ignores an invalid file.

**Fix.** At a reload, such a file means that no user exists. At the start it is still a usage error.

**Cost.** A file that is rewritten in place and stays empty for two polls closes all connections.

**Test.** `gateway.TestF116RemovingTheLastUserRevokesItsAccess`.
