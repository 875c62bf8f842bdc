# F118: renewal dropped a gateway's host names

**Found.** By a model acting as an independent tester. With `gateway.key` moved to its machine, `certs` issued a
certificate only for loopback, which locked out every new client.

**Cause.** The previous hosts were read together with the key, and each error meant that there were none.

**Fix.** Only the certificate is read. If it exists and is unreadable, `certs` fails before it replaces any file.

**Cost.** None.

**Test.** `certificates.TestF118RenewalKeepsHostsWithoutTheKey`.
