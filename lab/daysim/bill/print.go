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
	fmt.Fprintln(w, "dollars\tan hour at the peak\tall the time played")
	for _, offer := range b.Offers {
		row(offer.Name, offer.Total)
		for _, item := range offer.Items {
			row("  "+item.Name, item.Dollars)
		}
	}
	fmt.Fprintln(w, "Not in Mayfly's total, since it needs neither:\t\t")
	for _, item := range b.Avoidable {
		row("  "+item.Name, item.Dollars)
	}
	return w.Flush()
}
