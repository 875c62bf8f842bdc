// Package target connects the load generator to a store, through the Go client or RESP.
package target

import (
	"context"

	"github.com/korimo/quoreg"
	"github.com/korimo/quoreg/internal/bench/loadgen/report"
)

// Target is a store under load.
type Target interface {
	// OpenSession is called concurrently. Consecutive values of index use different clients or servers.
	OpenSession(ctx context.Context, index int) (Session, error)
	// GetClientStats returns cumulative counters, which are zero unless the target uses the Go client.
	GetClientStats() report.ClientStats
}

// Divisible is a Target with several gateways or clients.
type Divisible interface {
	Target
	// Divide returns one target for each gateway or client.
	Divide() []Target
}

// Session runs one request at a time, and ends it within a timeout. Results are in the order of the arguments, use
// the errors of package quoreg, and are valid until the next call. Any other error is an unknown outcome.
type Session interface {
	Read(names []string) []quoreg.Result
	Write(entries []quoreg.Entry) []error
	Close()
}
