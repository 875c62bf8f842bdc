// Package textfile reads configuration files as editors and shells write them.
package textfile

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/korimo/quoreg/internal/platform"
)

const pollInterval = 250 * time.Millisecond

// pipeContext ends the reads of pipes, which wait for a writer without a limit.
var pipeContext, cancelPipeContext = context.WithCancelCause(context.Background())

// CancelPipeReads makes every current and later read of a pipe fail with cause. It is for a process that is stopping.
func CancelPipeReads(cause error) { cancelPipeContext(cause) }

func readContent(path string) ([]byte, error) {
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() {
		return os.ReadFile(path)
	}
	return platform.RunCancelable(pipeContext, func() ([]byte, error) { return os.ReadFile(path) })
}

// Read returns the content of path without byte order marks, of which a concatenation of files has several. It decodes
// UTF-16 that begins with a mark. UTF-16 without one is recognized by its NUL bytes, and is an error.
func Read(path string) (string, error) {
	content, err := readContent(path)
	if err != nil {
		return "", err
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	// A line that was appended to UTF-16 in another encoding leaves an incomplete code unit.
	isMixed := bytes.ContainsRune(content, 0) && len(content)%2 != 0
	if err != nil || isMixed || bytes.ContainsRune(decoded, 0) {
		return "", fmt.Errorf("%q is not a text file: expected UTF-8, or UTF-16 with a byte order mark", path)
	}
	return strings.ReplaceAll(string(decoded), "\ufeff", ""), nil
}

// Watch polls path until ctx ends, and calls handleChange with each result of Read that differs from the previous one,
// which at first is initialText. A result counts only when two consecutive polls agree, so that a file that is being
// written is not used. A pipe can be read only once, and is not watched.
func Watch(ctx context.Context, path, initialText string, handleChange func(text string, err error)) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return
	}
	type readResult struct {
		text      string
		hasFailed bool
	}
	reported := readResult{text: initialText}
	previous := reported
	for ticks := time.Tick(pollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		text, err := Read(path)
		current := readResult{text: text, hasFailed: err != nil}
		if current == previous && current != reported {
			reported = current
			handleChange(text, err)
		}
		previous = current
	}
}
