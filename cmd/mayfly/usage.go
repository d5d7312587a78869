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

type usageCommand struct {
	Logs []*os.File `arg:"" help:"Access logs of all the gateways; - is standard input."`
	From time.Time  `help:"Count requests from this time on, as in 2027-01-01T00:00:00Z." placeholder:"TIME"`
	To   time.Time  `help:"Count requests before this time." placeholder:"TIME"`
	By   string     `default:"user" enum:"user,bucket,prefix" help:"Print a row for each user, bucket or top-level prefix. JSON has all three."`
	// Stored gains the objects and bytes that each row holds now. It is off because it needs the store's bucket, and reads the whole catalog.
	// Turn it on to share out the bill for storage. See journal/backup-and-export.md for its time.
	Stored          bool     `help:"Add what is stored now, which is read from --backing-bucket. It counts for the owners of the buckets."`
	BackingBucket   string   `help:"The store's bucket, for --stored." placeholder:"NAME"`
	BackingEndpoint []string `help:"S3 endpoint of that bucket, if not AWS." placeholder:"URL"`
	Region          string   `default:"us-east-1" help:"AWS region."`
	outputFlags
}

func (*usageCommand) Help() string {
	return `The dollars are an estimate from bytes alone, at what a byte cost at the measured peak.
They cover the functions and the bucket's requests, and not gateways, the catalog or storage.

Examples:

  mayfly usage .run/logs/access-*.jsonl
  mayfly usage --by prefix --stored --backing-bucket my-bucket logs/*.jsonl
  zcat january/*.gz | mayfly usage --from 2027-01-15T00:00:00Z --json -`
}

func (c *usageCommand) Run(ctx context.Context, out io.Writer) error {
	var report audit.Report
	if c.Stored {
		if err := c.addStored(ctx, &report); err != nil {
			return err
		}
	}
	for _, log := range c.Logs {
		if err := report.Add(log, c.From, c.To); err != nil {
			return fmt.Errorf("%s: %w", log.Name(), err)
		}
	}
	return c.print(out, report, func(w io.Writer) {
		c.printRows(w, report)
		fmt.Fprint(w, "\nThe dollars cover the functions and the bucket's requests, and not gateways, the catalog or storage.\n")
		if report.LostLines+report.DamagedLines > 0 {
			fmt.Fprintf(w, "Warning: these sums are too low. The logs lack %d lines, and %d are damaged.\n", report.LostLines, report.DamagedLines)
		}
	})
}

func (c *usageCommand) printRows(w io.Writer, report audit.Report) {
	rows := map[string]map[string]audit.Usage{"user": report.Users, "bucket": report.Buckets, "prefix": report.Prefixes}[c.By]
	unnamed := "(no bucket)"
	if c.By == "user" {
		unnamed = "(anonymous)"
	}
	fmt.Fprint(w, strings.ToUpper(c.By), "\tREQUESTS\tREAD\tWRITTEN\tESTIMATED DOLLARS")
	if c.Stored {
		fmt.Fprint(w, "\tOBJECTS\tSTORED")
	}
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		u := rows[name]
		fmt.Fprintf(w, "\n%s\t%d\t%v\t%v\t%.4f", cmp.Or(quotedIfOdd(name), unnamed), u.Requests, size(u.BytesRead), size(u.BytesWritten), u.Dollars)
		if c.Stored {
			fmt.Fprintf(w, "\t%d\t%v", u.Objects, size(u.BytesStored))
		}
	}
	fmt.Fprintln(w)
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
			report.AddStored(b.Owner, b.Name, v.Key, v.Size)
			return nil
		})
	})
}
