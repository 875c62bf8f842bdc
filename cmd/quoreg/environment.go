package main

import (
	"fmt"
	"os"
	"reflect"
	"regexp"
	"strings"

	"github.com/alecthomas/kong"
)

// securityFlagPattern matches the names of the flags that configure authentication or TLS.
var securityFlagPattern = regexp.MustCompile(`(^|-)(password|users?|username|ca|cert|key|server-name)(-file)?$`)

// trimEnvironment removes the line ending that an environment file with CRLF leaves on each QUOREG_ variable.
func trimEnvironment() error {
	for _, variable := range os.Environ() {
		if name, value, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "QUOREG_") {
			if err := os.Setenv(name, strings.TrimRight(value, "\r\n")); err != nil {
				return fmt.Errorf("set %q: %w", name, err)
			}
		}
	}
	return nil
}

// BeforeReset is called by kong before it reads the environment. It removes the variable of each flag on the command
// line, because kong would reject an invalid value even though the flag replaces it.
func (*commandLine) BeforeReset(parsed *kong.Context) error {
	for _, element := range parsed.Path {
		if element.Flag == nil {
			continue
		}
		for _, name := range element.Flag.Envs {
			if err := os.Unsetenv(name); err != nil {
				return fmt.Errorf("unset %q: %w", name, err)
			}
		}
	}
	return nil
}

// AfterApply is called by kong after parsing. It rejects a security setting that is present and empty, so that a
// missing secret cannot turn authentication or TLS off.
func (*commandLine) AfterApply(parsed *kong.Context) error {
	for _, flag := range parsed.Flags() {
		value := reflect.Indirect(flag.Target)
		if flag.Set && value.Kind() == reflect.String && value.IsZero() && securityFlagPattern.MatchString(flag.Name) {
			return newEmptySettingError(flag)
		}
	}
	return nil
}

func newEmptySettingError(flag *kong.Flag) error {
	subject := flag.Name
	if flag.PlaceHolder == "PATH" {
		subject = "path"
	}
	return fmt.Errorf("%s is set, but the %s has 0 bytes; give it a value or remove it",
		strings.Join(append([]string{"--" + flag.Name}, flag.Envs...), " or "), subject)
}
