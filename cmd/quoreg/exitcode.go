package main

import (
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// Exit codes other than 0. Programs depend on these values.
const (
	exitFailure        = 1
	exitUsage          = 2
	exitUnavailable    = 3
	exitNotFound       = 4
	exitUnknownOutcome = 5
	exitSuperseded     = 6
	exitExpired        = 7
	exitQuotaExceeded  = 8
)

// usageError is a mistake in the flags or arguments.
type usageError struct{ error }

// newUsageError formats an error that ends the program with exitUsage.
func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// getExitCode maps the error of a command to its exit code.
func getExitCode(err error) int {
	switch {
	case errors.Is(err, register.ErrUnknownOutcome):
		return exitUnknownOutcome
	case errors.As(err, &usageError{}), errors.Is(err, register.ErrInvalidArgument),
		errors.Is(err, security.ErrUnprotectedListener):
		return exitUsage
	case errors.Is(err, register.ErrUnavailable), errors.Is(err, register.ErrOverloaded):
		return exitUnavailable
	case errors.Is(err, register.ErrNotFound):
		return exitNotFound
	case errors.Is(err, register.ErrSuperseded):
		return exitSuperseded
	case errors.Is(err, register.ErrExpired):
		return exitExpired
	case errors.Is(err, register.ErrQuotaExceeded):
		return exitQuotaExceeded
	}
	return exitFailure
}
