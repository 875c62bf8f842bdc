package pubsub

import (
	"fmt"
	"strings"

	"github.com/korimo/quoreg/internal/client/watch"
	"github.com/korimo/quoreg/internal/gateway/glob"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// A channel is a family, a colon, and a name or the type of a change.
const (
	watchFamily    = "__watch__" // By itself, it is the channel of snapshot and synced.
	keyspaceFamily = "__keyspace@0__"
	keyeventFamily = "__keyevent@0__"
)

const expectedChannels = "expected " + watchFamily + ":NAME, " + keyspaceFamily + ":NAME or " +
	keyeventFamily + ":set|del|expired"

// changeType is the type of a change, as a bit of a set.
type changeType uint8

const (
	changeSet changeType = 1 << iota
	changeDelete
	changeExpiry
)

var changeTypes = []changeType{changeSet, changeDelete, changeExpiry}

// String returns the name that Redis gives to the type.
func (t changeType) String() string {
	switch t {
	case changeSet:
		return "set"
	case changeDelete:
		return "del"
	default:
		return "expired"
	}
}

// topic describes which changes a channel or a pattern selects, and which messages they cause. The zero value selects
// none.
type topic struct {
	hasValues     bool       // hasValues selects the messages of watchFamily, which begin with a snapshot.
	hasKeyspace   bool       // hasKeyspace selects those of keyspaceFamily.
	keyeventTypes changeType // keyeventTypes selects those of keyeventFamily, for every name.
	// name is the only name of the first two families. If it is empty, namePattern selects their names.
	name, namePattern string
}

// getPrefix returns a prefix of all names that t selects. It is empty if t.name is not.
func (t topic) getPrefix() string {
	if t.keyeventTypes != 0 {
		return ""
	}
	return glob.GetLiteralPrefix(t.namePattern)
}

// getSelector returns a selector that covers t.
func (t topic) getSelector() watch.Selector {
	if t.name != "" {
		return watch.Selector{Name: t.name}
	}
	prefix := t.getPrefix()
	return watch.Selector{Name: prefix, IsPrefix: prefix == "" || prefix != t.namePattern}
}

func parseChannel(channel string) (topic, error) {
	family, suffix, _ := strings.Cut(channel, ":")
	switch {
	case channel == watchFamily:
		return topic{}, nil
	case family == keyeventFamily:
		for _, candidate := range changeTypes {
			if suffix == candidate.String() {
				return topic{keyeventTypes: candidate}, nil
			}
		}
	case family == watchFamily || family == keyspaceFamily:
		if err := register.ValidateNameLength(len(suffix)); err != nil {
			return topic{}, fmt.Errorf("cannot subscribe to the channel %.128q: %w", channel, err)
		}
		return topic{hasValues: family == watchFamily, hasKeyspace: family == keyspaceFamily, name: suffix}, nil
	}
	return topic{}, newRefusal("channel", channel, family)
}

// parsePattern matches the part of pattern before its first colon against the families, and the rest against names. So
// __keyspace@*__:driver/* has the prefix driver/, although its first star could also cover a part of a name.
func parsePattern(pattern string) (topic, error) {
	if len(pattern) > maxPatternBytes {
		return topic{}, fmt.Errorf("cannot subscribe to the pattern %.128q: it has %d bytes, the limit is %d",
			pattern, len(pattern), maxPatternBytes)
	}
	familyPattern, namePattern, hasColon := strings.Cut(pattern, ":")
	if !hasColon && strings.HasSuffix(pattern, "*") {
		namePattern = "*"
	}
	parsed := topic{
		// A pattern such as * comes from an application for Redis, which expects no snapshot.
		hasValues:   strings.HasPrefix(pattern, watchFamily) && glob.Match(familyPattern, watchFamily),
		hasKeyspace: glob.Match(familyPattern, keyspaceFamily),
		namePattern: namePattern,
	}
	for _, candidate := range changeTypes {
		if glob.Match(familyPattern, keyeventFamily) && glob.Match(namePattern, candidate.String()) {
			parsed.keyeventTypes |= candidate
		}
	}
	if !parsed.hasValues && !parsed.hasKeyspace && parsed.keyeventTypes == 0 {
		return topic{}, newRefusal("pattern", pattern, familyPattern)
	}
	// A name is not empty, so the check also refuses an empty namePattern.
	if prefix := parsed.getPrefix(); prefix != "" || namePattern == "" {
		if err := register.ValidateNameLength(len(prefix)); err != nil {
			return topic{}, fmt.Errorf("cannot subscribe to the pattern %.128q: %w", pattern, err)
		}
	}
	return parsed, nil
}

// newRefusal explains why no message can match text, which is a channel or a pattern.
func newRefusal(noun, text, familyPattern string) error {
	reason := "there is no PUBLISH, so only changes of names have channels"
	switch {
	case glob.Match(familyPattern, keyeventFamily):
		reason = "the only events are set, del and expired"
	case strings.HasPrefix(text, "__keyspace@"), strings.HasPrefix(text, "__keyevent@"):
		reason = "only database 0 exists"
	}
	return fmt.Errorf("cannot subscribe to the %s %.128q: %s; %s", noun, text, reason, expectedChannels)
}
