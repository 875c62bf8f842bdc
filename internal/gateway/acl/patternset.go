package acl

import (
	"slices"
	"strings"

	"github.com/korimo/quoreg/internal/gateway/glob"
)

// patternSet is the set of names that match one of several glob patterns.
type patternSet struct {
	hasAllNames   bool // hasAllNames is not considered by matchName.
	affixPatterns []affixPattern
	globPatterns  []string
	prefixes      []string // prefixes holds the literal prefix of each pattern.
}

func (s *patternSet) containsName(name string) bool { return s.hasAllNames || s.matchName(name) }

func (s *patternSet) matchName(name string) bool {
	nameHead := loadHead(name)
	for index := range s.affixPatterns {
		if pattern := &s.affixPatterns[index]; nameHead&pattern.headMask == pattern.head && pattern.matchRest(name) {
			return true
		}
	}
	for _, pattern := range s.globPatterns {
		if glob.Match(pattern, name) {
			return true
		}
	}
	return false
}

func (s *patternSet) mayContainPrefix(prefix string) bool {
	return slices.ContainsFunc(s.prefixes, func(other string) bool {
		return strings.HasPrefix(prefix, other) || strings.HasPrefix(other, prefix)
	})
}

func (s *patternSet) addPattern(pattern string) {
	s.prefixes = append(s.prefixes, glob.GetLiteralPrefix(pattern))
	switch prefix, suffix, hasStar := strings.Cut(pattern, "*"); {
	case pattern == "*":
		s.hasAllNames = true
	case hasStar && glob.GetLiteralPrefix(prefix+suffix) == prefix+suffix:
		s.affixPatterns = append(s.affixPatterns, newAffixPattern(prefix, suffix))
	default:
		s.globPatterns = append(s.globPatterns, pattern)
	}
}
