package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/pubsub"
	"github.com/korimo/quoreg/internal/gateway/resp"
	"github.com/korimo/quoreg/internal/network/security"
)

// compatibleRedisVersion is the version from which clients infer the protocol features that they may use.
const compatibleRedisVersion = "7.2.4"

// session holds the identity, the user and the protocol settings of one client. It is all that a commandHandler can
// access of a connection.
type session struct {
	server                      *Server
	id                          uint64
	remoteAddress, localAddress net.Addr
	// abortConnection may be called by any goroutine. handshakeTimer calls it unless the client authenticates in time.
	abortConnection func()
	handshakeTimer  *time.Timer

	version         resp.Version
	isAuthenticated bool
	isInTransaction bool // isInTransaction is true between a refused MULTI and its EXEC or DISCARD.
	isQuitting      bool
	isSubscribed    bool       // isSubscribed is true while subscriber has a subscription.
	user            *acl.User  // user is nil unless isAuthenticated is true.
	users           *acl.Users // users is the set to which user belongs.
	account         *userAccount

	needsPassword              bool // needsPassword is true if admitUser refuses users without a password.
	certificateUsername        string
	authenticationFailureCount int

	subscriber *pubsub.Subscriber // subscriber is nil until its first command.
	notifier   *notifier

	listing listingReservation // listing belongs to the blockingTask while that runs.

	identityMutex sync.Mutex
	identity      clientIdentity
}

// startSession precedes the first command. state is zero without TLS. An error closes the connection.
func (s *session) startSession(state tls.ConnectionState) error {
	username, err := security.GetPeerUsername(state)
	if err != nil {
		return err
	}
	s.users, s.certificateUsername = s.server.users.Load(), username
	s.needsPassword = state.HandshakeComplete && (len(state.PeerCertificates) == 0 || username != "")
	if username != "" && s.users.Find(username) == nil {
		return fmt.Errorf("the certificate names the user %q, which is off or not in --users-file", username)
	}
	s.updateIdentity(func(identity *clientIdentity) { identity.connectTime = time.Now() })
	s.resetSession()
	return nil
}

func (s *session) resetSession() {
	s.isInTransaction = false
	s.setVersion(resp.Version2)
	if s.certificateUsername != "" {
		s.setUser(s.users.FindCertificateUser(s.certificateUsername))
	} else {
		s.setUser(s.admitUser(s.users.FindAnonymous()))
	}
}

func (s *session) setVersion(version resp.Version) {
	s.version = version
	s.updateIdentity(func(identity *clientIdentity) { identity.version = version })
}

func (s *session) handleReset([]string) ([]byte, error) {
	wasAuthenticated := s.isAuthenticated
	s.endSubscriptions()
	s.resetSession()
	if wasAuthenticated && !s.isAuthenticated {
		s.handshakeTimer.Reset(s.server.config.HandshakeTimeout)
	}
	return []byte("+RESET\r\n"), s.setClientAttribute(clientName, "")
}

func handlePing(caller *session, arguments []string) ([]byte, error) {
	if caller.isInSubscribedMode() {
		return resp.AppendBulkArray(nil, "pong", strings.Join(arguments, "")), nil
	}
	if len(arguments) == 0 {
		return []byte("+PONG\r\n"), nil
	}
	return resp.AppendBulk(nil, arguments[0]), nil
}

func (s *session) handleQuit([]string) ([]byte, error) {
	s.isQuitting = true
	return []byte(resp.OK), nil
}

func handleSelect(_ *session, arguments []string) ([]byte, error) {
	if index := arguments[0]; index != "0" {
		return nil, fmt.Errorf("DB index %.64q is out of range; only database 0 exists, so use a name prefix", index)
	}
	return []byte(resp.OK), nil
}

func (s *session) handleHello(arguments []string) ([]byte, error) {
	version := s.version
	if len(arguments) > 0 {
		requested := arguments[0]
		if requested != "2" && requested != "3" {
			return nil, codedError(
				fmt.Sprintf("NOPROTO unsupported protocol version %.64q, expected 2 or 3", requested))
		}
		version = resp.Version(requested[0] - '0')
		if s.isSubscribed && version != s.version {
			return nil, errProtocolChange
		}
		if err := s.applyHelloOptions(arguments[1:]); err != nil {
			return nil, err
		}
	}
	if !s.isAuthenticated {
		return nil, errNotAuthenticated
	}
	s.setVersion(version)
	reply := resp.AppendBulks(version.AppendMapHeader(nil, 7), "server", "quoreg", "version", compatibleRedisVersion)
	reply = resp.AppendInteger(resp.AppendBulk(reply, "proto"), int(version))
	reply = resp.AppendInteger(resp.AppendBulk(reply, "id"), int(s.id))
	return resp.AppendArrayHeader(resp.AppendBulks(reply, "mode", "standalone", "role", "master", "modules"), 0), nil
}

func (s *session) applyHelloOptions(options []string) (err error) {
	for len(options) > 0 && err == nil {
		switch {
		case strings.EqualFold(options[0], "AUTH") && len(options) >= 3:
			err = s.authenticateUser(options[1], options[2])
			options = options[3:]
		case strings.EqualFold(options[0], "SETNAME") && len(options) >= 2:
			err = s.setClientAttribute(clientName, options[1])
			options = options[2:]
		default: // The option is not quoted, because it may be a misplaced password.
			err = errors.New("syntax error, expected HELLO version [AUTH username password] [SETNAME name]")
		}
	}
	return err
}
