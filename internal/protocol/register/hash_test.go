package register_test

import (
	"testing"

	"github.com/korimo/quoreg/internal/protocol/register"
)

func TestHashTagSelectsHighBits(t *testing.T) {
	const shift = 64 - register.HashTagBits
	for name, expectedTag := range map[string]string{
		"driver/{lagos}/42": "lagos", "{a}": "a", "foo{{bar}}zap": "{bar", "foo{bar}{zap}": "bar", "}{a}": "a",
		"foo{}{bar}": "", "driver/42": "", "{": "", "a{b": "", "a}b{": "", "": "",
	} {
		if actual := string(register.FindHashTag([]byte(name))); actual != expectedTag {
			t.Errorf("FindHashTag(%q) = %q, expected %q", name, actual, expectedTag)
		}
		expected := register.HashNameString(name)
		if actual := (register.Hasher{}).HashNameString(name); actual != expected {
			t.Errorf("hash of %q without hash tags = %#x, expected %#x", name, actual, expected)
		}
		if expectedTag != "" {
			expected = register.HashNameString(expectedTag)>>shift<<shift | expected%(1<<shift)
		}
		if actual := (register.Hasher{UsesHashTags: true}).HashNameString(name); actual != expected {
			t.Errorf("hash of %q with hash tags = %#x, expected %#x", name, actual, expected)
		}
	}
}
