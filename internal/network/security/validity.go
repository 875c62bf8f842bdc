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

// addAuthorities fills s.authorities, and sets s.hasIssuer and s.caExpiry. Unlike x509.Certificate.Verify it also finds
// an issuer that has expired.
func (s *snapshot) addAuthorities(bundle []*x509.Certificate) error {
	chain, err := x509.ParseCertificates(slices.Concat(s.certificate.Certificate...))
	if err != nil {
		return err
	}
	compareExpiry := func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }
	var firstToExpire []*x509.Certificate // It has one element per path from the certificate to the bundle.
	var extendPath func(path []*x509.Certificate)
	extendPath = func(path []*x509.Certificate) {
		for index, issuer := range slices.Concat(bundle, chain[1:]) {
			switch extended := append(slices.Clone(path), issuer); {
			case slices.Contains(path, issuer) || path[len(path)-1].CheckSignatureFrom(issuer) != nil:
			case index < len(bundle):
				firstToExpire = append(firstToExpire, slices.MinFunc(extended[1:], compareExpiry))
			default:
				extendPath(extended)
			}
		}
	}
	extendPath(chain[:1])
	for _, authority := range bundle {
		s.authorities.AddCert(authority)
	}
	s.hasIssuer, s.caExpiry = len(firstToExpire) > 0, slices.MaxFunc(bundle, compareExpiry).NotAfter
	if s.hasIssuer {
		s.caExpiry = slices.MaxFunc(firstToExpire, compareExpiry).NotAfter
	}
	return nil
}

func (s *snapshot) checkValidity() error {
	switch now, leaf := time.Now(), s.certificate.Leaf; {
	case now.Before(leaf.NotBefore):
		return fmt.Errorf("certificate %q is not valid before %v", leaf.Subject.CommonName, leaf.NotBefore)
	case now.After(leaf.NotAfter):
		return fmt.Errorf("certificate %q expired at %v", leaf.Subject.CommonName, leaf.NotAfter)
	case now.After(s.caExpiry):
		return fmt.Errorf("the CA in use expired at %v", s.caExpiry)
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
	case (isServer || role == platform.RoleNode) && previous.hasIssuer && !s.hasIssuer:
		return fmt.Errorf("no CA of the bundle has signed certificate %q", leaf.Subject.CommonName)
	}
	return s.checkValidity()
}

func canAuthenticateServer(certificate *x509.Certificate) bool {
	usages := certificate.ExtKeyUsage
	return len(usages) == 0 || slices.Contains(usages, x509.ExtKeyUsageServerAuth) ||
		slices.Contains(usages, x509.ExtKeyUsageAny)
}
