# F202: a seed name of two clusters was accepted

**Found.** By a model acting as an independent tester. One host name resolved to the nodes of two clusters. `put`
succeeded, and after one node had stopped, `get` answered "not found" from the other cluster.

**Cause.** The check of the seeds asked each name once, through the connection that had returned the directory.

**Fix.** It opens five further connections to host names that the directory does not list. Each begins with the next
address. A cluster that has none of those addresses, or is silent, still goes unnoticed. No fix is possible for a silent
one: the client sees the same as with a name of one cluster that has stopped nodes, which must work. Asking every
address would cover the rest, and was rejected: 1,000 clients that start together would make 200,000 TLS handshakes with
200 nodes (F111).

**Cost.** Five further connections per `Dial` with such a seed, and about 100 ms if one of those nodes is paused.

**Test.** `admin.TestF202SeedNameOfTwoClustersIsRefused`.
`TestF202SeedNameWhoseLastAddressesHaveAnotherClusterIsRefused` is the expected failure.
