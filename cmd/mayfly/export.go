package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/bytesize"
	"mayfly/internal/export"
	"mayfly/internal/object"
)

type exportCommand struct {
	Source      string  `arg:"" optional:"" help:"s3://BUCKET/PREFIX: every object whose key starts with PREFIX. Without it, the buckets are listed."`
	Destination *string `arg:"" optional:"" help:"A folder, or s3://BUCKET/FOLDER in a plain bucket. Without it, the objects are listed."`

	// AcceptPresumed gains the exit status 0 for a store that has died amid writes. It is off because one that is only paused looks the same, and may
	// yet cancel them. Turn it on if you know that all nodes have ended. See journal/bugs/export-takes-a-silent-store-for-stopped.md.
	AcceptPresumed bool `help:"Exit with 0 even if the versions of some keys are only presumed, as when the store has died amid their writes."`
	// Overwrite gains a destination that equals the store, whatever was there. It is off because what it replaces may be somebody's only
	// copy. Turn it on for a destination that holds nothing else of value. See journal/bugs/commands-erase-what-they-did-not-make.md.
	Overwrite bool `env:"-" help:"Also replace files and objects that no export has written, or that were changed since."`

	Bucket backing.Flags `embed:""`
	Target targetFlags   `embed:""`
	outputFlags
}

func (*exportCommand) Help() string {
	return `Needs only the right to list and read the bucket of a store or a backup, of any
format. The store may be running.

Each object becomes DESTINATION/KEY, and replaces only what an export has written.
Every byte is checked.

Run it again to go on: it skips what is there already. A key that cannot be
exported is reported, the rest go on, and the exit status is then 1. So it is if a
key is written in a version that is only presumed.

Examples:

  mayfly export --backing-bucket my-bucket
  mayfly export --backing-bucket my-bucket s3://runs/results/
  mayfly export --backing-bucket my-bucket s3://runs/results/ out
  mayfly export --backing-bucket my-backup s3://runs s3://plain-bucket/runs`
}

func (c *exportCommand) Run(ctx context.Context, out io.Writer, logger *slog.Logger) (err error) {
	cfg := export.Config{
		Progress: &export.Progress{}, AcceptPresumed: c.AcceptPresumed,
		Report: func(key string, reason error) { logger.Error("left out", "key", key, "reason", reason) },
		Missing: func(key string) {
			logger.Warn("this key is absent, because its first write was unfinished and lacks bytes; it was acknowledged only if the bucket has lost those", "key", key)
		},
		Presumed: func(key string) {
			logger.Warn("the bucket does not show whether this key's last write took effect, so its version is presumed", "key", key)
		},
	}
	listsBuckets := strings.TrimPrefix(c.Source, "s3://") == "" && c.Destination == nil
	if !listsBuckets {
		if cfg.Bucket, cfg.Prefix, err = splitTarget(c.Source); err != nil {
			return err
		}
	}
	if cfg.Store, err = c.Bucket.Open(ctx, nil); err != nil {
		return err
	}
	if c.Destination == nil {
		return c.list(ctx, cfg, out)
	}
	if !strings.Contains(*c.Destination, "://") && !strings.HasPrefix(*c.Destination, "s3:") { // s3:/name is a slip, and not a folder
		return c.exportToFolder(ctx, cfg, *c.Destination, out)
	}
	bucket, err := c.openBucket(ctx)
	if err != nil {
		return err
	}
	cfg.Target = bucket
	defer tellOfAside(&bucket.Aside)
	return c.export(ctx, cfg, out)
}

func tellOfAside(a *export.Aside) {
	if kept := a.Kept.Load(); kept > 0 {
		fmt.Fprintf(os.Stderr, "Note: %d objects that an earlier release exported were out of date. In case somebody had moved them to their names, "+
			"they are kept under %s in the destination, which you may delete.\n", kept, a.AsideFolder())
	}
}

