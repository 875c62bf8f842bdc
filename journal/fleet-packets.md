# Fleets, and packets per operation

## First questions

Written before the runs. On one machine, the host data path has a write p99 of 13 ms on 13 cores. Loopback has no cost per packet worth counting, and all nodes
share one disk, so that machine cannot say:

1. On ten machines with 20 nodes each and ten workers, are the medians and the server cores within 1.3 times those of the prototype that the design follows? Does
   any fault fail an operation? Release 0.4.0 and the prototype run alternately on the same machines.
2. What limits a worker that talks to 200 nodes without relays: packets or bytes? The same machines answer that with `--no-relay` and one worker at a tenth of
   the load, before 200 machines are borrowed.

Ten machines are the fewest whose tunnels carry the bytes (`fleet.md`).
