package main

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

var negativeNumberPattern = regexp.MustCompile(`^unknown flag -[0-9.]`)

// formatError returns the text of err for a terminal. Errors of libraries repeat paths and arguments without quoting,
// so it escapes unprintable characters and indents every line but the first. It omits repetitions of a line.
func formatError(err error) string {
	var escaped strings.Builder
	for _, character := range err.Error() {
		if character == '\n' || strconv.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return strings.Join(slices.Compact(strings.Split(escaped.String(), "\n")), "\n  ")
}

// explainParseError adds the remedy to an error of kong.
func explainParseError(err error) error {
	if message := negativeNumberPattern.FindString(err.Error()); message != "" {
		return newUsageError("%s; precede an argument that begins with a hyphen by --, as in: quoreg put NAME -- -33.9",
			message)
	}
	if parseError, ok := errors.AsType[*kong.ParseError](err); ok && parseError.Context != nil {
		if command := parseError.Context.Selected(); command != nil {
			return newUsageError("%w (see %s --help)", err, command.FullPath())
		}
	}
	return newUsageError("%w (expected a command and then its flags; see quoreg --help)", err)
}