func (c *exportCommand) exportToFolder(ctx context.Context, cfg export.Config, dir string, out io.Writer) error {
	if dir == "" || dir == "-" {
		return fmt.Errorf("the destination %q is neither a folder nor s3://BUCKET/FOLDER", dir)
	}
	_, err := os.Lstat(dir)
	isNew := errors.Is(err, fs.ErrNotExist)
	folder, err := export.OpenFolder(dir, cfg.Bucket+"/"+cfg.Prefix)
	if err != nil {
		return err
	}
	folder.Overwrite = c.Overwrite
	cfg.Target = folder
	defer tellOfAside(&folder.Aside)
	err = errors.Join(c.export(ctx, cfg, out), folder.Close())
	if err != nil && isNew {
		_ = os.Remove(dir) // which fails if anything was exported
	}
	return err
}

func (c *exportCommand) openBucket(ctx context.Context) (*export.Bucket, error) {
	name, prefix, err := splitTarget(*c.Destination)
	if err != nil {
		return nil, err
	}
	flags := c.Target.of(name, c.Bucket)
	if len(flags.BackingEndpoint) > 1 {
		return nil, errors.New("a plain bucket is on one server: name it with --to-endpoint")
	}
	bare, err := c.Target.open(ctx, flags)
	if err != nil {
		return nil, err
	}
	target, err := export.OpenBucket(ctx, bare, name, prefix)
	if err != nil {
		return nil, fmt.Errorf("the target, bucket %q: %w", name, err)
	}
	target.Overwrite = c.Overwrite
	return target, nil
}

// exported is what an export prints. It counts objects, but for Bytes.
type exported struct {
	Written   int64 `json:"written"`
	Bytes     int64 `json:"bytes"`
	Unchanged int64 `json:"unchanged"`
	Failed    int64 `json:"failed"`
}

func (e exported) String() string {
	return fmt.Sprintf("wrote %d objects, %v; %d were there already; %d are left out", e.Written, bytesize.Size(e.Bytes), e.Unchanged, e.Failed)
}

func (c *exportCommand) export(ctx context.Context, cfg export.Config, out io.Writer) error {
	soFar := func() exported {
		p := cfg.Progress
		return exported{p.Written.Load(), p.Bytes.Load(), p.Unchanged.Load(), p.Failed.Load()}
	}
	stop := showProgress(func() string { return soFar().String() })
	err := export.Run(ctx, cfg)
	stop()
	result := soFar()
	if err != nil && result == (exported{}) {
		return err
	}
	if result == (exported{}) {
		fmt.Fprintf(os.Stderr, "Warning: no key of bucket %s begins with %q.\n", cfg.Bucket, cfg.Prefix)
	}
	if err == nil && result.Failed > 0 {
		err = fmt.Errorf("%d objects were not exported", result.Failed)
	}
	return errors.Join(err, c.print(out, result, func(w io.Writer) { fmt.Fprintln(w, result) }))
}

// list prints a line at a time, since there may be a hundred million.
func (c *exportCommand) list(ctx context.Context, cfg export.Config, out io.Writer) (err error) {
	lines := bufio.NewWriter(out)
	line := func(fields map[string]any, date time.Time, detail any, name string) error {
		if c.JSON {
			return json.NewEncoder(lines).Encode(fields)
		}
		_, err := fmt.Fprintf(lines, "%s  %14v  %s\n", date.UTC().Format(time.RFC3339), detail, quotedIfOdd(name))
		return err
	}
	if cfg.Bucket == "" {
		err = export.Buckets(ctx, cfg.Store, func(b object.Bucket) error {
			return line(map[string]any{"bucket": b.Name, "owner": b.Owner, "created": b.Created}, b.Created, b.Owner, "s3://"+b.Name)
		})
	} else {
		err = export.List(ctx, cfg, func(v object.Version) error {
			return line(map[string]any{
				"key": v.Key, "size": v.Size, "modified": v.Modified, "etag": v.ETag, "headers": v.Headers, "metadata": v.Metadata, "tags": v.Tags,
				"storage_class": cmp.Or(v.StorageClass, "STANDARD"),
			}, v.Modified, v.Size, v.Key)
		})
	}
	return errors.Join(err, lines.Flush())
}

// quotedIfOdd keeps a user's text from forging a line, or from steering the terminal.
func quotedIfOdd(text string) string {
	if quoted := strconv.Quote(text); quoted[1:len(quoted)-1] != text {
		return quoted
	}
	return text
}
