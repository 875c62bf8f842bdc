package rawsocket

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/korimo/quoreg/internal/platform/prefetch"
)

// This fails when a release of Go renames a field that FindFootprints follows.
func TestFootprintsFindEveryPartOfAConnection(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	config := server.Client().Transport.(*http.Transport).TLSClientConfig
	conn, err := tls.Dial("tcp", server.Listener.Addr().String(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	input, output := FindFootprints(conn)
	distinct := map[prefetch.Region]bool{}
	for _, region := range slices.Concat(input[:], output[:]) {
		distinct[region] = true
	}
	delete(distinct, prefetch.Region{})
	const expectedCount = 6 // The connection, its input buffer, and two parts of each cipher.
	if len(distinct) != expectedCount {
		t.Errorf("FindFootprints = %v and %v, expected %d distinct regions", input, output, expectedCount)
	}
}
