package acl

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/korimo/quoreg/internal/gateway/glob"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestAuthenticate(t *testing.T) {
	users, err := ParseUsers(fmt.Sprintf("# A comment.\r\n\r\n  USER analytics ON >First\t>Next +@READ \r\n"+
		"user ingest on #%X\nuser former off >First\nuser certificate on", sha256.Sum256([]byte("hashed"))))
	testkit.RequireNoError(t, err)
	for credentials, expected := range map[[2]string]bool{
		{"analytics", "First"}: true,
		{"analytics", "Next"}:  true,
		{"ingest", "hashed"}:   true,
		{"analytics", "first"}: false,
		{"Analytics", "First"}: false,
		{"ingest", "First"}:    false,
		{"former", "First"}:    false,
		{"certificate", ""}:    false,
		{"default", ""}:        false,
	} {
		if actual := users.Authenticate(credentials[0], credentials[1]) != nil; actual != expected {
			t.Errorf("Authenticate(%q) succeeded = %t, expected %t", credentials, actual, expected)
		}
	}
}

func TestCanAccessAgreesWithGlobMatching(t *testing.T) {
	for _, pattern := range strings.Fields(`* a a* *a a*a ab*ba a*b* a?* a\* [ab]*a 1234567* 12345678* 123456789*9`) {
		users, err := ParseUsers("user a on +get ~" + pattern)
		testkit.RequireNoError(t, err)
		const names = "a b aa ab ba a* aba abba 1234567 12345678 123456789 1234567899 1234567809"
		for _, name := range strings.Fields(names) {
			actual := users.Find("a").CanAccess(MustFindCommand("get"), name)
			if expected := glob.Match(pattern, name); actual != expected {
				t.Errorf("CanAccess(%q) with ~%s = %t, expected %t", name, pattern, actual, expected)
			}
		}
	}
}

func TestParseErrorsNameTheLineAndNoPassword(t *testing.T) {
	for text, expected := range map[string]string{
		"# Nothing.\n":            "no user is defined",
		"user a on\n\nuser a off": `line 3: user "a" is defined twice`,
		"secret":                  `line 1: expected "user NAME RULE..."`,
		"user >secret on":         `line 1: expected "user NAME RULE..."`,
		"user a +@all -sett":      `line 1: rule 2 of user "a": "-sett" names no command`,
		"user a +@all -@writes":   `"-@writes" names no command or category`,
		"user a -quoreg.set":      `"-quoreg.set" names no command`,
		"user a %X~driver/*":      "expected on, off",
		"user a (+get ~a":         `lacks its ")"`,
		"user a (>secret)":        "expected on, off",
		"user a >my secret":       `rule 2 of user "a": expected on, off`,
		"user a >my notsecret":    `rule 2 of user "a": expected on, off`,
		"user a <secret":          "does not have the password",
		"user a > secret":         "the password has 0 bytes",
		"user a #secret":          "64 hexadecimal digits",
		"user a ~":                "expected on, off",
	} {
		_, err := ParseUsers(text)
		if actual := fmt.Sprint(err); !strings.Contains(actual, expected) || strings.Contains(actual, "secret") {
			t.Errorf("ParseUsers(%q) = %v, expected an error with %q and without the password", text, err, expected)
		}
	}
}

func BenchmarkCanAccess(b *testing.B) {
	for _, rules := range []string{"allkeys", "~rider/* ~trip/* ~driver/*", "~driver/*/position", "~*/*/position"} {
		users, err := ParseUsers("user a on +get " + rules)
		testkit.RequireNoError(b, err)
		b.Run(rules, func(b *testing.B) {
			user, command := users.Find("a"), MustFindCommand("get")
			for b.Loop() {
				user.CanAccess(command, "driver/1234567/position")
			}
		})
	}
}

func TestWhiteSpaceAroundAPasswordIsOptional(t *testing.T) {
	for _, text := range []string{
		"blue tram \n", "blue tram\n   \n", "\tblue tram", "\nblue tram\r\n", "blue tram\u00a0", "blue tram\u200b\n",
	} {
		users, err := ParsePassword(text)
		testkit.RequireNoError(t, err)
		for password, expected := range map[string]bool{
			"blue tram": true, strings.TrimRight(text, "\r\n"): true,
			"bluetram": false, "blue tram  ": false, "": false,
		} {
			if actual := users.Authenticate(DefaultUsername, password) != nil; actual != expected {
				t.Errorf("text %q: password %q is accepted = %t, expected %t", text, password, actual, expected)
			}
		}
	}
	if _, err := ParsePassword(" \n"); err == nil {
		t.Error("ParsePassword accepted white space alone, expected an error")
	}
}
