package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/korimo/quoreg/internal/client/coordinator"
	"github.com/korimo/quoreg/internal/protocol/abd"
	"github.com/korimo/quoreg/internal/protocol/register"
)

// These errors have the texts of Valkey.
var (
	errSyntax     = errors.New("syntax error")
	errNotInteger = errors.New("value is not an integer or out of range")
)

// writeArguments holds what a data command specifies besides its names.
type writeArguments struct {
	value     []byte
	timestamp uint64
	expiry    abd.Expiry
}

// timeFormat is the meaning of the argument that gives a value its expiry.
type timeFormat struct {
	unitMilliseconds int64
	isRelative       bool
}

var (
	relativeSeconds      = timeFormat{unitMilliseconds: 1000, isRelative: true}
	relativeMilliseconds = timeFormat{unitMilliseconds: 1, isRelative: true}
)

// setOption describes an option of Valkey's SET. Different options of one group exclude each other.
type setOption struct {
	name        string
	group       optionGroup
	hasArgument bool
	format      timeFormat // format is zero for an option that is refused.
}

type optionGroup uint8

const (
	groupExpiry optionGroup = iota
	groupCondition
	groupReply
	groupCount
)

var setOptions = []setOption{
	{name: "EX", group: groupExpiry, hasArgument: true, format: relativeSeconds},
	{name: "PX", group: groupExpiry, hasArgument: true, format: relativeMilliseconds},
	{name: "EXAT", group: groupExpiry, hasArgument: true, format: timeFormat{unitMilliseconds: 1000}},
	{name: "PXAT", group: groupExpiry, hasArgument: true, format: timeFormat{unitMilliseconds: 1}},
	{name: "KEEPTTL", group: groupExpiry},
	{name: "NX", group: groupCondition},
	{name: "XX", group: groupCondition},
	{name: "IFEQ", group: groupCondition, hasArgument: true},
	{name: "IFNE", group: groupCondition, hasArgument: true},
	{name: "GET", group: groupReply},
}

// parseArguments requires a write with a valid number of arguments, and a zero parsed.
func (s *commandSpec) parseArguments(arguments [][]byte, parsed *writeArguments) (err error) {
	switch {
	case s.kind.IsTimestamped():
		return s.parseTimestampedArguments(arguments, parsed)
	case s.kind != coordinator.KindPut:
	case len(arguments) == 2:
		parsed.value = arguments[1]
	case s.ttlFormat.isRelative:
		parsed.value = arguments[2]
		parsed.expiry, err = s.parseExpiry(arguments[1], s.ttlFormat)
	case s.name == "set":
		parsed.value = arguments[1]
		parsed.expiry, err = s.parseOptions(arguments[2:])
	case len(arguments)%2 != 0:
		err = newArgumentCountError(s)
	default:
		err = errMultipleNames
	}
	return err
}

func (s *commandSpec) parseTimestampedArguments(arguments [][]byte, parsed *writeArguments) (err error) {
	parsed.timestamp, err = parseTimestamp(arguments[1])
	if err != nil || s.kind == coordinator.KindDeleteAt {
		return err
	}
	parsed.value = arguments[2]
	if len(arguments) > 3 {
		parsed.expiry, err = s.parseOptions(arguments[3:])
		parsed.expiry = parsed.expiry.CountFrom(parsed.timestamp)
	}
	return err
}

// parseTimestamp leaves the upper bound to the coordinator, which knows the clocks of the members.
func parseTimestamp(text []byte) (uint64, error) {
	timestamp, err := strconv.ParseUint(string(text), 10, 63)
	if err != nil || timestamp < abd.MinTimestamp {
		return 0, fmt.Errorf("%w: timestamp %.64q, expected a time since 2001 as an integer of Unix microseconds",
			register.ErrInvalidArgument, text)
	}
	return timestamp, nil
}

// parseOptions takes at least one argument after the value. As in Valkey, a syntax error precedes any other, and a
// repeated option replaces the earlier one.
func (s *commandSpec) parseOptions(arguments [][]byte) (abd.Expiry, error) {
	var selected [groupCount]*setOption
	var timeText []byte
	for index := 0; index < len(arguments); index++ {
		option := findSetOption(arguments[index])
		if option == nil || (selected[option.group] != nil && selected[option.group] != option) ||
			(option.hasArgument && index+1 == len(arguments)) {
			return 0, errSyntax
		}
		selected[option.group] = option
		if option.hasArgument {
			index++
		}
		if option.group == groupExpiry {
			timeText = arguments[index]
		}
	}
	for _, option := range selected {
		if option != nil && option.format == (timeFormat{}) {
			return 0, refuseSetOption(s, option.name)
		}
	}
	return s.parseExpiry(timeText, selected[groupExpiry].format)
}

func findSetOption(name []byte) *setOption {
	for index := range setOptions {
		if isKeyword(name, setOptions[index].name) {
			return &setOptions[index]
		}
	}
	return nil
}

// isKeyword ignores the case of ASCII letters. Equal lengths exclude the other letters that fold to those.
func isKeyword(text []byte, keyword string) bool {
	return len(text) == len(keyword) && bytes.EqualFold(text, []byte(keyword))
}

// parseExpiry accepts the times that Valkey does: those whose deadline fits 63 bits of Unix milliseconds.
func (s *commandSpec) parseExpiry(text []byte, format timeFormat) (abd.Expiry, error) {
	count, isValid := parseInteger(text)
	if !isValid {
		return 0, errNotInteger
	}
	milliseconds := count * format.unitMilliseconds
	if count <= 0 || count > math.MaxInt64/format.unitMilliseconds || (format.isRelative &&
		milliseconds > math.MaxInt64/2 && milliseconds > math.MaxInt64-int64(readWallClock()/1000)) {
		return 0, fmt.Errorf("invalid expire time in '%s' command", s.name)
	}
	microseconds := min(uint64(milliseconds), register.MaxDeadline/1000) * 1000
	if format.isRelative {
		return abd.ExpireAfter(microseconds), nil
	}
	return abd.ExpireAt(max(microseconds, abd.MinTimestamp)), nil
}

// parseInteger accepts only the canonical form, without a plus sign or leading zeros.
func parseInteger(text []byte) (number int64, isValid bool) {
	var digits [20]byte
	number, err := strconv.ParseInt(string(text), 10, 64)
	return number, err == nil && bytes.Equal(text, strconv.AppendInt(digits[:0], number, 10))
}
