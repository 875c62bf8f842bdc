# 1,000 nodes at 10 million operations per second

## The questions

Written before the runs. One machine carries a fifth of this load, and its five hosts form one host set, so it cannot say:

1. Do 1,000 nodes on 50 machines, with 20 million records, 100 gateways and 30,000 connections, fail an operation in the steady state, through the loss of a zone or in a rolling restart?
2. Are their medians within twice those of 200 nodes on ten of the same machines, with the same load per machine? Each gateway then has 10 relays instead of 50.
3. Why did a rolling restart of ten machines raise the median read to 1 s (`fleet-packets.md`)?

50 machines of nodes and 50 workers are the fewest whose tunnels carry the bytes.
