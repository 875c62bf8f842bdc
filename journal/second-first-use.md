# Second first-use review

A model that wrote none of the code read the manual of 0.2.0 as a Redis user, except the README and the pages on
performance and architecture. It compared flags with `--help` and test names with the source, and ran about 45 commands
with `quoreg dev`, `quoreg nodes` and valkey-cli on Linux amd64. One `dev` cluster started on a data directory of 0.1.0.
No command malfunctioned; the faults were in the documentation.

| Finding | Change |
|---|---|
| "Rounds in practice" said that stores go to all five members. | It is rewritten from the coordinator: preferred members, health score and flush rule. |
| `--zone` and `--batch-interval` were described as in 0.1.0. | The descriptions match the code. |
| The changelog omitted every change to the Go API, including those that break compilation. | Each break has a row with its upgrade step. |
| `QUOREG.SETAT` with a timestamp of 2023 replaced a value that 0.1.0 had just written, and a restored one. Neither version contains a time. | The changelog and the restore procedure say so. |
| The worker's gateway on loopback closed a plain connection, because its TLS flags also apply to its listener. | The guide has the client's command, and `deploy/` an environment file. |
| The `QUOREG.SETAT` example replied 0 after the `SET` example, because `date +%s` rounds down. | The guide explains that. `%N` is not portable. |
| The example of R7 used the timestamps 5 and 3, which are invalid. | It uses symbols. |
| After `reclaim`, an old `put --at` expired for one name and succeeded for another. | The guide says that the effects are per shard. |
| F42 named a test that had been renamed. | It has the current name. |
| R2, R5, R7, R11 and R20 each held several rules in one paragraph. | They are lists. |

Not run: systemd, Kubernetes, HAProxy, an import from Redis, resizing, `demo` and `bench acceptance`.
