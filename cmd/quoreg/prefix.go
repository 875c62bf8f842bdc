package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"
)

// quotingFlags is embedded by the commands that take a prefix which usage has printed.
type quotingFlags struct {
	Quoted bool `env:"-" help:"The prefix is in double quotes with escapes, as usage prints one that is not printable."`
}

func (f quotingFlags) parsePrefix(argument rawArgument) (string, error) {
	if !f.Quoted {
		return string(argument), nil
	}
	text, err := strconv.Unquote(string(argument))
	if err != nil {
		return "", newUsageError(`--quoted: the prefix is %s, expected one such as '"\x00id/"'`, argument)
	}
	return text, nil
}

// jsonPrefix is a prefix in JSON, whose strings can hold only UTF-8.
type jsonPrefix struct {
	Prefix       *string `json:"prefix,omitempty"`
	PrefixBase64 []byte  `json:"prefix_base64,omitempty"`
}

func newJSONPrefix(text string) jsonPrefix {
	if utf8.ValidString(text) {
		return jsonPrefix{Prefix: &text}
	}
	return jsonPrefix{PrefixBase64: []byte(text)}
}

func (p jsonPrefix) getText() string {
	if p.Prefix != nil {
		return *p.Prefix
	}
	return string(p.PrefixBase64)
}

// printPatternHint addresses users who expect the patterns of Redis.
func printPatternHint(output io.Writer, text string) {
	if strings.HasSuffix(text, "*") {
		fmt.Fprintf(output, "The * in %q is a literal character, not a wildcard.\n", text)
	}
}
