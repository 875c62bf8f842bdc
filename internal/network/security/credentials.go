package security

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/korimo/quoreg/internal/platform"
	"github.com/korimo/quoreg/internal/platform/textfile"
)

// Files holds the paths of a PEM certificate, its private key and a bundle of one or more CA certificates.
type Files struct{ Certificate, Key, CA string }

// Environment returns the environment variables that pass the paths to a quoreg process, or nil if f is zero.
func (f Files) Environment() []string {
	if f == (Files{}) {
		return nil
	}
	return []string{"QUOREG_TLS_CERT=" + f.Certificate, "QUOREG_TLS_KEY=" + f.Key, "QUOREG_TLS_CA=" + f.CA}
}

// Credentials is the current content of Files. Every handshake reads the files again, which costs far less than the
// handshake itself. While they are unreadable, inconsistent as in the middle of a rotation, or would fail a
// handshake, the last valid content stays in use.
type Credentials struct {
	files    Files
	isServer atomic.Bool // ServerConfig has been called.

	mutex         sync.Mutex
	current       *snapshot
	logger        *slog.Logger
	lastReloadErr error
}

// snapshot is one immutable, parsed version of Files.
type snapshot struct {
	contents    [3]string // Certificate, key and CA bundle.
	certificate tls.Certificate
	chain       []*x509.Certificate // The parsed certificate and its intermediates.
	authorities *x509.CertPool
	// hasIssuer reports that the key of a CA in the bundle has signed certificate. caExpiry is the time until which
	// those CAs validate it, or without one the latest expiry in the bundle.
	hasIssuer bool
	caExpiry  time.Time
}

