// Package architecture_test compares docs/architecture.md with the code.
package architecture_test

import (
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const (
	modulePath     = "github.com/korimo/quoreg"
	internalPrefix = modulePath + "/internal/"
)

// listImports returns the internal packages that rootPackage links, each with the internal packages that it imports.
// The paths are relative to internalPrefix.
func listImports(t *testing.T, rootPackage string) map[string][]string {
	t.Helper()
	command := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, rootPackage)
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%v: %v", command, err)
	}
	imports := make(map[string][]string)
	for line := range strings.Lines(string(output)) {
		if !strings.HasPrefix(line, internalPrefix) {
			continue
		}
		var paths []string
		for path := range strings.FieldsSeq(line) {
			if relativePath, isInternal := strings.CutPrefix(path, internalPrefix); isInternal {
				paths = append(paths, relativePath)
			}
		}
		imports[paths[0]] = paths[1:]
	}
	return imports
}

func getLayer(packagePath string) string {
	layer, _, _ := strings.Cut(packagePath, "/")
	return layer
}

// readDocumentedImports returns the table of layers as a set of strings such as "client -> network".
func readDocumentedImports(t *testing.T) map[string]bool {
	t.Helper()
	page, err := os.ReadFile("../../docs/architecture.md")
	if err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(string(page), "| Layer | Imports |")
	table, _, _ = strings.Cut(table, "\n\n")
	documented := make(map[string]bool)
	for _, row := range regexp.MustCompile("(?m)^\\| `(\\w+)` \\|([^|]*)").FindAllStringSubmatch(table, -1) {
		for imported := range strings.FieldsSeq(row[2]) {
			documented[row[1]+" -> "+strings.Trim(imported, "`,")] = true
		}
	}
	return documented
}

func TestLayerTableMatchesImports(t *testing.T) {
	actual := make(map[string]bool)
	for path, imports := range listImports(t, modulePath+"/cmd/quoreg") {
		for _, imported := range imports {
			if getLayer(imported) != getLayer(path) {
				actual[getLayer(path)+" -> "+getLayer(imported)] = true
			}
		}
	}
	if expected := readDocumentedImports(t); !maps.Equal(actual, expected) {
		t.Errorf("imports between layers = %q, expected those of docs/architecture.md: %q",
			slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
}

func TestClientLinksNoServerCode(t *testing.T) {
	layers := make(map[string]bool)
	for path := range listImports(t, modulePath) {
		layers[getLayer(path)] = true
	}
	expected := []string{"client", "network", "pacing", "platform", "protocol"}
	if actual := slices.Sorted(maps.Keys(layers)); !slices.Equal(actual, expected) {
		t.Errorf("layers linked by package quoreg = %q, expected %q", actual, expected)
	}
}
