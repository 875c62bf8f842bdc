package main

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"unicode/utf8"
)

func TestAppendQuotedEqualsStrconv(t *testing.T) {
	checkText := func(text string) {
		if actual, expected := string(appendQuoted([]byte("prefix"), text)),
			"prefix"+strconv.Quote(text); actual != expected {
			t.Fatalf("appendQuoted(%x) = %s, expected %s", text, actual, expected)
		}
	}
	for codePoint := range utf8.MaxRune + 1 {
		checkText(string(codePoint))
	}
	random := rand.NewChaCha8([32]byte{})
	for index := range 1 << 16 {
		checkText(string([]byte{byte(index >> 8), byte(index)}))
		value := make([]byte, index%100)
		_, _ = random.Read(value) // It never fails.
		checkText(string(value))
	}
}