// Load reads and parses files.
func Load(files Files) (*Credentials, error) {
	if files.Certificate == "" || files.Key == "" || files.CA == "" {
		return nil, fmt.Errorf("TLS needs a certificate, a key and a CA bundle: certificate=%q key=%q ca=%q",
			files.Certificate, files.Key, files.CA)
	}
	credentials := &Credentials{files: files, logger: slog.New(slog.DiscardHandler)}
	if _, err := credentials.reload(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// SetLogger makes logger receive each reload error that differs from the previous one. It does nothing if c is nil.
func (c *Credentials) SetLogger(logger *slog.Logger) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.logger = logger
}

// reload returns the last valid snapshot, and an error if the files do not hold a valid one now.
func (c *Credentials) reload() (*snapshot, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next, err := c.readSnapshot()
	if err != nil && err.Error() != fmt.Sprint(c.lastReloadErr) {
		c.logger.Error("TLS reload failed; the previous files stay in effect", "error", err)
	}
	c.current, c.lastReloadErr = next, err
	return next, err
}

// readSnapshot returns c.current if the files are unchanged or invalid. The caller holds the mutex.
func (c *Credentials) readSnapshot() (*snapshot, error) {
	var contents [3]string
	for index, path := range []string{c.files.Certificate, c.files.Key, c.files.CA} {
		content, err := ReadPEMFile(path)
		if err != nil {
			return c.current, fmt.Errorf("read TLS file: %w", err)
		}
		contents[index] = content
	}
	if c.current != nil && c.current.contents == contents {
		return c.current, nil
	}
	certificate, err := tls.X509KeyPair([]byte(contents[0]), []byte(contents[1]))
	if err != nil {
		return c.current, fmt.Errorf("load certificate %q with key %q: %w", c.files.Certificate, c.files.Key, err)
	}
	bundle, err := ParseCertificates(contents[2])
	if err != nil {
		return c.current, fmt.Errorf("load CA bundle %q: %w", c.files.CA, err)
	}
	next := &snapshot{contents: contents, certificate: certificate, authorities: x509.NewCertPool()}
	if err := next.addAuthorities(bundle); err != nil {
		return c.current, fmt.Errorf("load certificate %q: %w", c.files.Certificate, err)
	}
	if c.current != nil {
		if err := next.checkReplacementOf(c.current, c.isServer.Load()); err != nil {
			return c.current, fmt.Errorf("load %q with CA bundle %q: %w", c.files.Certificate, c.files.CA, err)
		}
	}
	return next, nil
}

// ReadPEMFile returns the text of path with each PEM block on a line of its own, also if path is a concatenation of
// files without a final line ending.
func ReadPEMFile(path string) (string, error) {
	text, err := textfile.Read(path)
	return strings.ReplaceAll(text, "-----BEGIN", "\n-----BEGIN"), err
}

func (c *Credentials) getSnapshot() *snapshot {
	current, _ := c.reload() // Status reports the error.
	return current
}

// ParseCertificates returns the one or more certificates of a PEM text. Unlike x509.CertPool.AppendCertsFromPEM it
// rejects a partly written bundle, which would lock out the peers of one CA.
func ParseCertificates(text string) (certificates []*x509.Certificate, _ error) {
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("PEM block %d of type %q: %w", len(certificates)+1, block.Type, err)
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 || len(certificates) != strings.Count(text, "-----BEGIN") {
		return nil, errors.New("expected one or more complete PEM certificates")
	}
	return certificates, nil
}

// Status describes the credentials that a handshake would use now.
type Status struct {
	CertificateExpiry time.Time
	CAExpiry          time.Time // The expiry of the certificate's CA, or else the latest one in the bundle.
	ReloadError       error     // Not nil while the files are invalid and older content is in use.
}

// Status reloads the files and describes the result.
func (c *Credentials) Status() Status {
	current, err := c.reload()
	return Status{CertificateExpiry: current.certificate.Leaf.NotAfter, CAExpiry: current.caExpiry, ReloadError: err}
}

// Role returns the role of the local certificate.
func (c *Credentials) Role() (platform.Role, error) {
	return getCertificateRole(c.getSnapshot().certificate.Leaf)
}

// ServerConfig returns the configuration of a listener. A node passes tls.RequireAndVerifyClientCert; a gateway that
// also accepts a password passes tls.VerifyClientCertIfGiven. It returns nil if c is nil.
func (c *Credentials) ServerConfig(clientAuth tls.ClientAuthType) *tls.Config {
	if c == nil {
		return nil
	}
	c.isServer.Store(true)
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ClientAuth: clientAuth,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			current := c.getSnapshot()
			return &tls.Config{
				MinVersion:             tls.VersionTLS13,
				Certificates:           []tls.Certificate{current.certificate},
				ClientAuth:             clientAuth,
				ClientCAs:              current.authorities,
				SessionTicketsDisabled: true, // Every connection is verified against the current bundle.
			}, nil
		},
	}
}

// ClientConfig returns the configuration for connections to nodes, or nil if c is nil. The identity of a node is its
// role under the CA bundle, not its host name: all nodes have the same rights, and R14 checks the member.
func (c *Credentials) ClientConfig() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: c.getClientCertificate,
		InsecureSkipVerify:   true, // RootCAs cannot be reloaded, so VerifyConnection verifies the chain instead.
		VerifyConnection:     c.verifyNode,
	}
}

// GatewayClientConfig returns the configuration for connections to gateways, or nil if c is nil. Like a Redis client,
// it verifies the host name and does not reload the CA bundle.
func (c *Credentials) GatewayClientConfig() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: c.getClientCertificate,
		RootCAs:              c.getSnapshot().authorities,
	}
}

func (c *Credentials) getClientCertificate(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	return &c.getSnapshot().certificate, nil
}

func (c *Credentials) verifyNode(state tls.ConnectionState) error {
	role, err := GetPeerRole(state)
	if err != nil {
		return err
	}
	leaf := state.PeerCertificates[0]
	if err := c.getSnapshot().verifyChain(state.PeerCertificates, x509.ExtKeyUsageServerAuth); err != nil {
		return fmt.Errorf("verify server certificate %q against CA bundle %q: %w",
			leaf.Subject.CommonName, c.files.CA, err)
	}
	if role != platform.RoleNode {
		return fmt.Errorf("server certificate %q has role %s, expected node", leaf.Subject.CommonName, role)
	}
	return nil
}
