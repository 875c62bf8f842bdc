# The table under a memory cgroup

Cells above 256 KiB were Go objects. After their deletion they stayed resident, because smaller cells are outside the
heap and start no collection. With five cgroups of 256 MiB, filled with values of 1 MiB, 40 kB and 300 kB in turn, the
kernel killed one node of 25c1f7f (one run).

Large cells now share mappings of 64, and a freed one is discarded with `madvise`. The peaks were 140 to 165 MiB (one
run). One mapping per cell was not built, because it could reach `vm.max_map_count` at 18 GiB. The only page of a size
class also shrinks now; one remaining record used to keep 2 MiB.

The index pool (bc9019a) and the spin lock (2a7e181) were removed for simplicity. Their cost has not been measured.
