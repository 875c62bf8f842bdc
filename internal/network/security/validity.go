package security

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/korimo/quoreg/internal/platform"
)

// CheckValidity returns an error if the certificate in use is outside its validity period, or if a handshake would not
// verify it with its CA in the bundle. It returns nil if c is nil.
func (c *Credentials) CheckValidity() error {
	if c == nil {
		return nil
	}
	return c.getSnapshot().checkValidity(c.isServer.Load())
}

// addAuthorities fills s.authorities, and sets s.chain, s.hasIssuer and s.caExpiry. Unlike x509.Certificate.Verify it
// also finds an issuer that has expired.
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
				s.hasIssuer = true
				if bytes.Equal(path[len(path)-1].RawIssuer, issuer.RawSubject) {
					firstToExpire = append(firstToExpire, slices.MinFunc(extended[1:], compareExpiry))
				}
			default:
				extendPath(extended)
			}
		}
	}
	extendPath(chain[:1])
	for _, authority := range bundle {
		s.authorities.AddCert(authority)
	}
	s.chain, s.caExpiry = chain, slices.MaxFunc(bundle, compareExpiry).NotAfter
	if len(firstToExpire) > 0 {
		s.caExpiry = slices.MaxFunc(firstToExpire, compareExpiry).NotAfter
	}
	return nil
}

func (s *snapshot) checkValidity(isServer bool) error {
	switch now, leaf := time.Now(), s.certificate.Leaf; {
	case now.Before(leaf.NotBefore):
		return fmt.Errorf("certificate %q is not valid before %v", leaf.Subject.CommonName, leaf.NotBefore)
	case now.After(leaf.NotAfter):
		return fmt.Errorf("certificate %q expired at %v", leaf.Subject.CommonName, leaf.NotAfter)
	case now.After(s.caExpiry):
		return fmt.Errorf("the CA in use expired at %v", s.caExpiry)
	case !s.hasIssuer: // Only the peers' bundles have the CA of this certificate.
		return nil
	}
	err := s.verifyChain(s.chain, x509.ExtKeyUsageClientAuth) // Every process is a client of the nodes.
	if err == nil && isServer && canAuthenticateServer(s.chain[0]) {
		err = s.verifyChain(s.chain, x509.ExtKeyUsageServerAuth)
	}
	if err != nil {
		return fmt.Errorf("a handshake would refuse certificate %q of issuer %q: %w",
			s.chain[0].Subject.CommonName, s.chain[0].Issuer, err)
	}
	return nil
}

// verifyChain verifies a certificate, which its intermediates follow in chain, as a TLS handshake does.
func (s *snapshot) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) error {
	options := x509.VerifyOptions{
		Roots: s.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage},
	}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err := chain[0].Verify(options)
	return err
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
	return s.checkValidity(isServer || role == platform.RoleNode)
}

func canAuthenticateServer(certificate *x509.Certificate) bool {
	usages := certificate.ExtKeyUsage
	return len(usages) == 0 || slices.Contains(usages, x509.ExtKeyUsageServerAuth) ||
		slices.Contains(usages, x509.ExtKeyUsageAny)
}
