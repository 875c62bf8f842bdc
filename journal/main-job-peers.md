# The main job against Valkey and etcd

## Problem

The [peer comparison](peer-comparison.md) had one group on two cores, where quoreg was 5 times as fast as Valkey. That
says nothing about the main job, for which a user would divide Valkey into shards on a large machine. The scenario
`main-job` therefore runs that job on 32 cores. [Load tests](../docs/internals/bench.md#the-main-job) has the method.
