package security

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// CheckValidity returns an error if the certificate or the CA bundle in use is outside its validity period. It returns
// nil if c is nil.
func (c *Credentials) CheckValidity() error {
	if c == nil {
		return nil
	}
	return c.getSnapshot().checkValidity()
}

func (s *snapshot) checkValidity() error {
	switch now, leaf := time.Now(), s.certificate.Leaf; {
	case now.Before(leaf.NotBefore):
		return fmt.Errorf("certificate %q is not valid before %v", leaf.Subject.CommonName, leaf.NotBefore)
	case now.After(leaf.NotAfter):
		return fmt.Errorf("certificate %q expired at %v", leaf.Subject.CommonName, leaf.NotAfter)
	case now.After(s.caExpiry):
		return fmt.Errorf("the CA bundle expired at %v", s.caExpiry)
	}
	return nil
}

// checkReplacementOf returns an error if peers that accept previous would refuse s.
func (s *snapshot) checkReplacementOf(previous *snapshot, isServer bool) error {
	leaf, previousLeaf := s.certificate.Leaf, previous.certificate.Leaf
	role, err := getCertificateRole(leaf)
	switch previousRole, previousErr := getCertificateRole(previousLeaf); {
	case err != nil && previousErr == nil:
		return err
	case previousRole == platform.RoleNode && role != platform.RoleNode:
		return fmt.Errorf("certificate %q has role %v, expected node", leaf.Subject.CommonName, role)
	case isServer && canAuthenticateServer(previousLeaf) && !canAuthenticateServer(leaf):
		return fmt.Errorf("certificate %q lacks the extended key usage serverAuth", leaf.Subject.CommonName)
	}
	return s.checkValidity()
}

func canAuthenticateServer(certificate *x509.Certificate) bool {
	usages := certificate.ExtKeyUsage
	return len(usages) == 0 || slices.Contains(usages, x509.ExtKeyUsageServerAuth) ||
		slices.Contains(usages, x509.ExtKeyUsageAny)
}
