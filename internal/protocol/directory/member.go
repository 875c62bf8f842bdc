package directory

import (
	"fmt"
	"strings"

	"github.com/korimo/quoreg/internal/protocol/register"
)

// Validate fails unless m fits into a member register.
func (m Member) Validate() error {
	description := m.Address + m.Zone + m.Host
	if len(description) > MaxMemberBytes || strings.Contains(description, "\x00") {
		return fmt.Errorf("%w: address, zone and host have %d bytes in total, expected at most %d and no NUL",
			register.ErrInvalidArgument, len(description), MaxMemberBytes)
	}
	return nil
}
