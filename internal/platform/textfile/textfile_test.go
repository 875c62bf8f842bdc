package textfile

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF35ReadDecodesText(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for content, expected := range map[string]string{
		"ab\r\n":                 "ab\r\n",
		"a\xe4":                  "a\xe4",
		"\ufeffa\n\ufeffb":       "a\nb",
		"\xff\xfea\x00\xe4\x00":  "aä",
		"\xfe\xff\x00a\x00\xe4":  "aä",
		"a\x00b\x00":             "",
		"\xff\xfea\x00b\x00\x0a": "",
	} {
		testkit.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		if actual, err := Read(path); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("Read of %q = %q, %v, expected %q", content, actual, err, expected)
		}
	}
}

func TestWatchReportsEachStableChangeOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	synctest.Test(t, func(t *testing.T) {
		var actual []string
		go Watch(t.Context(), path, "old", func(text string, _ error) { actual = append(actual, text) })
		for _, text := range []string{"old", "old", "ne", "new", "new", "new", "old", "old"} {
			testkit.RequireNoError(t, os.WriteFile(path, []byte(text), 0o600))
			time.Sleep(pollInterval)
			synctest.Wait()
		}
		if expected := []string{"new", "old"}; !slices.Equal(actual, expected) {
			t.Errorf("Watch reported %q, expected %q", actual, expected)
		}
	})
}
