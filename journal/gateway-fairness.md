# Sharing a gateway among users and connections

## Problem

The gateway's queues were bounded only in bytes: 200,000 names in progress, which is 200 to 400 ms of work. Every request waited behind that.

```sh
go test ./test/gateway -run '^$' -bench Fairness -benchtime 1x -node-cores 0,1 -gateway-cores 2
```

The design is in [Fairness in the gateway](../docs/internals/fairness.md).
