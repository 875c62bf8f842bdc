package register

import "errors"

// Errors of operations. Package quoreg exports and documents them.
var (
	ErrNotFound        = errors.New("not found")
	ErrUnavailable     = errors.New("unavailable")
	ErrUnknownOutcome  = errors.New("unknown outcome")
	ErrOverloaded      = errors.New("overloaded")
	ErrNoSpace         = errors.New("no space")
	ErrQuotaExceeded   = errors.New("quota exceeded")
	ErrInvalidArgument = errors.New("invalid argument")
	ErrSuperseded      = errors.New("superseded by a later version")
	ErrExpired         = errors.New("expired")
	ErrClosed          = errors.New("closed")
)
