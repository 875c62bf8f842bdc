// Package gateway serves the registers to Redis clients over RESP. docs/internals/gateway-connections.md follows a
// command through it.
//
// # Terms
//
//   - An iteration is one poll of all sockets by the dispatcher, and the turns that follow from it.
//   - A turn is all the work that one connection can do without blocking. A connection has no goroutine of its own, and
//     its turns never overlap, so its parts need no locks.
//   - A batch is consecutive commands of one connection, usually those of one read.
//   - An access is the part of a command that concerns one name. MGET a b has two.
//   - A run is consecutive accesses to one name that one operation of the coordinator answers.
//   - A call is the operations that are submitted to the coordinator together.
//
// # A turn
//
// The receiver parses the bytes of one read, the executor turns the commands into a batch, the scheduler submits its
// operations in order per name, and the responder writes the replies that are ready. Buffers come from pools, and an
// idle connection holds none.
//
// # Files
//
//   - Accepting: server, config, listener, acceptqueue, handshake
//   - Giving turns: dispatcher, notifier, workers, bulkslice, ownership
//   - One connection: connection, closing, socket, turnclock, session
//   - Receiver: receiver, socketreader
//   - Executor: executor, commandspecs, arguments, batch, batchbuilder, batchqueue, blocking
//   - Scheduler: scheduler, nametable, run, timestamped, deferral, call, callset, prefetch
//   - Responder: responder, reply
//   - Overload: limits, budget, results, admission, throttle, quorumprobe
//   - Commands without names: clients, clientfilters, info, introspection, replication, scan, slowcommands,
//     subscriptions, unsupported, users
//   - Metrics: stats, stages, accounts
package gateway
