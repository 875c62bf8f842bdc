# Operating whole hosts

The procedures assumed one node per host. `check-stop` approved one node, and `systemctl restart` then stopped twenty.
The alternatives below were rejected by reasoning, not built.

| Decision | Rejected | Reason |
|---|---|---|
| The supervisor asks its nodes with `GetStatus` for each health check. | Their HTTP ports; a pipe with heartbeats | `--http` is optional, and a child of the previous release knows no pipe. |
| It describes itself to its nodes in environment variables. | Hidden flags | After a rollback of the link, the older binary would refuse them and never restart. |
| `--host-http` has no default. | The port after the nodes' | Existing layouts use that port. |
| A removed node stays stopped once it exits, by a marker in its data directory. | Exiting at the removal | Seed lists and idle clients may still need it to find the other groups. |
| A replaced node still restarts. | Treating it as removed | `group recover --retired-nodes` needs it. |
| `status` prints only its summary on a terminal. | Always | Documented scripts read a node's row from a pipe. |
| `check-stop ADDR` keeps its exit code, and names the other nodes. | Checking the whole supervisor | Stopping one child is valid, and the exit code is released. |

A list flag dropped an empty `--host=`, so an unset shell variable would have checked too few hosts. A test found it.
