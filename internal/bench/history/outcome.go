package history

import (
	"errors"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// ClassifyError returns the outcome that err promises (R8). ErrNotFound and ErrSuperseded are successful results,
// and an error that promises nothing, such as a broken connection, has an unknown outcome.
func ClassifyError(err error) Outcome {
	switch {
	case err == nil, errors.Is(err, register.ErrNotFound), errors.Is(err, register.ErrSuperseded):
		return OutcomeSuccess
	case errors.Is(err, register.ErrUnknownOutcome):
		return OutcomeUnknown
	case errors.Is(err, register.ErrUnavailable), errors.Is(err, register.ErrOverloaded),
		errors.Is(err, register.ErrNoSpace), errors.Is(err, register.ErrInvalidArgument),
		errors.Is(err, register.ErrClosed), errors.Is(err, register.ErrExpired):
		return OutcomeNotApplied
	default:
		return OutcomeUnknown
	}
}
