package cli

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"keelstone.example/treepollen/internal/machine/plaintext"
	"keelstone.example/treepollen/internal/machine/safefile"
)

// printTable aligns rows under a tab-separated header, and escapes every cell.
func printTable(out io.Writer, header string, rows [][]any) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = plaintext.Escape(fmt.Sprint(cell))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	table.Flush()
}

// writeOutput writes a new file, or to out if there is no path. It replaces
// nothing: the old file could be other evidence, or edited by hand.
func writeOutput(out io.Writer, path string, data []byte) error {
	if path != "" {
		return safefile.Create(path, data, 0o644)
	}
	_, err := out.Write(data)
	return err
}
