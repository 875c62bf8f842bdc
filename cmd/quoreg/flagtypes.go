package main

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"github.com/korimo/quoreg/internal/network/hostport"
)

// listenAddress is a HOST:PORT to bind. An empty host means every interface, and port 0 an ephemeral port.
type listenAddress string

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *listenAddress) UnmarshalText(text []byte) error {
	host, port, err := hostport.Parse(string(text))
	*a = listenAddress(hostport.Format(host, port))
	return err
}

// dialAddress is the HOST:PORT of a server.
type dialAddress string

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *dialAddress) UnmarshalText(text []byte) error {
	address, err := hostport.NormalizeDialAddress(string(text))
	*a = dialAddress(address)
	return err
}

// addressList is a flag or a final positional argument that holds dial addresses, separated by commas or white space.
type addressList []string

// Decode implements kong.MapperValue.
func (l *addressList) Decode(decoder *kong.DecodeContext) error {
	token, err := decoder.Scan.PopValue("address")
	if err != nil {
		return err
	}
	tokens := []kong.Token{token}
	if decoder.Value.Flag == nil {
		tokens = append(tokens, decoder.Scan.PopWhile(kong.Token.IsValue)...)
	}
	for _, token := range tokens {
		for field := range strings.FieldsFuncSeq(token.String(), isAddressSeparator) {
			var address dialAddress
			if err := address.UnmarshalText([]byte(field)); err != nil {
				return err
			}
			*l = append(*l, string(address))
		}
	}
	if len(*l) == 0 {
		return errors.New("expected at least one HOST:PORT")
	}
	return nil
}

func isAddressSeparator(character rune) bool { return character == ',' || hostport.IsBlank(character) }

// byteCount is a size such as 1048576, 512MiB or 2GB.
type byteCount int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *byteCount) UnmarshalText(text []byte) error {
	count, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	// ParseBytes drops a comma, which is a decimal separator in many locales. It rounds 0.5 to 0, which means no limit.
	isMisread := bytes.ContainsRune(text, ',') || (count == 0 && bytes.ContainsAny(text, "123456789"))
	if err != nil || isMisread || count > math.MaxInt64 {
		return fmt.Errorf("invalid size %q: expected a number of bytes, such as 1048576, 512MiB or 1.5GB", text)
	}
	*c = byteCount(count)
	return nil
}

// timestamp is a time in RFC 3339 or in Unix microseconds.
type timestamp time.Time

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *timestamp) UnmarshalText(text []byte) error {
	// RFC 3339 also allows lower case, and a space in place of the T.
	normalized := strings.Replace(strings.ToUpper(strings.TrimSpace(string(text))), " ", "T", 1)
	if microseconds, err := strconv.ParseInt(normalized, 10, 64); err == nil {
		*t = timestamp(time.UnixMicro(microseconds))
		return nil
	}
	parsed, err := time.Parse(time.RFC3339, normalized)
	if err != nil {
		return fmt.Errorf("invalid time %q: expected RFC 3339, such as 2026-01-01T12:00:00.5Z, or Unix microseconds",
			text)
	}
	*t = timestamp(parsed)
	return nil
}

// longDuration is a duration of at least 0 that may begin with a whole number of days, such as 30s, 7d or 1d12h.
type longDuration time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *longDuration) UnmarshalText(text []byte) error {
	remainder, days := strings.ToLower(strings.TrimSpace(string(text))), uint64(0)
	var daysErr error
	if daysText, rest, hasDays := strings.Cut(remainder, "d"); hasDays {
		days, daysErr = strconv.ParseUint(daysText, 10, 16)
		remainder = cmp.Or(rest, "0")
	}
	duration, err := time.ParseDuration(remainder)
	*t = longDuration(time.Duration(days)*24*time.Hour + duration) // An overflow is negative.
	if daysErr != nil || err != nil || duration < 0 || *t < 0 {
		return fmt.Errorf("invalid duration %q: expected 0 or more, with a unit, such as 30s, 1h or 7d", text)
	}
	return nil
}

// positiveDuration is a longDuration above 0.
type positiveDuration time.Duration

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *positiveDuration) UnmarshalText(text []byte) error {
	if err := (*longDuration)(t).UnmarshalText(text); err != nil || *t == 0 {
		return fmt.Errorf(
			"invalid duration %q: expected a positive one with a unit, such as 500ms, 30s, 1h or 7d", text)
	}
	return nil
}

// keyword is a value of an enum tag, in any letter case.
type keyword string

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *keyword) UnmarshalText(text []byte) error {
	*k = keyword(strings.ToLower(strings.TrimSpace(string(text))))
	return nil
}

// rawArgument is a name or a value. It keeps bytes that are not UTF-8, which kong replaces in a plain string.
type rawArgument string

// Decode implements kong.MapperValue.
func (a *rawArgument) Decode(decoder *kong.DecodeContext) error {
	token, err := decoder.Scan.PopValue("string")
	*a = rawArgument(token.String())
	return err
}
