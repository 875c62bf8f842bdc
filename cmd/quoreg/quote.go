package main

import (
	"encoding/binary"
	"strconv"
	"strings"
	"unicode/utf8"
)

// quoteIfNeeded returns text as it is if it is printable and unambiguous in a column, and otherwise as a Go string
// literal, so that a name or value can neither add a row nor control the terminal.
func quoteIfNeeded(text string) string { return string(appendQuotedIfNeeded(nil, text)) }

func appendQuotedIfNeeded(output []byte, text string) []byte {
	if text == "" || text[0] == '"' || text != strings.TrimSpace(text) || !utf8.ValidString(text) ||
		strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return appendQuoted(output, text)
	}
	return append(output, text...)
}

// quotedByte is what strconv.Quote writes for a byte outside a multi-byte rune, padded to four little-endian bytes.
type quotedByte struct {
	padded       uint32
	paddingBytes int
}

var quotedBytes = func() (table [256]quotedByte) {
	for index := range table {
		var padded [4]byte
		literal := strconv.Quote(string([]byte{byte(index)}))
		length := copy(padded[:], literal[1:len(literal)-1])
		table[index] = quotedByte{padded: binary.LittleEndian.Uint32(padded[:]), paddingBytes: len(padded) - length}
	}
	return table
}()

// appendQuoted equals strconv.AppendQuote. A table replaces the branches on each byte, which binary data mispredicts.
func appendQuoted(output []byte, text string) []byte {
	output = append(output, '"')
	for index := 0; index < len(text); index++ {
		// A multi-byte rune begins with the bits 11xxxxxx 10xxxxxx.
		if index+1 < len(text) && (uint16(text[index])<<8|uint16(text[index+1]))&0xc0c0 == 0xc080 {
			if _, width := utf8.DecodeRuneInString(text[index:]); width > 1 {
				var buffer [len(`"\U0010ffff"`)]byte
				literal := strconv.AppendQuote(buffer[:0], text[index:index+width])
				output = append(output, literal[1:len(literal)-1]...)
				index += width - 1
				continue
			}
		}
		quoted := quotedBytes[text[index]]
		output = binary.LittleEndian.AppendUint32(output, quoted.padded)
		output = output[:len(output)-quoted.paddingBytes]
	}
	return append(output, '"')
}
