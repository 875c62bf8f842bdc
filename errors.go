package quoreg

import "github.com/korimo/quoreg/internal/protocol/register"

// Errors of a Client, for use with errors.Is. An error caused by a context also matches that context's error.
var (
	// ErrNotFound reports that the name was never written or has been deleted.
	ErrNotFound = register.ErrNotFound
	// ErrUnavailable reports that no quorum answered before the deadline. A write was not applied.
	ErrUnavailable = register.ErrUnavailable
	// ErrUnknownOutcome reports that a write was sent but not acknowledged by a quorum. It may still take effect.
	ErrUnknownOutcome = register.ErrUnknownOutcome
	// ErrOverloaded reports that the Client's queue was full, or that calls have arrived faster than their group serves
	// them for longer than the timeout. A write was not applied.
	ErrOverloaded = register.ErrOverloaded
	// ErrNoSpace reports that the write would add a name, or a much larger value, to a group at its memory or disk
	// limit. It was not applied.
	ErrNoSpace = register.ErrNoSpace
	// ErrQuotaExceeded reports the same for a prefix that has reached its quota. Such an error also matches ErrNoSpace.
	ErrQuotaExceeded = register.ErrQuotaExceeded
	// ErrInvalidArgument reports a name, value, request or Config outside the limits.
	ErrInvalidArgument = register.ErrInvalidArgument
	// ErrSuperseded reports that a PutAt or DeleteAt changed nothing, because the name holds a later version.
	ErrSuperseded = register.ErrSuperseded
	// ErrExpired reports that the timestamp of a PutAt or DeleteAt is not after the newest reclaimed tombstone, so
	// that it cannot be ordered against a Delete. This attempt was not applied.
	ErrExpired = register.ErrExpired
	// ErrClosed reports that the Client was closed. A write that had been sent also matches ErrUnknownOutcome.
	ErrClosed = register.ErrClosed
)

// Limits on the arguments of a Client.
const (
	MaxNameBytes       = register.MaxNameBytes
	MaxValueBytes      = register.MaxValueBytes
	MaxNamesPerRequest = register.MaxNamesPerRequest
)
