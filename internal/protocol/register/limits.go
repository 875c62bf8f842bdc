package register

import "fmt"

// Limits on user input.
const (
	MaxNameBytes       = 1024
	MaxValueBytes      = 1 << 20
	MaxNamesPerRequest = 10_000
)

// ValidateNameLength returns ErrInvalidArgument unless length is from 1 to MaxNameBytes.
func ValidateNameLength(length int) error {
	if length < 1 || length > MaxNameBytes {
		return fmt.Errorf("%w: name has %d bytes, expected 1 to %d", ErrInvalidArgument, length, MaxNameBytes)
	}
	return nil
}

// ValidateValueLength returns ErrInvalidArgument if length exceeds MaxValueBytes.
func ValidateValueLength(length int) error {
	if length > MaxValueBytes {
		return fmt.Errorf("%w: value has %d bytes, the limit is %d", ErrInvalidArgument, length, MaxValueBytes)
	}
	return nil
}

// ValidateNameCount returns ErrInvalidArgument if nameCount exceeds MaxNamesPerRequest.
func ValidateNameCount(nameCount int) error {
	if nameCount > MaxNamesPerRequest {
		return fmt.Errorf("%w: request has %d names, the limit is %d", ErrInvalidArgument, nameCount,
			MaxNamesPerRequest)
	}
	return nil
}
