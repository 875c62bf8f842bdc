# CI runs in lanes with disjoint cores

**Problem:** `.ci/run` ran one step at a time, and had taken 35 minutes. That figure was not reproduced: on 22 cores of a
2.3 GHz Xeon whose host took no CPU time, it took 14 minutes. It used 4,470 s of CPU time, or 24% of those cores, because most
steps wait for the timers of real clusters.

**Decision:** Three stages. Installation, compilation and the static checks share all cores. The hot-record test then runs
alone. The steps that start clusters then run in five lanes with disjoint cores. No test changed.

## Times

One run of each script on the same 22 cores, with empty Go, linter, npm and conda caches and no `.tools`. The Debian packages
were already installed. Other builds used the machine's remaining 10 cores and the same disk.

| Step | Before, on 22 cores | After | Its cores | It ended at |
|---|---|---|---|---|
| `install` | In `clients` | 52 s | Shared | 52 s |
| `compile`, `compile-race` | In other steps | 52 s, 80 s | Shared | 80 s |
| `vet` | 22 s | 4 s | Shared | 56 s |
| `bench` | 12 s | 10 s | Shared | 66 s |
| `lint` | 34 s | 75 s | Shared | 75 s |
| `fuzz` | 23 s | 52 s | Shared | 52 s |
| `darwin` | 28 s | 56 s | Shared | 56 s |
| `hot-record` | 4 s | 5 s | 22 | 85 s |
| `test` | 138 s | 168 s | 7 | 253 s |
| `race` | 262 s with `race-client` | 177 s | 4 | 262 s |
| `mutate` | 117 s | 152 s | 4 | 237 s |
| `race-client` | | 45 s | The same 4 | 282 s |
| `promises` | 81 s | 97 s | 3 | 182 s |
| `known-issues` | 82 s, beside the last three static checks | 77 s | The same 3 | 259 s |
| `clients` | 106 s | 120 s | 4 | 205 s |
| `compatibility` | 15 s | 38 s, with more checks | The same 4 | 243 s |
| Whole run | 842 s | 282 s | | |
| CPU time | 4,470 s | 3,500 s | | |

3,500 s of CPU time need at least 159 s on 22 cores. The run took 1.8 times that.

## Smaller changes

- `scripts/mutate` ran the unmutated tests one package at a time: 75 of its 136 s on 8 cores. They now run concurrently. The
  gain was not measured by itself, and `test/gateway`, with 36 s, bounds it.
- `go test` starts packages in the order of its arguments. With the race detector on 8 cores, `internal/storage` took 145 s,
  but the step took 225 s. With that package first, on 4 cores, it took 174 s and the step 177 s.
- `go list -export -test` compiles the tests once for all lanes, which would otherwise each compile the same packages on
  their few cores. Its gain was not measured by itself.
- The first version ended its lanes with SIGTERM alone. Two `bench acceptance` processes of a test were still running 9 s later, and
  gone after 25 s. SIGKILL now follows after 3 s, and no process was left in two interrupted runs.

## Fewer cores

A host can take half of the cores while the tests still see all of them. To approximate that, these steps ran once with the
`GOMAXPROCS` of their lane on 32 cores, on about half as many cores, with a warm build cache. All passed.

| Step | `GOMAXPROCS` | Cores | Time |
|---|---|---|---|
| `test` | 11 | 6 | 177 s |
| `race` | 6 | 3 | 206 s |
| `promises` | 5 | 3 | 104 s |
| `compatibility` | 5 | 3 | 47 s |

On 16 cores, the fewest on which all lanes run side by side, six steps of stage 3 passed within 216 s. That run was interrupted
before `test` and `race-client` ended, with no failure. The order for fewer than 16 cores was checked only with a stub for `.ci/step`.

## Not done

- **Splitting packages among processes.** Three serial test binaries bound stage 3: `internal/storage` with the race
  detector (145 to 174 s), `test/gateway` (118 s) and `test/clients` (112 s). All five lanes end within 40 s of each other, so
  only splitting all three would help, and that puts more clusters on the same cores.
- **All steps at once on all cores.** It was not tried, because a [starved gateway](hot-record-test.md) refuses writes.

The lanes still share the disk and the memory bandwidth.

## The rolling upgrade

`TestRollingUpgradeAndRollback` already ran five hosts of `quoreg nodes` with five groups, but it could pass without a relay, and
repair could hide a release that distrusts the other's files. It has three more checks, each of which was seen to fail:

| Check | Fault that failed it |
|---|---|
| Every relay carries load after each restart. | Four groups, with which coordinators use no relay |
| No disk becomes untrusted. | A data directory replaced by its copy during the restart |
| Both gateways read the names that were written once in each earlier state. | One such name deleted |

The relay's counter does not say which release's coordinators used it.
