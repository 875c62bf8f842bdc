# F94: one child's crash stopped every node of its host

**Found.** By a model acting as an independent tester. After SIGABRT to one node, `quoreg nodes` stopped all its
children and exited with 2.

**Cause.** The Go runtime exits with 2 after a panic, a fatal error, SIGABRT or SIGQUIT. The supervisor took that code
from a child's first run for a usage error.

**Fix.** No exit of a child stops the supervisor. `nodes` itself checks what only the children had checked: each node's
share of `--max-disk-bytes`, and the length of its address, zone and host. Limiting the old rule to a child's first
seconds was rejected, because a panic during replay would still stop the host.

**Cost.** None.

**Test.** `cli.TestF94NodesRestartsAChildThatExitsWithTheUsageCode`,
`cli.TestF94NodesRefusesFlagsThatItsChildrenWouldRefuse`.
