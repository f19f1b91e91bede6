package main

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"
)

// outputFlags is embedded in every command that reports something.
type outputFlags struct {
	JSON bool `name:"json" help:"Print JSON, one value on each line."`
}

// printReport prints value as JSON, or else what printText writes, with its tab-separated columns aligned.
func (f outputFlags) printReport(value any, printText func(io.Writer)) error {
	if f.JSON {
		return json.NewEncoder(standardOutput).Encode(value)
	}
	writer := tabwriter.NewWriter(standardOutput, 0, 0, 2, ' ', 0)
	printText(writer)
	return writer.Flush()
}

// printLine prints value as JSON, or else one formatted line.
func (f outputFlags) printLine(value any, format string, arguments ...any) error {
	return f.printReport(value, func(writer io.Writer) { fmt.Fprintf(writer, format+"\n", arguments...) })
}
