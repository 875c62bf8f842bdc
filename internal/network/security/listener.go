package security

import (
	"errors"
	"fmt"
	"net"
)

// ErrUnprotectedListener is matched by the error of Listen for an address that needs authentication.
var ErrUnprotectedListener = errors.New("refusing to serve a non-loopback address without authentication")

// Listen binds address. Unless allowNonLoopback is set, because peers are authenticated or the operator passed
// --insecure, it refuses an address that does not resolve to loopback, before it binds anything.
func Listen(address string, allowNonLoopback bool) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("resolve listen address %q: %w", address, err)
	}
	if !allowNonLoopback && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("listen address %q: %w; set --tls-cert, --tls-key and --tls-ca, or pass --insecure",
			address, ErrUnprotectedListener)
	}
	return net.Listen("tcp", resolved.String())
}
