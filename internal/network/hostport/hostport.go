// Package hostport parses the HOST:PORT addresses that users type.
package hostport

import (
	"fmt"
	"math"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"unicode"
)

var hostNamePattern = regexp.MustCompile(`^[a-zA-Z0-9_.-]*$`)

// Parse returns the host, in canonical form, and the port of text. The host may be empty and the port zero.
func Parse(text string) (host string, port int, err error) {
	host, portText, err := net.SplitHostPort(strings.TrimFunc(text, IsBlank))
	if err != nil {
		return "", 0, fmt.Errorf("invalid address %q: expected HOST:PORT, such as 127.0.0.1:7400 or [::1]:7400", text)
	}
	portNumber, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return "", 0, fmt.Errorf("invalid address %q: port %q is not a number up to %d", text, portText, math.MaxUint16)
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip.String(), int(portNumber), nil
	}
	if !IsHostName(host) {
		return "", 0, fmt.Errorf("invalid address %q: %q is neither an IP address nor a host name", text, host)
	}
	return strings.ToLower(host), int(portNumber), nil
}

// Format is the inverse of Parse.
func Format(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// NormalizeDialAddress returns the canonical form of text, which must name one host and one port.
func NormalizeDialAddress(text string) (string, error) {
	host, port, err := Parse(text)
	if err != nil {
		return "", err
	}
	if IsWildcardHost(host) || port == 0 {
		return "", fmt.Errorf("invalid address %q: expected a specific host and a port from 1 to %d",
			text, math.MaxUint16)
	}
	return Format(host, port), nil
}

// IsWildcardHost reports whether a listener on host binds every interface.
func IsWildcardHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// IsHostName reports whether text has only the characters of a host name.
func IsHostName(text string) bool { return hostNamePattern.MatchString(text) }

// IsBlank reports whether character is white space or the byte order mark with which some editors begin a file.
func IsBlank(character rune) bool { return unicode.IsSpace(character) || character == '\ufeff' }
