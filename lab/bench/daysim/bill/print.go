package bill

import (
	"fmt"
	"io"
	"text/tabwriter"
)

// Print writes the bill as a table.
func (b Bill) Print(out io.Writer) error {
	fmt.Fprintf(out, "\nThe bill at full size. At the peak, %.1f GB/s are read and %.1f written.\n", b.PeakReadGBs, b.PeakWrittenGBs)
	fmt.Fprintf(out, "Gateways in each hour: %v\n\n", b.Gateways)
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(name string, d Dollars) { fmt.Fprintf(w, "%s\t%8.2f\t%8.2f\n", name, d.PeakHour, d.Day) }
	rows := func(items []Item) {
		for _, item := range items {
			row("  "+item.Name, item.Dollars)
		}
	}
	fmt.Fprintln(w, "dollars\tan hour at the peak\tall the time played")
	for _, offer := range b.Offers {
		row(offer.Name, offer.Total)
		rows(offer.Items)
	}
	fmt.Fprintln(w, "Not in Mayfly's total, since it needs neither:\t\t")
	rows(b.Avoidable)
	fmt.Fprintln(w, "What other choices would take off it:\t\t")
	rows(b.Savings)
	return w.Flush()
}
