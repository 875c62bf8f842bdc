// Package delayed decides whether a write that has waited in or before a gateway may still be applied (R24). It
// prevents this sequence:
//
//  1. A client sends SET a old, and the gateway is slow to start it.
//  2. The client times out, closes its connection, and completes SET a new through another gateway.
//  3. The first gateway starts its write, which gets a higher tag, and so replaces the newer value.
//
// Refusing a write is always safe, but a healthy client must not be refused, even one that half-closes after its last
// command or shares its names with others. The rules therefore need three facts:
//
//   - the earliest time at which the client may have sent the write (arrival.go, flowcontrol.go)
//   - whether the write's query has found a later write, one that another connection may have made since that time
//     (versions.go)
//   - whether the client has closed, or TCP may be holding back its FIN behind unsent data (close.go, catchup.go,
//     saturation.go)
//
// A plain write is a SET, DEL or QUOREG.CREATE. The rules do not apply to timestamped writes, whose order is fixed.
//
// # Use
//
// A gateway has one [Monitor], and each of its connections a [Tracker]. A write passes through four steps:
//
//  1. Read. The caller reports each read of the socket to the Tracker, and gets the [Timing] of those bytes.
//  2. Parse. The Tracker may hold the input, or refuse a command that a pause has delayed. It gives each batch of
//     commands a [Stamp].
//  3. Decide. Between the query and the store, a [Check] returns the [Verdict].
//  4. Wait. A write whose verdict is [Wait] stays in a [WaitQueue] until a close could have arrived.
//
// The package performs no I/O. It reads the time from a [Clock], and the state of a connection from a [Socket].
// Times of type time.Duration are monotonic. Those of type uint64 are Unix microseconds, because the rules compare them
// with the counters of tags.
package delayed
