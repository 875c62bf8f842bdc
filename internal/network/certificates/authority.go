// Package certificates creates a certificate authority and certificates with roles.
package certificates

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"time"

	"github.com/korimo/quoreg/internal/network/security"
	"github.com/korimo/quoreg/internal/platform"
)

// clockSkewAllowance is the period before its creation in which a certificate is already valid.
const clockSkewAllowance = time.Hour

// KeyPair is a certificate and its private key in PEM encoding.
type KeyPair struct{ Certificate, Key []byte }

// Authority signs certificates.
type Authority struct {
	KeyPair
	parsed tls.Certificate
}

// NewAuthority creates a self-signed CA that expires at notAfter.
func NewAuthority(notAfter time.Time) (*Authority, error) {
	keyPair, err := createKeyPair(&x509.Certificate{
		// The suffix distinguishes the old and the new CA in a bundle during a rotation.
		Subject:               pkix.Name{CommonName: "quoreg CA " + rand.Text()[:8]},
		NotAfter:              notAfter,
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
	if err != nil {
		return nil, err
	}
	return parseAuthority(keyPair)
}

func parseAuthority(keyPair KeyPair) (*Authority, error) {
	parsed, err := tls.X509KeyPair(keyPair.Certificate, keyPair.Key)
	if err != nil {
		return nil, fmt.Errorf("parse CA certificate and key: %w", err)
	}
	return &Authority{KeyPair: keyPair, parsed: parsed}, nil
}

// Request describes a certificate.
type Request struct {
	Name     string // The common name, and the base name of the files.
	Role     platform.Role
	Username string   // If not empty, the certificate names this user of the gateways, and has no role.
	Hosts    []string // DNS names and IP addresses. A certificate without any cannot authenticate a server.
	NotAfter time.Time
	// NotBefore defaults to clockSkewAllowance before the current time.
	NotBefore time.Time
}

// Issue creates a key and a certificate for it.
func (a *Authority) Issue(request Request) (KeyPair, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: request.Name},
		NotBefore:             request.NotBefore,
		NotAfter:              request.NotAfter,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	identity := security.FormatRoleURI(request.Role)
	if request.Username != "" {
		identity = security.FormatUserURI(request.Username)
	}
	template.URIs = append(template.URIs, identity)
	if len(request.Hosts) > 0 {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range request.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return createKeyPair(template, a)
}

// createKeyPair signs template with issuer, or with the new key if issuer is nil.
func createKeyPair(template *x509.Certificate, issuer *Authority) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("generate key: %w", err)
	}
	template.NotBefore = cmp.Or(template.NotBefore, time.Now().Add(-clockSkewAllowance))
	parent, signingKey := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, signingKey = issuer.parsed.Leaf, issuer.parsed.PrivateKey
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signingKey)
	if err != nil {
		return KeyPair{}, fmt.Errorf("create certificate %q: %w", template.Subject.CommonName, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("encode key: %w", err)
	}
	return KeyPair{
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, nil
}
