package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/network/security"
)

// compatibleRedisVersion is the version from which clients infer the protocol features that they may use.
const compatibleRedisVersion = "7.2.4"

// session is the state that commands keep for a connection.
type session struct {
	version         resp.Version
	isAuthenticated bool
	isInTransaction bool // The connection is between a refused MULTI and its EXEC or DISCARD.
	isQuitting      bool
	user            *acl.User  // It is nil unless isAuthenticated is true.
	users           *acl.Users // This is the set to which user belongs.

	needsPassword              bool // See admitUser.
	certificateUsername        string
	authenticationFailureCount int

	identityMutex sync.Mutex
	identity      clientIdentity
}

// startSession precedes the first command. state is zero without TLS. An error closes the connection.
func (c *connection) startSession(state tls.ConnectionState) error {
	username, err := security.GetPeerUsername(state)
	if err != nil {
		return err
	}
	c.users, c.certificateUsername = c.server.users.Load(), username
	c.needsPassword = state.HandshakeComplete && (len(state.PeerCertificates) == 0 || username != "")
	if username != "" && c.users.Find(username) == nil {
		return fmt.Errorf("the certificate names the user %q, which is off or not in --users-file", username)
	}
	c.updateIdentity(func(identity *clientIdentity) { identity.connectTime = time.Now() })
	c.resetSession()
	return nil
}

func (c *connection) resetSession() {
	c.isInTransaction = false
	c.setVersion(resp.Version2)
	if c.certificateUsername != "" {
		c.setUser(c.users.Find(c.certificateUsername))
	} else {
		c.setUser(c.admitUser(c.users.FindAnonymous()))
	}
}

func (c *connection) setVersion(version resp.Version) {
	c.version = version
	c.updateIdentity(func(identity *clientIdentity) { identity.version = version })
}

func (c *connection) handleReset([]string) ([]byte, error) {
	wasAuthenticated := c.isAuthenticated
	c.resetSession()
	if wasAuthenticated && !c.isAuthenticated {
		c.handshakeTimer.Reset(c.server.config.HandshakeTimeout)
	}
	return []byte("+RESET\r\n"), c.setClientAttribute(clientName, "")
}

func (c *connection) handlePing(arguments []string) ([]byte, error) {
	if len(arguments) == 0 {
		return []byte("+PONG\r\n"), nil
	}
	return resp.AppendBulk(nil, arguments[0]), nil
}

func (c *connection) handleQuit([]string) ([]byte, error) {
	c.isQuitting = true
	return []byte(resp.OK), nil
}

func (c *connection) handleSelect(arguments []string) ([]byte, error) {
	if index := arguments[0]; index != "0" {
		return nil, fmt.Errorf("DB index %.64q is out of range; only database 0 exists, so use a name prefix", index)
	}
	return []byte(resp.OK), nil
}

func (c *connection) handleHello(arguments []string) ([]byte, error) {
	version := c.version
	if len(arguments) > 0 {
		requested := arguments[0]
		if requested != "2" && requested != "3" {
			return nil, codedError(
				fmt.Sprintf("NOPROTO unsupported protocol version %.64q, expected 2 or 3", requested))
		}
		version = resp.Version(requested[0] - '0')
		if err := c.applyHelloOptions(arguments[1:]); err != nil {
			return nil, err
		}
	}
	if !c.isAuthenticated {
		return nil, errNotAuthenticated
	}
	c.setVersion(version)
	reply := resp.AppendBulks(version.AppendMapHeader(nil, 7), "server", "quoreg", "version", compatibleRedisVersion)
	reply = resp.AppendInteger(resp.AppendBulk(reply, "proto"), int(version))
	reply = resp.AppendInteger(resp.AppendBulk(reply, "id"), int(c.id))
	return resp.AppendArrayHeader(resp.AppendBulks(reply, "mode", "standalone", "role", "master", "modules"), 0), nil
}

func (c *connection) applyHelloOptions(options []string) (err error) {
	for len(options) > 0 && err == nil {
		switch {
		case strings.EqualFold(options[0], "AUTH") && len(options) >= 3:
			err = c.authenticateUser(options[1], options[2])
			options = options[3:]
		case strings.EqualFold(options[0], "SETNAME") && len(options) >= 2:
			err = c.setClientAttribute(clientName, options[1])
			options = options[2:]
		default: // The option is not quoted, because it may be a misplaced password.
			err = errors.New("syntax error, expected HELLO version [AUTH username password] [SETNAME name]")
		}
	}
	return err
}
