# 1,000 nodes on one machine, and the highest rate of 200

## Huge pages of small mirrors

The first reads after the preload make every node fill its mirror. With 1,000 nodes, each has 10,000 records and needs 2.0 MB, for which it took two huge pages. A profile of 125 such nodes
on five cores had 60% of that stall in the kernel's clearing of those pages. A bank below 4 MiB now keeps small pages: the first second's read p99 fell from 630 and 640 ms to 255 and 176.
