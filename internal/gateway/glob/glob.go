// Package glob matches names against the patterns of Redis.
package glob

import "strings"

// GetLiteralPrefix returns a prefix of every name that pattern matches.
func GetLiteralPrefix(pattern string) string {
	if index := strings.IndexAny(pattern, `*?[\`); index >= 0 {
		return pattern[:index]
	}
	return pattern
}

// Match implements Redis patterns in O(len(pattern) * len(name)). They differ from those of path.Match: they
// match bytes, "/" is not special, and no pattern is malformed.
func Match(pattern, name string) bool {
	var hasStar bool
	var patternAfterStar, nameAfterStar string
	for name != "" && pattern != "*" {
		if strings.HasPrefix(pattern, "*") {
			pattern = pattern[1:]
			hasStar, patternAfterStar, nameAfterStar = true, pattern, name
		} else if rest, isMatch := matchElement(pattern, name[0]); isMatch {
			pattern, name = rest, name[1:]
		} else if hasStar {
			nameAfterStar = nameAfterStar[1:]
			pattern, name = patternAfterStar, nameAfterStar
		} else {
			return false
		}
	}
	return strings.TrimLeft(pattern, "*") == ""
}

// matchElement matches character against the first element of pattern, and returns the other elements.
func matchElement(pattern string, character byte) (rest string, isMatch bool) {
	switch {
	case pattern == "":
		return "", false
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], character)
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == character
	}
	return pattern[1:], pattern[0] == character
}

func matchClass(pattern string, character byte) (rest string, isMatch bool) {
	pattern, isNegated := strings.CutPrefix(pattern, "^")
	for pattern != "" && pattern[0] != ']' {
		low, high, encodedBytes := pattern[0], pattern[0], 1
		if pattern[0] == '\\' && len(pattern) > 1 {
			low, high, encodedBytes = pattern[1], pattern[1], 2
		} else if len(pattern) > 2 && pattern[1] == '-' {
			low, high, encodedBytes = min(pattern[0], pattern[2]), max(pattern[0], pattern[2]), 3
		}
		isMatch = isMatch || (low <= character && character <= high)
		pattern = pattern[encodedBytes:]
	}
	return strings.TrimPrefix(pattern, "]"), isMatch != isNegated
}
