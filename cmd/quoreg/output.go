package main

import (
	"encoding/json"
	"io"
	"os"
	"text/tabwriter"
)

// outputFlags is embedded by every command that prints a result.
type outputFlags struct {
	JSON bool `name:"json" help:"Print the result as JSON."`
}

// printResult prints result to stdout as JSON if --json is set, and otherwise calls printText with a writer that
// aligns tab-separated columns.
func (f outputFlags) printResult(result any, printText func(output io.Writer)) error {
	if f.JSON {
		return newJSONEncoder(os.Stdout).Encode(result)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

func newJSONEncoder(output io.Writer) *json.Encoder {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder
}
