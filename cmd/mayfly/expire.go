package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/admin/expiry"
)

// longestExpiry leaves longer times to S3's own rules, which count days.
const longestExpiry = 30 * 24

// hours is a flag's whole number of hours.
type hours int

func (h *hours) UnmarshalText(text []byte) error {
	number, inDays := strings.CutSuffix(string(text), "d")
	if days, err := strconv.ParseUint(number, 10, 16); inDays && err == nil {
		*h = hours(24 * days)
		return nil
	}
	d, err := time.ParseDuration(string(text))
	if err != nil || d%time.Hour != 0 {
		return errors.New("give whole hours or days, as in 6h or 2d")
	}
	*h = hours(d / time.Hour)
	return nil
}

type expireCommand struct {
	Target string `arg:"" help:"s3://BUCKET/PREFIX: every object whose key starts with PREFIX."`
	After  hours  `xor:"after" placeholder:"6h" help:"How long after it was written an object is deleted, in whole hours or days."`
	Set    bool   `xor:"change" help:"Set the rule. Without this, nothing is changed."`
	Remove bool   `xor:"change,after" help:"Remove the prefix's rule."`
	Keys   int    `default:"10" help:"How many of the keys to name that would be deleted at once."`
	endpointFlags
	outputFlags
}

func (*expireCommand) Help() string {
	return `Shows what a rule would delete, and with --set adds it to the bucket's lifecycle rules.
It needs the key of the bucket's owner, and finds that as any AWS program does.

Examples:

  mayfly expire s3://runs/work/ --after 6h
  mayfly expire s3://runs/work/ --after 6h --set
  mayfly expire s3://runs/work/ --remove`
}

func (c *expireCommand) Run(ctx context.Context, out io.Writer) (err error) {
	var target expiry.Target
	if target.Bucket, target.Prefix, err = splitTarget(c.Target); err != nil {
		return err
	}
	if !c.Remove && (c.After < 1 || c.After > longestExpiry) {
		return errors.New("--after must be a whole number of hours, from 1h to 720h")
	}
	if target.Client, err = c.s3Client(ctx); err != nil {
		return err
	}
	if c.Remove {
		return c.remove(ctx, out, target)
	}
	line := newProgressLine()
	preview, err := target.Preview(ctx, int(c.After), c.Keys, func(objects int64) { line.show("%d objects listed", objects) })
	line.end()
	if err == nil && c.Set {
		err = target.Set(ctx, int(c.After))
	}
	if err != nil {
		return err
	}
	return c.print(out, preview, func(w io.Writer) { c.printPreview(w, target.Prefix, preview) })
}

func (c *expireCommand) remove(ctx context.Context, out io.Writer, target expiry.Target) error {
	remaining, err := target.Remove(ctx)
	if err != nil {
		return err
	}
	result := struct {
		Remaining []expiry.Rule `json:"remaining,omitempty"`
	}{remaining}
	return c.print(out, result, func(w io.Writer) {
		printOtherRules(w, remaining)
		fmt.Fprintln(w, "The rule is removed.")
	})
}

func printOtherRules(w io.Writer, rules []expiry.Rule) {
	for _, rule := range rules {
		fmt.Fprintf(w, "These objects have another rule: %v.\n", rule)
	}
}

func (c *expireCommand) printPreview(w io.Writer, prefix string, p expiry.Preview) {
	if p.Now.Objects+p.Later.Objects == 0 {
		fmt.Fprintf(w, "No key begins with %q so far. A prefix has no wildcards.\n", prefix)
	}
	fmt.Fprintf(w, "To be deleted at once\t%d objects, %v\n", p.Now.Objects, size(p.Now.Bytes))
	for _, key := range p.Keys {
		fmt.Fprintf(w, "\t%q\n", key)
	}
	fmt.Fprintf(w, "To be deleted later\t%d objects, %v\n", p.Later.Objects, size(p.Later.Bytes))
	printOtherRules(w, p.Sooner)
	if c.Set {
		fmt.Fprintln(w, "The rule is set.")
	} else {
		fmt.Fprintln(w, "Nothing was changed. Add --set to set the rule.")
	}
}
