package quoreg

import (
	"crypto/tls"

	"github.com/korimo/quoreg/internal/network/security"
)

// LoadTLSConfig returns a value for Config.TLS from the paths of three PEM files: a certificate with the role client,
// its private key and a CA bundle, as written by "quoreg certs". New connections use the current content of the
// files, so certificates can be rotated without a restart.
//
// The configuration accepts only servers whose certificate has the role node under the bundle.
func LoadTLSConfig(certificatePath, keyPath, caPath string) (*tls.Config, error) {
	credentials, err := security.Load(security.Files{Certificate: certificatePath, Key: keyPath, CA: caPath})
	if err == nil {
		_, err = credentials.Role() // A node would close the connection without a reason.
	}
	if err != nil {
		return nil, err
	}
	return credentials.ClientConfig(), nil
}
