package acl

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	keyRulePattern      = regexp.MustCompile(`^(?i:%([rw]+))?~(.+)$`)
	databaseRulePattern = regexp.MustCompile(`^db=\d+(,\d+)*$`)
	// commandRulePattern also limits what an error quotes, which must not be a part of a password.
	commandRulePattern = regexp.MustCompile(`^[-+]@?[a-z][\w|.-]*$`)
)

// ruleSynonyms maps keywords to the rules that they abbreviate.
var ruleSynonyms = map[string]string{"allkeys": "~*", "allcommands": "+@all", "nocommands": "-@all", "alldbs": "db=0"}

// selector permits a set of commands on a set of names.
type selector struct {
	isPermitted        []bool // isPermitted is indexed by Command.index.
	readable, writable patternSet
	lacksDatabase      bool // lacksDatabase is true if the rules exclude database 0, which holds every name.
}

func newSelector() selector { return selector{isPermitted: make([]bool, len(commandsByName))} }

// newRootSelector permits the commands that reveal neither names nor other clients.
func newRootSelector() selector {
	root := newSelector()
	root.setPermission("@all", true)
	for _, target := range []string{"@read", "@write", "slowlog", "client|list", "client|kill"} {
		root.setPermission(target, false)
	}
	return root
}

func (s *selector) canRun(command *Command) bool {
	if s.lacksDatabase && (command.isRead || command.isWrite) {
		return false
	}
	return s.isPermitted[command.index]
}

func (s *selector) canAccess(command *Command, name string) bool {
	patterns := &s.readable
	if command.isWrite {
		patterns = &s.writable
	}
	return s.canRun(command) &&
		(patterns.containsName(name) || (command.readsOnlyMetadata && s.writable.containsName(name)))
}

func (s *selector) setPermission(target string, isPermitted bool) (isKnown bool) {
	for _, command := range commandsByName {
		if command.belongsTo(target) {
			s.isPermitted[command.index], isKnown = isPermitted, true
		}
	}
	return isKnown
}

func (s *selector) applyRule(rule string) error {
	rule = cmp.Or(ruleSynonyms[strings.ToLower(rule)], rule)
	switch keyword, keyRule := strings.ToLower(rule), keyRulePattern.FindStringSubmatch(rule); {
	case keyRule != nil:
		s.addPattern(cmp.Or(strings.ToLower(keyRule[1]), "rw"), keyRule[2])
	case keyword == "resetkeys":
		s.readable, s.writable = patternSet{}, patternSet{}
	case commandRulePattern.MatchString(keyword):
		target := keyword[1:]
		isModuleCommand := strings.Contains(target, ".") && !strings.HasPrefix(target, "quoreg.")
		if !s.setPermission(target, rule[0] == '+') && !isModuleCommand {
			return fmt.Errorf("%.64q names no command or category", rule)
		}
	case keyword == "resetdbs":
		s.lacksDatabase = true
	case databaseRulePattern.MatchString(keyword):
		s.lacksDatabase = !slices.Contains(strings.Split(strings.TrimPrefix(keyword, "db="), ","), "0")
	case keyword == "allchannels" || keyword == "resetchannels" || rule[0] == '&':
		// Channels carry only names and values, so the rights to those decide.
	default:
		return errors.New("expected on, off, >PASSWORD, #SHA256, ~PATTERN, +@CATEGORY or another rule of ACL SETUSER")
	}
	return nil
}

// addPattern takes permissions that consist of "r" and "w".
func (s *selector) addPattern(permissions, pattern string) {
	if strings.Contains(permissions, "r") {
		s.readable.addPattern(pattern)
	}
	if strings.Contains(permissions, "w") {
		s.writable.addPattern(pattern)
	}
}
