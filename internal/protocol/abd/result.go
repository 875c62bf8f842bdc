package abd

import "github.com/korimo/quoreg/internal/protocol/register"

// Tag returns the tag of the value or tombstone that a successful operation has read or stored. It is zero if the name
// has neither.
func (o *Operation) Tag() register.Tag { return o.selection.Tag }
