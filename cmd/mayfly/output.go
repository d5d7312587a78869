package main

import (
	"encoding/json"
	"io"
	"text/tabwriter"
)

// outputFlags lets a command answer a person or a script.
type outputFlags struct {
	// JSON gains output that a script can read. It is off because people read tables more easily. Turn it on in scripts. Nothing was measured, and
	// no journal entry is about it.
	JSON bool `help:"Print JSON."`
}

// print writes result as JSON if asked to, and otherwise what text writes, with
// its tab-separated columns aligned.
func (f outputFlags) print(out io.Writer, result any, text func(io.Writer)) error {
	if f.JSON {
		encoder := json.NewEncoder(out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	text(table)
	return table.Flush()
}
