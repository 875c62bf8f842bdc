package directory

import "github.com/korimo/quoreg/internal/protocol/register"

// expiryKey names the register which records that the cluster accepts deadlines (R33). Release 0.4.0 takes it for a
// group with the ID 0 in GroupUnknown, which no list includes, so its clients can still exchange directories.
var expiryKey = Key{Kind: KindGroup}

// NewExpiryRegister returns the register that enables expiry.
func NewExpiryRegister() Register { return Register{Key: expiryKey, Tag: register.Tag{Sequence: 1}} }

// EnablesExpiry reports whether r is the result of NewExpiryRegister, with any signature.
func (r *Register) EnablesExpiry() bool {
	return r.Key == expiryKey && r.Tag == NewExpiryRegister().Tag
}

// IsExpiryEnabled reports whether d has merged NewExpiryRegister.
func (d *Directory) IsExpiryEnabled() bool { return d.Supersedes(NewExpiryRegister()) }
