package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/admin/jsonlines"
	"github.com/korimo/quoreg/internal/protocol/register"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

func TestF131OutputOfAFailedScanIsNoValidInputOfImport(t *testing.T) {
	defer func(stdout *os.File) { os.Stdout = stdout }(os.Stdout)
	for scanErr, expected := range map[error]error{nil: nil, register.ErrUnavailable: register.ErrInvalidArgument} {
		output, err := os.Create(filepath.Join(t.TempDir(), "stdout"))
		testkit.RequireNoError(t, err)
		defer output.Close()
		os.Stdout = output
		source := func(_ context.Context, visit bulk.Visitor, _ func(float64)) error {
			return cmp.Or(visit(bulk.Record{Name: []byte("a"), Value: []byte("1")}), scanErr)
		}
		if err := printRecords(t.Context(), source, true); !errors.Is(err, scanErr) {
			t.Fatalf("printRecords = %v, expected %v", err, scanErr)
		}
		content, err := os.ReadFile(output.Name())
		testkit.RequireNoError(t, err)
		err = jsonlines.Decode(bytes.NewReader(content), func(bulk.Record) error { return nil })
		if !errors.Is(err, expected) {
			t.Errorf("Decode(%q) = %v, expected %v", content, err, expected)
		}
	}
}
