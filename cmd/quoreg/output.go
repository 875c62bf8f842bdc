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
	return f.writeResult(os.Stdout, result, printText)
}

// writeResult is printResult for another stream than stdout.
func (f outputFlags) writeResult(stream io.Writer, result any, printText func(output io.Writer)) error {
	if f.JSON {
		return newJSONEncoder(stream).Encode(result)
	}
	table := tabwriter.NewWriter(stream, 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

func newJSONEncoder(output io.Writer) *json.Encoder {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder
}
