package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/base/bytesize"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog"
	"mayfly/internal/metadata/commitlog/upkeep"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/metadata/recovery/rebuild"
)

type fsckCommand struct {
	durableFlags
	MinAge time.Duration `default:"1m" help:"Younger segments that the catalog does not know count as writes in flight, not as leaks. The sweep waits for the default."`
	// SkipRebuild saves reading the catalog five times. It is off because only that step proves that the bucket
	// alone is enough. Turn it on to check just the segments. See journal/lost-history.md.
	SkipRebuild bool `xor:"history" help:"Leave out the trial rebuild and the check of the counts, which download the catalog five times."`
	// Repair gains a log that can be rebuilt from again, with nothing lost. It is off so that a check changes nothing. Turn it on when fsck has
	// reported a fault in the log or a checkpoint, while the catalog still runs. Nothing was measured. See journal/lost-history.md.
	Repair bool `xor:"history" help:"If the log or the checkpoint has a fault, write a new checkpoint from the catalog. Also correct any count that is wrong."`
	// Read gains the finding of segments whose bytes have changed. It is off because it downloads the whole store. Turn it on once after an
	// upgrade on a server other than S3, and after any doubt about its disks. Its time was not measured. See
	// journal/bugs/fsck-passes-spoilt-segments.md.
	Read bool `help:"Also read every segment, and verify its checksums. That downloads the whole store."`
	outputFlags
}

// findings is what fsck prints.
type findings struct {
	gc.Report
	// History is nil with --skip-rebuild.
	History  *rebuild.Proof `json:"history"`
	Repaired bool           `json:"repaired"`
	// Miscounts are the counts that disagree with the records, and Recounted those that --repair has corrected.
	Miscounts []string `json:"miscounts,omitempty"`
	Recounted []string `json:"recounted,omitempty"`
	// OldVersions is nil if the bucket would not tell, and OldVersionsError then says why.
	OldVersions      *backing.OldVersions `json:"old_versions"`
	OldVersionsError string               `json:"old_versions_error,omitempty"`
}

func (*fsckCommand) Help() string {
	return `Is safe on a busy cluster, and changes nothing unless you pass --repair.

First it reads the catalog from the bucket alone, and compares that with
the live one, record by record. It fails if they differ, or if any object of the log
or the checkpoint is missing or damaged. It also fails if a count disagrees with
the records: what a bucket or a user stores, or how many copies share some bytes.

Then it lists the whole bucket. It checks that segments exist and have the right
size, and with --read that they have the right bytes. It fails if any does not.
Leaks only cost storage, and gateways sweep them up by themselves. On a versioned
bucket it also counts the old versions, which nothing sweeps up.

Examples:

  mayfly fsck --etcd http://127.0.0.1:2379 --backing-bucket my-bucket
  mayfly fsck --config gateway.json --json | jq .damaged`
}

func (c *fsckCommand) Run(ctx context.Context, out io.Writer) error {
	return c.withStore(ctx, func(s durableStore) error { return c.check(ctx, s, out) })
}

func (c *fsckCommand) check(ctx context.Context, s durableStore, out io.Writer) error {
	var found findings
	if !c.SkipRebuild {
		if err := c.checkHistory(ctx, s, &found); err != nil {
			return err
		}
		if err := c.checkCounts(ctx, s, &found); err != nil {
			return err
		}
	}
	audit := gc.Audit
	if c.Read {
		audit = gc.AuditBytes
	}
	var err error
	found.Report, err = audit(ctx, s.catalog, s.bucket, time.Now().Add(-c.MinAge))
	if err != nil {
		return err
	}
	if old, err := backing.CountOldVersions(ctx, s.bare); err != nil {
		found.OldVersionsError = err.Error()
	} else {
		found.OldVersions = &old
	}
	text := func(w io.Writer) {
		printHistory(w, found)
		printCounts(w, found)
		printAudit(w, found.Report)
		printOldVersions(w, found)
	}
	if err := c.print(out, found, text); err != nil {
		return err
	}
	switch {
	case found.DamagedCount > 0:
		return fmt.Errorf("%d objects or uploads have segments that are missing from the bucket, or spoilt", found.DamagedCount)
	case found.History != nil && len(found.History.Faults) > 0:
		return fmt.Errorf("do not restart the catalog before mayfly fsck --repair has mended this: %s", strings.Join(found.History.Faults, "; "))
	case len(found.Miscounts) > 0:
		return fmt.Errorf("some counts are wrong, which mayfly fsck --repair corrects unless records are lost: %s", found.Miscounts[0])
	case len(found.Unread) > 0:
		return fmt.Errorf("%d objects or uploads could not be read, and may be sound: run this again once the bucket is well", len(found.Unread))
	}
	return nil
}

