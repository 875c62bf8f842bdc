package rawsocket

import (
	"crypto/tls"
	"reflect"
	"unsafe"

	"github.com/korimo/quoreg/internal/platform/prefetch"
)

// maxCipherDepth is the number of objects of one cipher of crypto/tls: a wrapper for the nonce, and the keys.
const maxCipherDepth = 2

type memoryRange struct {
	address   unsafe.Pointer
	byteCount int
}

// cipherMemory locates the cipher of one direction. It serves only prefetches, so it may be empty or out of date.
type cipherMemory [maxCipherDepth]memoryRange

// locateCipher follows the pointers of conn to the cipher of its field "in" or "out". It reads no key.
func locateCipher(conn *tls.Conn, direction string) (located cipherMemory) {
	value := reflect.ValueOf(conn)
	for index, name := range [...]string{direction, "cipher", "aead"} {
		if value = reflect.Indirect(value); value.Kind() != reflect.Struct {
			break
		}
		if value = value.FieldByName(name); value.Kind() == reflect.Interface {
			value = value.Elem()
		}
		if index > 0 && value.Kind() == reflect.Pointer {
			located[index-1] = memoryRange{value.UnsafePointer(), int(value.Type().Elem().Size())}
		}
	}
	return located
}

func (m *cipherMemory) prefetch() {
	for _, part := range m {
		prefetch.Range(part.address, part.byteCount)
	}
}

// Prefetch loads the state of TLS for a Read, a Write or both. A server with many connections finds it in no cache,
// and crypto/tls would load it through a chain of pointers, one miss at a time.
func (s *Stream) Prefetch(willRead, willWrite bool) {
	if s.tlsConn == nil {
		return
	}
	prefetch.Value(s.tlsConn)
	if willRead {
		s.readCipher.prefetch()
	}
	if willWrite {
		s.writeCipher.prefetch()
	}
}
