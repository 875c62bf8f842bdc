package acl

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"
)

// ErrNoUser is the error of ParseUsers for a text that has only comments and empty lines.
var ErrNoUser = errors.New(`no user is defined, expected lines of the form "user NAME RULE..."`)

// ParsePassword returns a default user that has all rights, and TrimPassword(text) as its password. An empty password
// is an error, so that a missing secret cannot turn authentication off. A client that reads the same text may remove
// only its line ending, so that form is valid too.
func ParsePassword(text string) (*Users, error) {
	visibleHash, visibleErr := hashPassword(TrimPassword(text))
	literalHash, literalErr := hashPassword(strings.TrimRight(text, "\r\n"))
	if err := cmp.Or(visibleErr, literalErr); err != nil {
		return nil, err
	}
	return newDefaultUser(slices.Compact([]passwordHash{visibleHash, literalHash})...), nil
}

// TrimPassword removes white space and zero-width characters from both ends of text.
func TrimPassword(text string) string {
	return strings.TrimFunc(text, func(character rune) bool {
		return unicode.In(character, unicode.White_Space, unicode.Cf)
	})
}

func hashPassword(password string) (passwordHash, error) {
	if password == "" || len(password) > MaxPasswordBytes {
		return passwordHash{}, fmt.Errorf("the password has %d bytes, expected 1 to %d",
			len(password), MaxPasswordBytes)
	}
	return sha256.Sum256([]byte(password)), nil
}

// ParseUsers parses an ACL file of Valkey or Redis. Unlike in those, the default user is off unless text
// enables it, and a line that begins with "#" is a comment.
func ParseUsers(text string) (*Users, error) {
	byName := make(map[string]*User)
	for index, line := range strings.Split(text, "\n") {
		fields := strings.FieldsFunc(line, isSeparator)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		user, err := parseUser(fields)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		if byName[user.Name] != nil {
			return nil, fmt.Errorf("line %d: user %q is defined twice", index+1, user.Name)
		}
		byName[user.Name] = user
	}
	if len(byName) == 0 {
		return nil, ErrNoUser
	}
	maps.DeleteFunc(byName, func(_ string, user *User) bool { return !user.isEnabled })
	return &Users{byName: byName, acceptsCertificates: true}, nil
}

// isSeparator accepts only ASCII white space, because any other character can be part of a pattern or a password.
func isSeparator(character rune) bool {
	return character <= unicode.MaxASCII && unicode.IsSpace(character)
}

func parseUser(fields []string) (*User, error) {
	if len(fields) < 2 || !strings.EqualFold(fields[0], "user") || strings.HasPrefix(fields[1], ">") {
		return nil, errors.New(`expected "user NAME RULE..."`)
	}
	user, rules := newUser(fields[1]), fields[2:]
	isInSelector := false
	for index, rule := range rules {
		var err error
		if isInSelector || rule[0] == '(' {
			isInSelector, err = user.applySelectorRule(rule, !isInSelector)
		} else {
			err = user.applyRule(rule)
		}
		if err != nil {
			return nil, fmt.Errorf("rule %d of user %q: %w", index+1, user.Name, err)
		}
	}
	if isInSelector {
		return nil, fmt.Errorf(`a selector of user %q lacks its ")"`, user.Name)
	}
	return user, nil
}

// applySelectorRule applies a rule that is within parentheses, and may include them.
func (u *User) applySelectorRule(rule string, isFirst bool) (isStillOpen bool, err error) {
	if isFirst {
		u.selectors, rule = append(u.selectors, newSelector()), rule[1:]
	}
	rule, isLast := strings.CutSuffix(rule, ")")
	if rule == "" {
		return !isLast, nil
	}
	return !isLast, u.selectors[len(u.selectors)-1].applyRule(rule)
}

func (u *User) applyRule(rule string) error {
	switch keyword := strings.ToLower(rule); keyword {
	case "on", "off":
		u.isEnabled = keyword == "on"
	case "nopass", "resetpass":
		u.needsPassword, u.passwordHashes = keyword == "resetpass", nil
	case "clearselectors":
		u.selectors = u.selectors[:1]
	case "reset":
		*u = *newUser(u.Name)
		u.selectors[0] = newSelector()
	case "sanitize-payload", "skip-sanitize-payload": // They apply only to RESTORE, which no user can run.
	default:
		if strings.ContainsAny(rule[:1], "><#!") {
			return u.applyPasswordRule(rule[0], rule[1:])
		}
		return u.selectors[0].applyRule(rule)
	}
	return nil
}

func (u *User) applyPasswordRule(operator byte, operand string) error {
	parse := hashPassword
	if operator == '#' || operator == '!' {
		parse = decodeHash
	}
	hash, err := parse(operand)
	switch {
	case err != nil:
		return err
	case operator == '>' || operator == '#':
		u.needsPassword, u.passwordHashes = true, append(u.passwordHashes, hash)
	case slices.Contains(u.passwordHashes, hash):
		u.passwordHashes = slices.DeleteFunc(u.passwordHashes, func(other passwordHash) bool { return other == hash })
	default:
		return errors.New("the user does not have the password to remove")
	}
	return nil
}

func decodeHash(text string) (passwordHash, error) {
	hash, err := hex.DecodeString(text)
	if err != nil || len(hash) != sha256.Size {
		return passwordHash{}, errors.New("expected a SHA-256 hash of 64 hexadecimal digits")
	}
	return passwordHash(hash), nil
}
