package main

import (
	"context"
	"errors"
	"log/slog"

	"github.com/korimo/quoreg/internal/gateway"
	"github.com/korimo/quoreg/internal/gateway/acl"
	"github.com/korimo/quoreg/internal/platform/textfile"
)

// userFlags selects the source of the users of a gateway.
type userFlags struct {
	Password     *string `xor:"users" placeholder:"TEXT" help:"Password that clients must send. Use the environment variable: other users can see flags."`
	PasswordFile string  `xor:"users" placeholder:"PATH" help:"File that holds the password. Reloaded when it changes."`
	UsersFile    *string `xor:"users" placeholder:"PATH" help:"File of users, passwords and rights in Redis ACL syntax. Reloaded when it changes."`
}

// userSource holds the initial users of a gateway, which are nil if clients need no authentication.
type userSource struct {
	users *acl.Users
	// path is empty unless the users come from a file. text is what users was parsed from.
	path, text string
	parse      func(text string) (*acl.Users, error)
}

func (f userFlags) loadUsers() (userSource, error) {
	switch {
	case f.Password != nil:
		users, err := acl.ParsePassword(*f.Password)
		if err != nil {
			return userSource{}, newUsageError("--password: %w", err)
		}
		return userSource{users: users, text: *f.Password}, nil
	case f.PasswordFile != "":
		return loadUserFile("--password-file", f.PasswordFile, acl.ParsePassword)
	case f.UsersFile != nil:
		return loadUserFile("--users-file", *f.UsersFile, acl.ParseUsers)
	}
	return userSource{}, nil
}

// loadClientPassword returns the password that a gateway with the same flags accepts, or "" if neither is set.
func loadClientPassword(password *string, passwordFile string) (string, error) {
	source, err := userFlags{Password: password, PasswordFile: passwordFile}.loadUsers()
	return acl.TrimPassword(source.text), err
}

func loadUserFile(flag, path string, parse func(text string) (*acl.Users, error)) (userSource, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return userSource{}, newUsageError("%s: %w", flag, err)
	}
	users, err := parse(text)
	if err != nil {
		return userSource{}, newUsageError("%s=%q: %w", flag, path, err)
	}
	return userSource{users: users, path: path, text: text, parse: parse}, nil
}

// reloadOnChange passes each valid version of the file to server, until ctx ends.
func (s userSource) reloadOnChange(ctx context.Context, server *gateway.Server, logger *slog.Logger) {
	if s.path == "" {
		return
	}
	textfile.Watch(ctx, s.path, s.text, func(text string, err error) {
		var users *acl.Users
		if err == nil {
			users, err = s.parse(text)
		}
		if errors.Is(err, acl.ErrNoUser) { // The last user was removed.
			users, err = acl.NewEmptyUsers(), nil
		}
		if err != nil {
			logger.Error("reload failed; the previous users stay in effect", "path", s.path, "error", err)
			return
		}
		server.SetUsers(users)
	})
}
