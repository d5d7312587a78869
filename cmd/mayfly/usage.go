package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"mayfly/internal/admin/audit"
)

type usageCommand struct {
	Logs []*os.File `arg:"" help:"Access logs of all the gateways; - is standard input."`
	From time.Time  `help:"Count requests from this time on, as in 2027-01-01T00:00:00Z." placeholder:"TIME"`
	To   time.Time  `help:"Count requests before this time." placeholder:"TIME"`
	outputFlags
}

func (*usageCommand) Help() string {
	return `The dollars are an estimate from bytes alone, at what a byte cost at the measured peak.
They cover the functions and the bucket's requests, and not gateways, the catalog or storage.

Examples:

  mayfly usage .run/logs/access-*.jsonl
  zcat january/*.gz | mayfly usage --from 2027-01-15T00:00:00Z --json -`
}

func (c *usageCommand) Run(out io.Writer) error {
	var report audit.Report
	for _, log := range c.Logs {
		if err := report.Add(log, c.From, c.To); err != nil {
			return fmt.Errorf("%s: %w", log.Name(), err)
		}
	}
	return c.print(out, report, func(w io.Writer) {
		fmt.Fprint(w, "USER\tREQUESTS\tREAD\tWRITTEN\tESTIMATED DOLLARS\n")
		for _, name := range slices.Sorted(maps.Keys(report.Users)) {
			u := report.Users[name]
			fmt.Fprintf(w, "%s\t%d\t%v\t%v\t%.4f\n", cmp.Or(name, "(anonymous)"), u.Requests, size(u.BytesRead), size(u.BytesWritten), u.Dollars)
		}
		fmt.Fprint(w, "\nThe dollars cover the functions and the bucket's requests, and not gateways, the catalog or storage.\n")
		if report.LostLines+report.DamagedLines > 0 {
			fmt.Fprintf(w, "Warning: these sums are too low. The logs lack %d lines, and %d are damaged.\n", report.LostLines, report.DamagedLines)
		}
	})
}
