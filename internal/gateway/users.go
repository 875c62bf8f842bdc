package gateway

import (
	"errors"
	"fmt"
	"unsafe"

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

// SetUsers replaces the users. Each connection has the new rights from its next command on, and stays authenticated if
// only passwords have changed. The connections of a removed user are closed.
func (s *Server) SetUsers(users *acl.Users) {
	added, changed, removed := users.ListChanges(s.users.Swap(users))
	s.config.Logger.Info("users changed", "added", added, "changed", changed, "removed", removed)
	for _, client := range s.listClients() {
		if client.username != "" && users.Find(client.username) == nil {
			s.logWarning("closing connection", client.connection.remoteAddress, errUserRemoved)
			client.connection.abort()
		}
	}
}

// refreshUser applies a change of the users. It also ends a connection that authenticated as a removed user too late
// for SetUsers to close it.
func (c *connection) refreshUser(users *acl.Users) {
	c.users = users
	if c.isAuthenticated {
		c.setUser(users.Find(c.user.Name))
		c.isQuitting = !c.isAuthenticated
	}
}

// admitUser returns nil instead of a user without a password if the connection has TLS and no certificate with a role.
// Otherwise the default user that ACL SAVE writes would open a public listener to everyone.
func (c *connection) admitUser(user *acl.User) *acl.User {
	if user != nil && c.needsPassword && !user.NeedsPassword() {
		return nil
	}
	return user
}

// setUser makes the connection unauthenticated if user is nil.
func (c *connection) setUser(user *acl.User) {
	c.user, c.isAuthenticated = user, user != nil
	var username string
	if user != nil {
		username = user.Name
	}
	c.updateIdentity(func(identity *clientIdentity) { identity.username = username })
}

func (c *connection) handleAuth(arguments []string) ([]byte, error) {
	username := acl.DefaultUsername
	if len(arguments) == 2 {
		username = arguments[0]
	} else if c.admitUser(c.users.FindAnonymous()) != nil {
		return nil, errNoPassword
	}
	return []byte(resp.OK), c.authenticateUser(username, arguments[len(arguments)-1])
}

func (c *connection) authenticateUser(username, password string) error {
	if user := c.admitUser(c.users.Authenticate(username, password)); user != nil {
		c.setUser(user)
		c.handshakeTimer.Stop()
		return nil
	}
	if c.users.Find(username) == nil {
		username = "(unknown)" // It may be a misplaced password.
	}
	c.server.authenticationFailureCount.Add(1)
	c.server.config.Logger.Warn("authentication failed", "address", c.remoteAddress.String(), "user", username)
	c.authenticationFailureCount++
	c.isQuitting = c.authenticationFailureCount >= maxAuthenticationFailures
	return errInvalidPassword
}

// canAccess does not copy name, because it runs for every name of every command.
func (c *connection) canAccess(command *acl.Command, name []byte) bool {
	return c.user.CanAccess(command, unsafe.String(unsafe.SliceData(name), len(name)))
}

func (c *connection) refusePermission(command *acl.Command) error {
	return c.refuseAction(fmt.Sprintf("run the '%s' command, which needs %s", command.Name, command.GetRule()))
}

func (c *connection) refuseName(commandName string, name []byte) error {
	return c.refuseAction(fmt.Sprintf("access the key %.128q in the '%s' command", name, commandName))
}

// refuseAction counts and logs an action for which the user lacks a right, and returns the error for the client.
func (c *connection) refuseAction(action string) error {
	c.server.permissionRefusalCount.Add(1)
	c.server.config.Logger.Warn("permission denied",
		"address", c.remoteAddress.String(), "user", c.user.Name, "action", action)
	return codedError(fmt.Sprintf("NOPERM User %s has no permissions to %s", c.user.Name, action))
}
