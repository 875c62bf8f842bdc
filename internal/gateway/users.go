package gateway

import (
	"errors"
	"fmt"

	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/gateway/resp"
)

// maxAuthenticationFailures closes a connection. Otherwise one pipeline could try millions of passwords per second.
const maxAuthenticationFailures = 5

// Client libraries match the beginning of these texts to raise their own authentication errors.
const (
	errNotAuthenticated = codedError("NOAUTH Authentication required. Send AUTH [username] password.")
	errInvalidPassword  = codedError("WRONGPASS invalid username-password pair or user is disabled.")
	errNoPassword       = codedError("ERR Client sent AUTH, but no password is set")
)

var errUserRemoved = errors.New("the user was removed or turned off")

// SetUsers replaces the users. Each connection has the new rights from its next command or message on, and stays
// authenticated if only passwords have changed. The connections of a removed user are closed.
func (s *Server) SetUsers(users *acl.Users) {
	added, changed, removed := users.ListChanges(s.users.Swap(users))
	s.config.Logger.Info("users changed", "added", added, "changed", changed, "removed", removed)
	s.accounts.removeAccounts(func(username string) bool { return username != "" && users.Find(username) == nil })
	for _, client := range s.listClients() {
		if client.username != "" && users.Find(client.username) == nil {
			s.logWarning("closing connection", client.session.remoteAddress, errUserRemoved)
			client.session.abortConnection()
		} else if client.isSubscribed() {
			client.session.notifier.notify(eventProgress)
		}
	}
}

// refreshUser applies a change of the users. It also ends a connection that authenticated as a removed user too late
// for SetUsers to close it.
func (s *session) refreshUser(users *acl.Users) {
	s.users = users
	if s.isAuthenticated {
		s.setUser(users.Find(s.user.Name))
		s.isQuitting = !s.isAuthenticated
	}
}

// admitUser returns nil instead of a user without a password if the connection has TLS and no certificate with a role.
// Otherwise the default user that ACL SAVE writes would open a public listener to everyone.
func (s *session) admitUser(user *acl.User) *acl.User {
	if user != nil && s.needsPassword && !user.NeedsPassword() {
		return nil
	}
	return user
}

// setUser makes the connection unauthenticated if user is nil.
func (s *session) setUser(user *acl.User) {
	s.user, s.isAuthenticated = user, user != nil
	var username string
	if user != nil {
		username = user.Name
	}
	s.account = s.server.accounts.getAccount(username)
	s.updateIdentity(func(identity *clientIdentity) { identity.username = username })
}

func (s *session) handleAuth(arguments []string) ([]byte, error) {
	username := acl.DefaultUsername
	if len(arguments) == 2 {
		username = arguments[0]
	} else if s.admitUser(s.users.FindAnonymous()) != nil {
		return nil, errNoPassword
	}
	return []byte(resp.OK), s.authenticateUser(username, arguments[len(arguments)-1])
}

func (s *session) authenticateUser(username, password string) error {
	if user := s.admitUser(s.users.Authenticate(username, password)); user != nil {
		s.setUser(user)
		s.handshakeTimer.Stop()
		return nil
	}
	if s.users.Find(username) == nil {
		username = "(unknown)" // It may be a misplaced password.
	}
	s.server.authenticationFailureCount.Add(1)
	s.server.config.Logger.Warn("authentication failed", "address", s.remoteAddress.String(), "user", username)
	s.authenticationFailureCount++
	s.isQuitting = s.authenticationFailureCount >= maxAuthenticationFailures
	return errInvalidPassword
}

func (s *session) refusePermission(command *acl.Command) error {
	return s.refuseAction(fmt.Sprintf("run the '%s' command, which needs %s", command.Name, command.GetRule()))
}

func (s *session) refuseName(commandName string, name []byte) error {
	return s.refuseAction(fmt.Sprintf("access the key %.128q in the '%s' command", name, commandName))
}

// refuseAction counts and logs an action for which the user lacks a right, and returns the error for the client.
func (s *session) refuseAction(action string) error {
	s.server.permissionRefusalCount.Add(1)
	s.server.config.Logger.Warn("permission denied",
		"address", s.remoteAddress.String(), "user", s.user.Name, "action", action)
	return codedError(fmt.Sprintf("NOPERM User %s has no permissions to %s", s.user.Name, action))
}