func (c *fsckCommand) checkHistory(ctx context.Context, s durableStore, found *findings) error {
	proof, err := rebuild.Prove(ctx, s.catalog, s.bucket)
	found.History = &proof
	if err != nil || len(proof.Faults) == 0 || !c.Repair {
		return err
	}
	log, err := logOf(ctx, s)
	if err != nil {
		return err
	}
	if err := upkeep.New(upkeep.Config{Catalog: s.catalog, Log: log, Bucket: s.bucket}).Repair(ctx, proof.Faults...); err != nil {
		return fmt.Errorf("repair: %w", err)
	}
	found.Repaired = true
	proof, err = rebuild.Prove(ctx, s.catalog, s.bucket)
	return err
}

// checkCounts goes on until a count finds nothing, since one commit may not have room for all that is wrong.
func (c *fsckCommand) checkCounts(ctx context.Context, s durableStore, found *findings) error {
	for {
		snapshot, err := s.catalog.Snapshot(ctx)
		if err != nil {
			return err
		}
		lacking, err := snapshot.Recount(ctx, catalog.ManyContents)
		if errors.Is(err, catalog.ErrRecordsLost) {
			found.Miscounts = []string{err.Error()}
			return nil
		}
		if found.Miscounts = lacking.Faults(); err != nil || len(found.Miscounts) == 0 || !c.Repair {
			return err
		}
		log, err := logOf(ctx, s)
		if err != nil {
			return err
		}
		results, err := log.CommitAll(ctx, lacking.Mends())
		for _, result := range results {
			err = cmp.Or(err, result.Err())
		}
		if err != nil {
			return fmt.Errorf("correct the counts, which needs members of this release and no other repair beside it: %w", err)
		}
		found.Recounted = append(found.Recounted, found.Miscounts...)
	}
}

func logOf(ctx context.Context, s durableStore) (*commitlog.Log, error) {
	if err := s.prove(ctx); err != nil {
		return nil, err
	}
	// The bucket has been proved to be the catalog's, and the members append only to one that they have vetted.
	members := commitlog.RemoteMembers{Client: s.etcd, Vetted: func() bool { return true }}
	return commitlog.New(commitlog.Config{Catalog: s.catalog, Bucket: s.bucket, Members: members}), nil
}

func printCounts(w io.Writer, found findings) {
	for _, fault := range found.Recounted {
		fmt.Fprintf(w, "Corrected\t%s\n", fault)
	}
	for _, fault := range found.Miscounts {
		fmt.Fprintf(w, "Miscounted\t%s\n", fault)
	}
}

func printHistory(w io.Writer, found findings) {
	if found.Repaired {
		fmt.Fprintln(w, "Repaired\twith a new checkpoint")
	}
	switch {
	case found.History == nil:
		return
	case found.History.Rebuilds:
		fmt.Fprintf(w, "Rebuild\tgives the same %d records, at log entry %d\n", found.History.Records, found.History.Entry)
	default:
		fmt.Fprintln(w, "Rebuild\tFAILS")
	}
	for _, fault := range found.History.Faults {
		fmt.Fprintf(w, "\t  %s\n", fault)
	}
}

func printOldVersions(w io.Writer, found findings) {
	switch old := found.OldVersions; {
	case old == nil:
		fmt.Fprintf(w, "Old versions\tnot known, though a versioned bucket would keep all deleted bytes: %s\n", found.OldVersionsError)
	case old.Versioning == "":
		fmt.Fprintln(w, "Old versions\tnone: the bucket has never had versioning on")
	default:
		fmt.Fprintf(w, "Old versions\t%d, %v; versioning is %s\n", old.Count, bytesize.Size(old.Bytes), strings.ToLower(old.Versioning))
		fmt.Fprintln(w, "\t  They are billed, and no sweep removes them. Keep versioning suspended, and add a lifecycle rule that expires noncurrent versions only.")
	}
}

func printAudit(w io.Writer, r gc.Report) {
	amount := func(label string, a gc.Amount) {
		fmt.Fprintf(w, "%s\t%d segments, %v\n", label, a.Segments, bytesize.Size(a.Bytes))
	}
	fmt.Fprintf(w, "Checked\t%d objects, %d open uploads\n", r.Objects, r.Uploads)
	amount("Live", r.Live)
	amount("Awaiting collection", r.Released)
	amount("Perhaps in flight", r.Recent)
	amount("Leaked", r.Leaked)
	for _, leak := range r.Leaks {
		fmt.Fprintf(w, "\t  %v, such as %s\n", bytesize.Size(leak.Bytes), leak.Example)
	}
	fmt.Fprintf(w, "Missing\t%d segments\n", r.MissingSegments)
	fmt.Fprintf(w, "Spoilt\t%d segments\n", r.SpoiltSegments)
	for _, d := range r.Damaged {
		fmt.Fprintf(w, "\t  %d of %q", d.Missing+d.Spoilt, d.Bucket+"/"+d.Key)
		if d.Upload != "" {
			fmt.Fprintf(w, ", upload %s", d.Upload)
		}
		fmt.Fprintln(w)
	}
	for _, u := range r.Unread {
		fmt.Fprintf(w, "Not read\t%q: %s\n", u.Bucket+"/"+u.Key, u.Error)
	}
}
