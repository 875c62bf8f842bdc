package main

import (
	"context"
	"os"
	"syscall"
	"testing"

	"github.com/korimo/quoreg/internal/admin/bulk"
	"github.com/korimo/quoreg/internal/testing/testkit"
)

// A datagram socket as stdout keeps the boundaries of the writes.
func TestF131JSONOutputHasOnlyWritesThatAPipeTakesWhole(t *testing.T) {
	const pipeBufferBytes = 4096
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, 0)
	testkit.RequireNoError(t, err)
	reader, writer := os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer")
	defer reader.Close()
	defer writer.Close()
	defer func(stdout *os.File) { os.Stdout = stdout }(os.Stdout)
	os.Stdout = writer
	source := func(_ context.Context, visit bulk.Visitor, _ func(float64)) error {
		return visit(bulk.Record{Name: []byte("a"), Value: make([]byte, pipeBufferBytes)})
	}
	testkit.RequireNoError(t, printRecords(t.Context(), source, true))
	length, err := reader.Read(make([]byte, 2*pipeBufferBytes))
	if err != nil || length > pipeBufferBytes {
		t.Errorf("the first write has %d bytes with error %v, expected at most %d", length, err, pipeBufferBytes)
	}
}
