package acl

import (
	"encoding/binary"
	"strings"
)

const headBytes = 8

// affixPattern is a pattern of the form "prefix*suffix". It is matched against every name of every command, so its
// first headBytes are compared as one integer.
type affixPattern struct {
	head, headMask     uint64
	prefixTail, suffix string // prefixTail is the part of the prefix after head.
	minNameBytes       int
}

func newAffixPattern(prefix, suffix string) affixPattern {
	headLength := min(len(prefix), headBytes)
	return affixPattern{
		head: loadHead(prefix), headMask: 1<<(8*headLength) - 1,
		prefixTail: prefix[headLength:], suffix: suffix, minNameBytes: len(prefix) + len(suffix),
	}
}

// loadHead returns the first headBytes of text, padded with zeros.
func loadHead(text string) uint64 {
	if len(text) >= headBytes {
		return binary.LittleEndian.Uint64([]byte(text[:headBytes]))
	}
	var padded [headBytes]byte
	copy(padded[:], text)
	return binary.LittleEndian.Uint64(padded[:])
}

// matchRest reports whether p matches name, given that their heads match.
func (p *affixPattern) matchRest(name string) bool {
	return len(name) >= p.minNameBytes &&
		(p.prefixTail == "" || strings.HasPrefix(name[headBytes:], p.prefixTail)) &&
		(p.suffix == "" || strings.HasSuffix(name, p.suffix))
}
