package acl

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/korimo/quoreg/internal/gateway/glob"
)

const supportedRules = "on, off, >PASSWORD, #SHA256, ~PATTERN, allkeys, +@read, +@write, +@admin or +@all"

// redisRulePattern matches the other rules of Redis that hold no password. Only those are quoted in errors.
var redisRulePattern = regexp.MustCompile(
	`^(?i:[-+]@?[a-z|]+|%[rw]+~.*|&\*|(no|all|reset)(pass|keys|channels|commands)?|(skip-)?sanitize-payload)$`)

// ParsePassword returns a default user that has all rights, and text without its line ending as its password. An empty
// password is an error, so that a missing secret cannot turn authentication off.
func ParsePassword(text string) (*Users, error) {
	hash, err := hashPassword(TrimPassword(text))
	if err != nil {
		return nil, err
	}
	return newDefaultUser(hash), nil
}

// TrimPassword removes the line ending of text. Spaces are part of a password.
func TrimPassword(text string) string { return strings.TrimRight(text, "\r\n") }

func hashPassword(password string) (passwordHash, error) {
	if password == "" || len(password) > MaxPasswordBytes {
		return passwordHash{}, fmt.Errorf("the password has %d bytes, expected 1 to %d",
			len(password), MaxPasswordBytes)
	}
	return sha256.Sum256([]byte(password)), nil
}

// ParseUsers parses a subset of the ACL file syntax of Redis. Unlike in Redis, the default user is off unless text
// enables it, and a line that begins with "#" is a comment.
func ParseUsers(text string) (*Users, error) {
	byName := make(map[string]*User)
	for index, line := range strings.Split(text, "\n") {
		fields := strings.Fields(line)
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
		return nil, errors.New(`no user is defined, expected lines of the form "user NAME RULE..."`)
	}
	maps.DeleteFunc(byName, func(_ string, user *User) bool { return !user.isEnabled })
	return &Users{byName: byName}, nil
}

func parseUser(fields []string) (*User, error) {
	if len(fields) < 2 || !strings.EqualFold(fields[0], "user") || strings.HasPrefix(fields[1], ">") {
		return nil, errors.New(`expected "user NAME RULE..."`)
	}
	user := &User{Name: fields[1], needsPassword: true}
	for index, rule := range fields[2:] {
		if err := user.applyRule(rule); err != nil {
			return nil, fmt.Errorf("rule %d of user %q: %w", index+1, user.Name, err)
		}
	}
	return user, nil
}

func (u *User) applyRule(rule string) error {
	keyword, operand := strings.ToLower(rule), rule[1:]
	switch categoryIndex := slices.Index(categoryRules[:], keyword); {
	case keyword == "on" || keyword == "off":
		u.isEnabled = keyword == "on"
	case categoryIndex > 0:
		u.categories |= Category(categoryIndex)
	case keyword == "allkeys":
		u.addPattern("*")
	case rule[0] == '~' && operand != "":
		u.addPattern(operand)
	case rule[0] == '>':
		hash, err := hashPassword(operand)
		if err != nil {
			return err
		}
		u.passwordHashes = append(u.passwordHashes, hash)
	case rule[0] == '#':
		hash, err := hex.DecodeString(operand)
		if err != nil || len(hash) != sha256.Size {
			return errors.New(`expected a SHA-256 hash of 64 hexadecimal digits after "#"`)
		}
		u.passwordHashes = append(u.passwordHashes, passwordHash(hash))
	case redisRulePattern.MatchString(rule):
		return fmt.Errorf("%.64q is not supported, expected %s", rule, supportedRules)
	default:
		return errors.New("expected " + supportedRules)
	}
	return nil
}

func (u *User) addPattern(pattern string) {
	switch prefix, suffix, hasStar := strings.Cut(pattern, "*"); {
	case pattern == "*":
		u.hasAllNames = true
	case hasStar && glob.GetLiteralPrefix(prefix+suffix) == prefix+suffix:
		u.affixPatterns = append(u.affixPatterns, newAffixPattern(prefix, suffix))
	default:
		u.globPatterns = append(u.globPatterns, pattern)
	}
}
