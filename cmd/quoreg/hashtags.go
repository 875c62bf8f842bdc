package main

import (
	"fmt"
	"io"

	"github.com/korimo/quoreg/internal/admin"
)

func printHashTagStatus(output io.Writer, status admin.Status) {
	if !status.UsesHashTags {
		fmt.Fprintln(output, "\nHash tags are off.")
		return
	}
	fmt.Fprintln(output, "\nHash tags are on.")
}
