# Pacing by queueing

## First question for a fleet

Written before the run. On one 32-core machine with 4.7 stolen cores, 200 nodes saturate the processors and the disk, so every
setting took 26 ms or more for the median read, and the trace shows only those two queues. That machine cannot say where a write
spends its time when each 20 nodes have their own cores and disk and a real network separates them, or what each wait saves
there. The smallest fleet that carries the load has ten node machines and ten workers (`fleet.md`).

## Second question for a fleet

Written before the run. The first trace showed that the fleet's network is itself a queue, which one machine does not have. Does
the new flush policy find a good interval there with 10 and with 100 gateways, and what does the immediate write-back gain while
two zones are paused? The same twenty machines are needed for the same bytes.

## Third question for a fleet

Written before the run. How does the result compare with 25c1f7f on the same twenty machines, alternately, with faults, with 100
gateways and with regions? One machine saturates before it can show that.
