package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"mayfly/internal/admin"
	"mayfly/internal/base/bytesize"
	"mayfly/internal/metadata/catalog"
)

type quotaCommand struct {
	Bucket  string         `xor:"holder" env:"-" placeholder:"NAME" help:"One bucket."`
	User    string         `xor:"holder" env:"-" placeholder:"NAME" help:"All the buckets that a user owns, together."`
	Bytes   *bytesize.Size `xor:"bytes" env:"-" placeholder:"10TB" help:"Set the most bytes that it may store."`
	Objects *int64         `xor:"objects" env:"-" placeholder:"N" help:"Set the most objects that it may store."`
	Remove  bool           `xor:"bytes,objects" env:"-" help:"Remove both of its limits."`
	admin.Client
	outputFlags
}

func (*quotaCommand) Help() string {
	return `A write that would pass a quota gets 403 QuotaExceeded. Reads and deletes go on, and nothing is deleted.
Copies count in full, and so do the parts of open uploads. Linked buckets do not count.

Examples:

  mayfly quota
  mayfly quota --user genomics --bytes 50TB
  mayfly quota --bucket runs --objects 1000000
  mayfly quota --bucket runs --remove`
}

func (c *quotaCommand) Run(ctx context.Context, out io.Writer) error {
	holder := catalog.Holder{Bucket: c.Bucket, User: c.User}
	named := holder != catalog.Holder{}
	if quota := (catalog.Quota{Bytes: (*int64)(c.Bytes), Objects: c.Objects}); c.Remove || quota != (catalog.Quota{}) {
		if !named {
			return errors.New("say whose quota to change, with --bucket or --user")
		}
		if err := c.SetQuota(ctx, catalog.SetQuota{Holder: holder, Quota: quota}); err != nil {
			return err
		}
	}
	accounts, err := c.Accounts(ctx)
	if err != nil {
		return err
	}
	accounts = slices.DeleteFunc(accounts, func(a catalog.Account) bool { return named && a.Holder != holder })
	return c.print(out, accounts, func(w io.Writer) { printAccounts(w, accounts) })
}

func printAccounts(w io.Writer, accounts []catalog.Account) {
	if len(accounts) == 0 {
		fmt.Fprintln(w, "Nothing is stored there, and no quota is set.")
		return
	}
	fmt.Fprintln(w, "KIND\tNAME\tBYTES\tOBJECTS")
	for _, a := range accounts {
		kind, name := "user", a.User
		if a.Bucket != "" {
			kind, name = "bucket", a.Bucket
		}
		fmt.Fprintf(w, "%s\t%q\t%s\t%s\n", kind, name,
			against(a.Used.Bytes, a.Quota.Bytes, func(n int64) string { return size(n).String() }),
			against(a.Used.Objects, a.Quota.Objects, func(n int64) string { return strconv.FormatInt(n, 10) }))
	}
}

// against shows a use beside its limit, if it has one.
func against(used int64, limit *int64, show func(int64) string) string {
	switch {
	case limit == nil:
		return show(used)
	case used >= *limit:
		return fmt.Sprintf("%s of %s (full)", show(used), show(*limit))
	}
	return fmt.Sprintf("%s of %s (%d %%)", show(used), show(*limit), int(100*float64(used)/float64(*limit)))
}
