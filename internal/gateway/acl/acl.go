// Package acl holds the users of a gateway, with their passwords and rights.
package acl

import (
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"reflect"
	"slices"

	"github.com/korimo/quoreg/internal/gateway/glob"
)

const (
	// DefaultUsername is the user of a client that names none.
	DefaultUsername = "default"
	// MaxPasswordBytes is the length of the longest password that a client can send.
	MaxPasswordBytes = 4096
)

// Category is a set of command categories. Connection commands have the empty set, which every user may run.
type Category uint8

// Categories of commands.
const (
	Read Category = 1 << iota
	Write
	Admin
	all = Read | Write | Admin
)

var categoryRules = [...]string{Read: "+@read", Write: "+@write", Admin: "+@admin", all: "+@all"}

// GetRule returns the rule that grants c.
func (c Category) GetRule() string { return categoryRules[c] }

type passwordHash = [sha256.Size]byte

// User is an immutable set of passwords and rights.
type User struct {
	Name string

	isEnabled      bool
	needsPassword  bool
	passwordHashes []passwordHash
	categories     Category
	hasAllNames    bool
	affixPatterns  []affixPattern
	globPatterns   []string
}

// CanRun reports whether u may run the commands of category.
func (u *User) CanRun(category Category) bool { return u.categories&category == category }

// CanAccess reports whether one of the patterns of u matches name.
func (u *User) CanAccess(name string) bool { return u.hasAllNames || u.matchPatterns(name) }

func (u *User) matchPatterns(name string) bool {
	nameHead := loadHead(name)
	for index := range u.affixPatterns {
		if pattern := &u.affixPatterns[index]; nameHead&pattern.headMask == pattern.head && pattern.matchRest(name) {
			return true
		}
	}
	for _, pattern := range u.globPatterns {
		if glob.Match(pattern, name) {
			return true
		}
	}
	return false
}

// Users is an immutable set of enabled users.
type Users struct{ byName map[string]*User }

// NewOpenUsers returns a default user that has all rights and needs no password.
func NewOpenUsers() *Users { return newDefaultUser() }

func newDefaultUser(passwordHashes ...passwordHash) *Users {
	return &Users{byName: map[string]*User{DefaultUsername: {
		Name: DefaultUsername, isEnabled: true, categories: all, hasAllNames: true,
		needsPassword: len(passwordHashes) > 0, passwordHashes: passwordHashes,
	}}}
}

// Find returns nil if the user called name is absent or off.
func (s *Users) Find(name string) *User { return s.byName[name] }

// FindAnonymous returns the user of a client that has not authenticated. It is nil unless s is from NewOpenUsers.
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
