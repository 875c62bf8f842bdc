package resp

import "strconv"

// Version is the protocol version that a connection selected with HELLO.
type Version uint8

// Supported protocol versions.
const (
	Version2 Version = 2
	Version3 Version = 3
)

// OK is the encoded reply of a successful command without a result.
const OK = "+OK\r\n"

func appendHeader(buffer []byte, marker byte, number int) []byte {
	switch digits := uint(number); { // Most numbers are short, for which strconv is slower.
	case digits < 10:
		return append(buffer, marker, '0'+byte(digits), '\r', '\n')
	case digits < 100:
		return append(buffer, marker, '0'+byte(digits/10), '0'+byte(digits%10), '\r', '\n')
	case digits < 1000:
		return append(buffer, marker, '0'+byte(digits/100), '0'+byte(digits/10%10), '0'+byte(digits%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(buffer, marker), int64(number), 10), '\r', '\n')
}

// AppendInteger appends an integer.
func AppendInteger(buffer []byte, number int) []byte { return appendHeader(buffer, ':', number) }

// AppendArrayHeader starts an array. The caller appends elementCount elements.
func AppendArrayHeader(buffer []byte, elementCount int) []byte {
	return appendHeader(buffer, '*', elementCount)
}

// AppendBulkHeader starts a binary-safe string. The caller appends length bytes and CRLF.
func AppendBulkHeader(buffer []byte, length int) []byte { return appendHeader(buffer, '$', length) }

// AppendBulk appends a binary-safe string.
func AppendBulk[Text string | []byte](buffer []byte, text Text) []byte {
	return append(append(appendHeader(buffer, '$', len(text)), text...), '\r', '\n')
}

// AppendBulkArray appends an array of strings, which is also the encoding of a command.
func AppendBulkArray(buffer []byte, elements ...string) []byte {
	return AppendBulks(AppendArrayHeader(buffer, len(elements)), elements...)
}

// AppendBulks appends each of elements as a binary-safe string.
func AppendBulks(buffer []byte, elements ...string) []byte {
	for _, element := range elements {
		buffer = AppendBulk(buffer, element)
	}
	return buffer
}

// AppendError appends an error. Control characters in message become spaces, so that it cannot end the reply early.
func AppendError(buffer []byte, message string) []byte {
	buffer = append(buffer, '-')
	for _, character := range []byte(message) {
		buffer = append(buffer, max(character, ' '))
	}
	return append(buffer, '\r', '\n')
}

// AppendNull appends the reply for an absent value.
func (v Version) AppendNull(buffer []byte) []byte {
	if v == Version3 {
		return append(buffer, "_\r\n"...)
	}
	return append(buffer, "$-1\r\n"...)
}

// AppendMapHeader starts a map, which is a flat array in RESP2. The caller appends pairCount keys and values.
func (v Version) AppendMapHeader(buffer []byte, pairCount int) []byte {
	if v == Version3 {
		return appendHeader(buffer, '%', pairCount)
	}
	return AppendArrayHeader(buffer, 2*pairCount)
}

// AppendPushHeader starts a message of a subscription, which is an array in RESP2.
func (v Version) AppendPushHeader(buffer []byte, elementCount int) []byte {
	if v == Version3 {
		return appendHeader(buffer, '>', elementCount)
	}
	return AppendArrayHeader(buffer, elementCount)
}

// AppendText appends text that a terminal client prints without escaping.
func (v Version) AppendText(buffer []byte, text string) []byte {
	if v == Version3 {
		const format = "txt:"
		return append(appendHeader(buffer, '=', len(format)+len(text)), format+text+"\r\n"...)
	}
	return AppendBulk(buffer, text)
}
