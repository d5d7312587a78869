package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"mayfly/internal/admin/audit"
	"mayfly/internal/backing"
	"mayfly/internal/export"
	"mayfly/internal/object"
)

// moment is a flag's time. A date alone means its start, in UTC.
type moment struct{ time.Time }

func (m *moment) UnmarshalText(text []byte) (err error) {
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if m.Time, err = time.Parse(layout, string(text)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%q is not a time such as 2027-01-01 or 2027-01-01T06:00:00Z", text)
}

type usageCommand struct {
	Logs []*os.File `arg:"" help:"Access logs of all the gateways; - is standard input."`
	From moment     `help:"Count requests from this time on, as in 2027-01-01, which is in UTC, or 2027-01-01T06:00:00Z." placeholder:"TIME"`
	To   moment     `help:"Count requests before this time." placeholder:"TIME"`
	By   string     `default:"user" enum:"user,bucket,prefix" help:"Print a row for each user, bucket or top-level prefix. JSON has all three."`
	// Stored gains the objects and bytes of each prefix. It is off because it needs the store's bucket, and reads the whole catalog.
	// Turn it on to share out a bucket's storage among its folders. See journal/backup-and-export.md for its time.
	Stored          bool     `help:"Find what each prefix stores now, by reading the whole catalog from --backing-bucket."`
	BackingBucket   string   `help:"The store's bucket, for --stored." placeholder:"NAME"`
	BackingEndpoint []string `help:"S3 endpoint of that bucket, if not AWS." placeholder:"URL"`
	Region          string   `default:"us-east-1" help:"AWS region."`
	outputFlags
}

func (*usageCommand) Help() string {
	return `Gateways log what the store is charged for: the instances' memory and calls, the
bucket's requests, and storage. This shares that out, so give it every gateway's log.

Examples:

  mayfly usage .run/logs/access-*.jsonl
  mayfly usage --by prefix --stored --backing-bucket my-bucket logs/*.jsonl
  zcat january/*.gz | mayfly usage --from 2027-01-15T00:00:00Z --json -`
}

func (c *usageCommand) Run(ctx context.Context, out io.Writer) error {
	if !c.To.IsZero() && !c.From.Before(c.To.Time) {
		return errors.New("--to must be later than --from")
	}
	report := audit.NewReport()
	if c.Stored {
		if err := c.addStored(ctx, report); err != nil {
			return err
		}
	}
	if err := c.addLogs(report); err != nil {
		return err
	}
	report.Finish()
	return c.print(out, report, func(w io.Writer) {
		c.printRows(w, report)
		if report.Metered {
			fmt.Fprint(w, "\nThe dollars are shares of what the nodes have counted, at US list prices. They leave out machines.\n")
		} else {
			fmt.Fprint(w, "\nThese logs record no bill, so the dollars are a guess from bytes alone.\n")
		}
		if !report.MeteredFrom.IsZero() {
			fmt.Fprintf(w, "Warning: the dollars are too low. The logs record no bill before %s.\n", report.MeteredFrom.Format(time.RFC3339))
		}
		if report.StorageAtMost {
			fmt.Fprint(w, "Storage and its dollars are an upper bound. Some logs are of an earlier release, which counted each copy in full.\n")
		}
		if report.LostLines+report.DamagedLines > 0 {
			fmt.Fprintf(w, "Warning: these sums are too low. The logs lack %d lines, and %d are damaged.\n", report.LostLines, report.DamagedLines)
		}
	})
}

// addLogs counts a file once, even if two patterns have named it.
func (c *usageCommand) addLogs(report *audit.Report) error {
	var added []os.FileInfo
	for _, log := range c.Logs {
		file, err := log.Stat()
		if err != nil {
			return err
		}
		if slices.ContainsFunc(added, func(other os.FileInfo) bool { return os.SameFile(file, other) }) {
			continue
		}
		added = append(added, file)
		if err := report.Add(log, c.From.Time, c.To.Time); err != nil {
			return fmt.Errorf("%s: %w", log.Name(), err)
		}
	}
	return nil
}

func (c *usageCommand) printRows(w io.Writer, report *audit.Report) {
	rows := map[string]map[string]audit.Usage{"user": report.Users, "bucket": report.Buckets, "prefix": report.Prefixes}[c.By]
	unnamed := "(no bucket)"
	if c.By == "user" {
		unnamed = "(anonymous)"
	}
	printRow := func(name string, u audit.Usage) {
		fmt.Fprintf(w, "%s\t%d\t%v\t%v\t%.4f\t%.4f\t%.4f\t%.4f\t%.1f\t%d\t%v\n", name, u.Requests, size(u.BytesRead), size(u.BytesWritten),
			u.Dollars, u.MemoryDollars(), u.RequestDollars(), u.StorageDollars(), u.GBSeconds, u.Objects, size(u.BytesStored))
	}
	fmt.Fprint(w, strings.ToUpper(c.By), "\tREQUESTS\tREAD\tWRITTEN\tESTIMATED DOLLARS\tFOR MEMORY\tFOR REQUESTS\tFOR STORAGE\tMEMORY GB-S\tOBJECTS\tSTORED\n")
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		printRow(cmp.Or(quotedIfOdd(name), unnamed), rows[name])
	}
	printRow("(total)", report.Total)
}

func (c *usageCommand) addStored(ctx context.Context, report *audit.Report) error {
	if c.BackingBucket == "" {
		return errors.New("--stored needs --backing-bucket")
	}
	store, err := backing.Flags{BackingBucket: c.BackingBucket, BackingEndpoint: c.BackingEndpoint, Region: c.Region}.Open(ctx, nil)
	if err != nil {
		return err
	}
	return export.Buckets(ctx, store, func(b object.Bucket) error {
		return export.Objects(ctx, store, b.Name, "", func(v object.Version) error {
			report.AddObject(b.Owner, b.Name, v.Key, v.Size)
			return nil
		})
	})
}
