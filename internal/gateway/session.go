package gateway

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"strings"

	"github.com/korimo/quoreg/internal/gateway/resp"
)

const (
	// MaxPasswordBytes is the length of the longest password that a client can send.
	MaxPasswordBytes   = 4096
	maxClientNameBytes = 1024
	defaultUsername    = "default"
	// compatibleRedisVersion is the version from which clients infer the protocol features that they may use.
	compatibleRedisVersion = "7.2.4"
)

// Client libraries match these texts to raise their own authentication errors.
var (
	errNotAuthenticated = errors.New("NOAUTH authentication required; send AUTH password, or HELLO 3 AUTH default password")
	errInvalidPassword  = errors.New("invalid password")
	errNoPassword       = errors.New("Client sent AUTH, but no password is set") //nolint:staticcheck // Exact text.
)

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
	if arguments[0] != "0" {
		return nil, fmt.Errorf("DB index %.64q is out of range; only database 0 exists, so use a name prefix", arguments[0])
	}
	return []byte(resp.OK), nil
}

func (c *connection) handleAuth(arguments []string) ([]byte, error) {
	username := defaultUsername
	if len(arguments) == 2 {
		username = arguments[0]
	} else if c.server.config.Password == "" {
		return nil, errNoPassword
	}
	return []byte(resp.OK), c.authenticateUser(username, arguments[len(arguments)-1])
}

// authenticateUser compares hashes, so that its duration reveals neither the password nor its length.
func (c *connection) authenticateUser(username, password string) error {
	const maxFailureCount = 5 // Without a limit, one pipeline could try millions of passwords per second.
	hash := sha256.Sum256([]byte(password))
	isMatch := c.server.config.Password == "" || subtle.ConstantTimeCompare(hash[:], c.server.passwordHash[:]) == 1
	if !isMatch || username != defaultUsername {
		c.server.authenticationFailureCount.Add(1)
		c.server.logWarning("authentication failed", c.remoteAddress, errInvalidPassword)
		c.authenticationFailureCount++
		c.isQuitting = c.authenticationFailureCount >= maxFailureCount
		return errInvalidPassword
	}
	c.isAuthenticated = true
	c.handshakeTimer.Stop()
	return nil
}

func (c *connection) handleHello(arguments []string) ([]byte, error) {
	version := c.version
	if len(arguments) > 0 {
		if arguments[0] != "2" && arguments[0] != "3" {
			return nil, fmt.Errorf("NOPROTO unsupported protocol version %.64q, expected 2 or 3", arguments[0])
		}
		version = resp.Version(arguments[0][0] - '0')
		if err := c.applyHelloOptions(arguments[1:]); err != nil {
			return nil, err
		}
	}
	if !c.isAuthenticated {
		return nil, errNotAuthenticated
	}
	c.version = version
	reply := resp.AppendBulks(version.AppendMapHeader(nil, 7), "server", "quoreg", "version", compatibleRedisVersion)
	reply = resp.AppendInteger(resp.AppendBulk(reply, "proto"), int(version))
	reply = resp.AppendInteger(resp.AppendBulk(reply, "id"), int(c.id))
	return resp.AppendArrayHeader(resp.AppendBulks(reply, "mode", "standalone", "role", "master", "modules"), 0), nil
}

func (c *connection) applyHelloOptions(options []string) (err error) {
	for len(options) > 0 && err == nil {
		switch {
		case strings.EqualFold(options[0], "AUTH") && len(options) >= 3:
			options, err = options[3:], c.authenticateUser(options[1], options[2])
		case strings.EqualFold(options[0], "SETNAME") && len(options) >= 2:
			options, err = options[2:], c.setClientName(options[1])
		default: // The option is not quoted, because it may be a misplaced password.
			err = errors.New("syntax error, expected HELLO version [AUTH username password] [SETNAME name]")
		}
	}
	return err
}

func (c *connection) setClientName(name string) error {
	if len(name) > maxClientNameBytes || strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return fmt.Errorf("invalid client name %.64q, expected at most %d printable ASCII characters without spaces",
			name, maxClientNameBytes)
	}
	c.clientName = name
	return nil
}

// handleClient refuses CLIENT TRACKING and CLIENT REPLY like any other unsupported subcommand. A client that took
// either as accepted would cache stale values or misalign its replies.
func (c *connection) handleClient(arguments []string) ([]byte, error) {
	switch subcommand, argumentCount := strings.ToUpper(arguments[0]), len(arguments)-1; {
	case subcommand == "SETNAME" && argumentCount == 1:
		return []byte(resp.OK), c.setClientName(arguments[1])
	case subcommand == "GETNAME" && argumentCount == 0:
		if c.clientName == "" {
			return c.version.AppendNull(nil), nil
		}
		return resp.AppendBulk(nil, c.clientName), nil
	case subcommand == "SETINFO" && argumentCount == 2:
		return []byte(resp.OK), nil
	case subcommand == "ID" && argumentCount == 0:
		return resp.AppendInteger(nil, int(c.id)), nil
	case subcommand == "INFO" && argumentCount == 0:
		return c.version.AppendText(nil, fmt.Sprintf("id=%d addr=%s laddr=%s name=%s db=0 user=%s resp=%d\n",
			c.id, c.remoteAddress, c.localAddress, c.clientName, defaultUsername, c.version)), nil
	default:
		return nil, fmt.Errorf("unknown subcommand %.64q with %d arguments; CLIENT supports ID, INFO, GETNAME, "+
			"SETNAME name and SETINFO attribute value", arguments[0], argumentCount)
	}
}
