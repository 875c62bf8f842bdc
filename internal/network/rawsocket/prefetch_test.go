package rawsocket

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

// A release of Go that renames the fields of crypto/tls would otherwise only make gateways slower.
func TestHandshakeLocatesBothCiphers(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	testkit.RequireNoError(t, err)
	defer conn.Close()
	stream := NewStream(conn, ChunkBytes)
	_, err = stream.Handshake(t.Context(), func(inner net.Conn) *tls.Conn {
		return tls.Client(inner, &tls.Config{InsecureSkipVerify: true})
	})
	testkit.RequireNoError(t, err)
	for depth := range maxCipherDepth {
		read, write := stream.readCipher[depth], stream.writeCipher[depth]
		if read.byteCount == 0 || write.byteCount == 0 || read.address == write.address {
			t.Errorf("depth=%d: got the ranges %v and %v, expected two different objects", depth, read, write)
		}
	}
}
