// Package security provides mutual TLS with certificate roles. It uses only the standard library, because the Go
// client links it.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/korimo/quoreg/internal/platform"
)

const (
	roleURIScheme = "quoreg"
	roleURIHost   = "role"
)

// FormatRoleURI returns the URI SAN that grants role.
func FormatRoleURI(role platform.Role) *url.URL {
	return &url.URL{Scheme: roleURIScheme, Host: roleURIHost, Path: "/" + role.String()}
}

// GetPeerRole returns the role in the certificate of the other end of a connection. The tls.Config of the connection
// must have verified that certificate.
func GetPeerRole(state tls.ConnectionState) (platform.Role, error) {
	if len(state.PeerCertificates) == 0 {
		return 0, errors.New("peer presented no certificate")
	}
	return getCertificateRole(state.PeerCertificates[0])
}

func getCertificateRole(certificate *x509.Certificate) (platform.Role, error) {
	var roleNames []string
	for _, uri := range certificate.URIs {
		if uri.Scheme == roleURIScheme && uri.Host == roleURIHost {
			roleNames = append(roleNames, strings.TrimPrefix(uri.Path, "/"))
		}
	}
	if len(roleNames) == 1 {
		for role := platform.RoleClient; role <= platform.RoleAdmin; role++ {
			if roleNames[0] == role.String() {
				return role, nil
			}
		}
	}
	return 0, fmt.Errorf("certificate %q has roles %q, expected exactly one URI SAN quoreg://role/<node|admin|client>",
		certificate.Subject.CommonName, roleNames)
}
