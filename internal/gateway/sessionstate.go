package gateway

import (
	"crypto/tls"

	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/network/security"
)

// session is the state that commands keep for a connection.
type session struct {
	version         resp.Version
	clientName      string
	isAuthenticated bool
	isInTransaction bool // Between a refused MULTI and its EXEC or DISCARD.
	isQuitting      bool

	authenticationFailureCount int
}

// startSession precedes the first command. state is zero without TLS. It refuses a certificate without a role, which a
// shared CA may have issued for another purpose.
func (c *connection) startSession(state tls.ConnectionState) (err error) {
	c.version = resp.Version2
	c.isAuthenticated = c.server.config.Password == ""
	if len(state.PeerCertificates) > 0 {
		_, err = security.GetPeerRole(state)
	}
	return err
}
