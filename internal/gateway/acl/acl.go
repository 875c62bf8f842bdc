// Package acl holds the users of a gateway, with their passwords and rights.
package acl

import (
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"reflect"
	"slices"
	"unsafe"
)

const (
	// DefaultUsername is the user of a client that names none.
	DefaultUsername = "default"
	// MaxPasswordBytes is the length of the longest password that a client can send.
	MaxPasswordBytes = 4096
)

type passwordHash = [sha256.Size]byte

// User is an immutable set of passwords and rights.
type User struct {
	Name string

	isEnabled      bool
	needsPassword  bool
	passwordHashes []passwordHash
	selectors      []selector // selectors[0] holds the rules outside parentheses.
}

func newUser(name string) *User {
	return &User{Name: name, needsPassword: true, selectors: []selector{newRootSelector()}}
}

// NeedsPassword is false for a user with the rule nopass.
func (u *User) NeedsPassword() bool { return u.needsPassword }

// CanRun reports whether a selector of u permits command.
func (u *User) CanRun(command *Command) bool {
	for index := range u.selectors {
		if u.selectors[index].canRun(command) {
			return true
		}
	}
	return false
}

// CanAccess reports whether a selector of u permits command on name.
func (u *User) CanAccess(command *Command, name string) bool {
	for index := range u.selectors {
		if u.selectors[index].canAccess(command, name) {
			return true
		}
	}
	return false
}

// MayAccessPrefix returns false only if u cannot run command on any name that begins with prefix. command must read.
func (u *User) MayAccessPrefix(command *Command, prefix string) bool {
	for index := range u.selectors {
		if u.selectors[index].canRun(command) && u.selectors[index].readable.mayContainPrefix(prefix) {
			return true
		}
	}
	return false
}

// HasSameRights ignores the names and the passwords of the users.
func (u *User) HasSameRights(other *User) bool {
	return reflect.DeepEqual(u.selectors, other.selectors)
}

// FindDeniedName returns -1 if one selector of u permits command on all of names. Otherwise it returns the index of the
// first name that is denied by the selector that permits the longest prefix of names.
func (u *User) FindDeniedName(command *Command, names [][]byte) (deniedIndex int) {
	for index := range u.selectors {
		firstDeniedIndex := slices.IndexFunc(names, func(name []byte) bool {
			// The name is not copied, because this runs for every name of every command.
			return !u.selectors[index].canAccess(command, unsafe.String(unsafe.SliceData(name), len(name)))
		})
		if firstDeniedIndex < 0 {
			return -1
		}
		deniedIndex = max(deniedIndex, firstDeniedIndex)
	}
	return deniedIndex
}

// Users is an immutable set of enabled users.
type Users struct {
	byName              map[string]*User
	acceptsCertificates bool
}

// NewEmptyUsers returns a set with which no client can authenticate.
func NewEmptyUsers() *Users { return &Users{byName: make(map[string]*User)} }

// NewOpenUsers returns a default user that has all rights and needs no password.
func NewOpenUsers() *Users { return newDefaultUser() }

func newDefaultUser(passwordHashes ...passwordHash) *Users {
	root := newSelector()
	root.setPermission("@all", true)
	root.addPattern("rw", "*")
	return &Users{byName: map[string]*User{DefaultUsername: {
		Name: DefaultUsername, isEnabled: true, selectors: []selector{root},
		needsPassword: len(passwordHashes) > 0, passwordHashes: passwordHashes,
	}}}
}

// Find returns nil if the user called name is absent or off.
func (s *Users) Find(name string) *User { return s.byName[name] }

// FindCertificateUser is Find for the name in a certificate, which can denote only a user of an ACL file.
func (s *Users) FindCertificateUser(name string) *User {
	if !s.acceptsCertificates {
		return nil
	}
	return s.Find(name)
}

// FindAnonymous returns the default user if it needs no password, and otherwise nil.
func (s *Users) FindAnonymous() *User {
	if user := s.Find(DefaultUsername); user != nil && !user.needsPassword {
		return user
	}
	return nil
}

// Authenticate returns the user called name if password is one of its passwords, and otherwise nil. It compares
// hashes, so that its duration reveals neither a password nor its length.
func (s *Users) Authenticate(name, password string) *User {
	actual := sha256.Sum256([]byte(password))
	isMatch := func(expected passwordHash) bool { return subtle.ConstantTimeCompare(actual[:], expected[:]) == 1 }
	if user := s.Find(name); user != nil && (!user.needsPassword || slices.ContainsFunc(user.passwordHashes, isMatch)) {
		return user
	}
	return nil
}

// ListChanges returns the sorted names of the users in which s differs from previous.
func (s *Users) ListChanges(previous *Users) (added, changed, removed []string) {
	union := maps.Clone(s.byName)
	maps.Copy(union, previous.byName)
	for _, name := range slices.Sorted(maps.Keys(union)) {
		switch before, after := previous.Find(name), s.Find(name); {
		case before == nil:
			added = append(added, name)
		case after == nil:
			removed = append(removed, name)
		case !reflect.DeepEqual(before, after):
			changed = append(changed, name)
		}
	}
	return added, changed, removed
}
