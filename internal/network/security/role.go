// Package security provides mutual TLS with certificate roles.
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
	uriScheme   = "quoreg"
	roleURIHost = "role"
	userURIHost = "user"
)

// FormatRoleURI returns the URI SAN that grants role.
func FormatRoleURI(role platform.Role) *url.URL {
	return &url.URL{Scheme: uriScheme, Host: roleURIHost, Path: "/" + role.String()}
}

// FormatUserURI returns the URI SAN that authenticates as username at gateways. It grants no role, so nodes refuse it.
func FormatUserURI(username string) *url.URL {
	return &url.URL{Scheme: uriScheme, Host: userURIHost, Path: "/" + username}
}

// GetPeerUsername returns the user that the verified certificate of a gateway's client names. It returns "" if the
// client has no certificate, or one with a role. It refuses a certificate with neither a user nor a role, which a
// shared CA may have issued for another purpose.
func GetPeerUsername(state tls.ConnectionState) (string, error) {
	if len(state.PeerCertificates) == 0 {
		return "", nil
	}
	certificate := state.PeerCertificates[0]
	switch usernames := listURIPaths(certificate, userURIHost); {
	case len(usernames) == 0:
		_, err := getCertificateRole(certificate)
		return "", err
	case len(usernames) == 1 && usernames[0] != "":
		return usernames[0], nil
	default:
		return "", fmt.Errorf("certificate %q has users %q, expected one", certificate.Subject.CommonName, usernames)
	}
}

// GetPeerRole returns the role in the certificate of the other end of a connection. The tls.Config of the connection
// must have verified that certificate.
func GetPeerRole(state tls.ConnectionState) (platform.Role, error) {
	if len(state.PeerCertificates) == 0 {
		return 0, errors.New("peer presented no certificate")
	}
	return getCertificateRole(state.PeerCertificates[0])
}

// listURIPaths returns PATH for each URI SAN quoreg://host/PATH.
func listURIPaths(certificate *x509.Certificate, host string) (paths []string) {
	for _, uri := range certificate.URIs {
		if uri.Scheme == uriScheme && uri.Host == host {
			paths = append(paths, strings.TrimPrefix(uri.Path, "/"))
		}
	}
	return paths
}

func getCertificateRole(certificate *x509.Certificate) (platform.Role, error) {
	if len(listURIPaths(certificate, userURIHost)) > 0 {
		return 0, fmt.Errorf("certificate %q names a user, so only gateways accept it", certificate.Subject.CommonName)
	}
	roleNames := listURIPaths(certificate, roleURIHost)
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
