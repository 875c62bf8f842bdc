# The store phase on a fleet

## First question for a fleet

Written before the run. With the mirror, a write takes 14 ms more than a read (`mirror.md`), and no single shorter wait helped.
Which hop has those milliseconds, and which resource returns the time that a shorter wait saves: the disk, the bytes, the packets or
the processes? Each run removes one of them. One machine has neither the network nor a disk per 20 nodes, and twenty are the fewest
that carry the load.

## Second question for a fleet

Written before the run. Relays waited longer in the run queue than they ran, on machines that were 45% idle. Do scheduling classes or
CPU affinity remove that wait? And where do 100 gateways, regions and 3,000 Go clients spend their time? Their packets need the
same twenty machines.

## Third question for a fleet

Written before the run. With 100 gateways, a third of the calls met a hedge, and up to 54,000 frames per second bypassed the relays.
3,000 Go clients ran out of descriptors. Do routes that prefer the relay, and queries to late members too, remove that, also through
faults? One machine has no late hosts.

## Fourth question for a fleet

Written before the run. With 100 gateways, direct probes of two paused zones doubled the packets, and writes took a second. Do probes
per host end that? Does a flush at the end of the previous queries shorten writes, and how many Go clients can that network carry?

## Fifth question for a fleet

Written before the run. How does the result compare with 25c1f7f, alternately and through all faults, and does a wait that lasts until
the first reply let 1,000 and 3,000 Go clients through? One machine saturates at three quarters of this load.

## Sixth question for a fleet

Written before the run. With two zones down, the busiest host sets the latency, and writes were no faster than in 25c1f7f. Does a
relay that backs off further help there? The same fleet repeats the Go clients, whose relays were discovered but not probed.

## Question for 100 machines

Written before the run. 1,000 nodes failed 1.8% of 10 million operations per second, and that run was not profiled (`mirror.md`). Were
the direct frames the cause there too, and what does the profile show now? Twenty machines cannot carry five times the load.

## Last question for a fleet

Written before the run. What are the final figures on 200 nodes, and how long does `replace --host` take under the full load, which
one machine cannot carry? The previous fleets were all too noisy for the acceptance test.
