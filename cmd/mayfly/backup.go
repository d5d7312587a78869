package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/backup"
	"mayfly/internal/base/bytesize"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/identity"
)

// targetFlags reach a second bucket. What they leave out is as for the store's.
type targetFlags struct {
	ToEndpoint []string `help:"S3 endpoint of the target, or aws for S3 itself. The default is --backing-endpoint." placeholder:"URL"`
	ToRegion   string   `help:"Region of the target. The default is --region." placeholder:"REGION"`
	ToOwner    string   `help:"AWS account that must own the target. On the same server, the default is --backing-owner." placeholder:"ACCOUNT"`
	ToProfile  string   `help:"AWS profile with the target's credentials, if it needs others." placeholder:"NAME"`
}

func (t targetFlags) of(name string, store backing.Flags) backing.Flags {
	f := backing.Flags{BackingBucket: name, BackingEndpoint: t.ToEndpoint, BackingOwner: t.ToOwner, Region: cmp.Or(t.ToRegion, store.Region)}
	switch strings.Join(t.ToEndpoint, ",") {
	case "":
		f.BackingEndpoint = store.BackingEndpoint
		f.BackingOwner = cmp.Or(t.ToOwner, store.BackingOwner)
	case "aws":
		f.BackingEndpoint = nil
	}
	return f
}

func (t targetFlags) open(ctx context.Context, f backing.Flags) (backing.Bucket, error) {
	bare, err := f.OpenAs(ctx, nil, t.ToProfile)
	if err != nil {
		return nil, fmt.Errorf("the target: %s", strings.ReplaceAll(err.Error(), "--backing-", "--to-"))
	}
	return bare, nil
}

// A backup reads so many segments a second, which is less than a new bucket allows. The modest rate leaves the store three quarters of a new bucket's reads.
const backupRate, modestBackupRate, backupBurst = 5000, 1300, 100

type backupCommand struct {
	durableFlags
	To     string      `required:"" help:"Bucket for the backup: an empty one, or the one of this store's last backup." placeholder:"BUCKET"`
	Target targetFlags `embed:""`
	// AllowWeakerEncryption gains a backup on a server without KMS. It is off because writers were told how their bytes are
	// encrypted. Turn it on if the target is protected otherwise. Nothing was measured. See journal/backup-and-export.md.
	AllowWeakerEncryption bool `help:"Accept a target whose default encryption is weaker than that of the store's bucket."`
	// TrustTarget gains a backup that does not download its target. It is off because only a read shows bytes that have rotted there.
	// Turn it on where that is dear, and the server checks its own disks. A second backup of 537 MB at 5 MB/s then took 8 s, for 116.
	// See journal/runs/what-the-fixes-cost.md.
	TrustTarget bool `xor:"recheck" help:"Do not read the bytes that earlier backups have left in the target."`
	// VerifyAll gains the proof that every byte of the backup is sound now. It is off because it takes as long as a first backup.
	// Turn it on before you depend on the backup, as when you retire the store. See journal/upkeep-rates.md.
	VerifyAll bool `xor:"recheck" help:"Read all the bytes that earlier backups have left in the target, and not only this run's share."`
	outputFlags
}

func (*backupCommand) Help() string {
	return `Is safe on a busy cluster. The backup holds the state of one moment, with every
write that was acknowledged before the command began.

Run it again to bring the backup up to date, or to go on after it was killed. It
sends only what is lacking or damaged, and reads a share of what the target has, so
that every byte is checked within 32 runs. The last finished backup stays whole
until the next has finished, and is then replaced by it.

To restore, start members and gateways on the target, which then is a new store.
mayfly export reads a backup without changing it.

Examples:

  mayfly backup --config gateway.json --to my-backup
  mayfly backup --config gateway.json --to my-backup --to-region us-west-2`
}

func (c *backupCommand) targetName() string {
	return strings.TrimSuffix(strings.TrimPrefix(c.To, "s3://"), "/")
}

func (c *backupCommand) Run(ctx context.Context, out io.Writer, logger *slog.Logger) error {
	name := c.targetName()
	if name == "" || strings.Contains(name, "/") {
		return fmt.Errorf("--to %q is not the name of a bucket: a backup needs a whole one", c.To)
	}
	target, err := c.Target.open(ctx, c.Target.of(name, c.Bucket))
	if err != nil {
		return err
	}
	if err = identity.CheckServers(ctx, target, ""); err == nil {
		err = identity.CheckOrder(ctx, target)
	}
	if err != nil {
		return fmt.Errorf("the target, bucket %q: %w", name, err)
	}
	return c.withStore(ctx, func(s durableStore) error {
		result, err := c.backUp(ctx, s, target, logger)
		if err != nil {
			return fmt.Errorf("the backup to %q is not finished: %w", name, err)
		}
		return c.print(out, result, func(w io.Writer) {
			fmt.Fprintf(w, "Finished\t%d objects, %v, in bucket %s\n", result.Objects, bytesize.Size(result.Bytes), name)
			fmt.Fprintf(w, "Copied\t%d segments, %v\n", result.Copied, bytesize.Size(result.CopiedBytes))
			fmt.Fprintf(w, "Deleted\t%d segments that only earlier backups needed\n", result.Deleted)
		})
	})
}

func (c *backupCommand) recheck() backup.Recheck {
	switch {
	case c.TrustTarget:
		return backup.None
	case c.VerifyAll:
		return backup.All
	}
	return backup.InTurn
}

func (c *backupCommand) backUp(ctx context.Context, s durableStore, target backing.Bucket, logger *slog.Logger) (backup.Result, error) {
	uplink := backing.NewUplink()
	pace := backing.NewPace(backupRate, modestBackupRate, backupBurst)
	checkCopies := sync.OnceValue(func() error { return backing.CheckCopies(ctx, target) })
	cfg := backup.Config{
		Source: backing.WithLongRetry(pace.Around(s.way.Bucket)), Target: backing.WithLongRetry(uplink.Around(target)), TargetName: c.targetName(),
		Progress: &backup.Progress{}, Logger: logger, Recheck: c.recheck(), HashesCopies: backing.HashesCopies(s.bare),
		Prepare: func(ctx context.Context) error { return c.prepare(ctx, s, target, logger) },
		CopyOnServer: func(ctx context.Context, key string, sum uint32) error {
			if err := checkCopies(); err != nil {
				return err
			}
			return pace.Send(ctx, func() error { return backing.CopySegment(ctx, s.bare, target, key, sum) })
		},
		ReplaceSegment: func(ctx context.Context, key string, data []byte) error {
			return uplink.Upload(ctx, len(data), func() error { return backing.ReplaceSegment(ctx, target, key, data) })
		},
		HasSum: func(ctx context.Context, key string, sum uint32) bool { return backing.HasSum(ctx, target, key, sum) },
	}
	var err error
	if cfg.Reached, err = s.provenPosition(ctx, logger); err != nil {
		return backup.Result{}, err
	}
	if cfg.Store, err = identity.InBucket(ctx, cfg.Source, identity.At(c.Bucket)); err != nil {
		return backup.Result{}, err
	}
	defer showProgress(func() string {
		p := cfg.Progress
		return fmt.Sprintf("copied %v in %d segments, and found %v more to copy or check", bytesize.Size(p.CopiedBytes.Load()), p.Copied.Load(), bytesize.Size(p.LackingBytes.Load()))
	})()
	return backup.Run(ctx, cfg)
}

// provenPosition waits out an election or a rebuild, and fails on a copy of the store's bucket.
// That would lack the latest writes, and the collector would not see a hold there.
func (s durableStore) provenPosition(ctx context.Context, logger *slog.Logger) (catalog.Position, error) {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	err := identity.Inquiry{Way: s.way, Members: s.etcd, Logger: logger}.AwaitProof(ctx)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return catalog.Position{}, fmt.Errorf("prove that the bucket is the catalog's: %w", err)
	}
	return readyPosition(ctx, s.catalog)
}

// readyPosition waits for a catalog that has all that was acknowledged. One whose rebuild is stuck may be refusing this very bucket.
func readyPosition(ctx context.Context, c *catalog.Catalog) (catalog.Position, error) {
	for {
		head, err := backing.Insist(ctx, time.Second, c.Head)
		if err != nil || head.Ready {
			return head.Position, err
		}
		if obstacle, _ := c.Obstacle(ctx); obstacle != "" { // after an error, the next round asks again
			return catalog.Position{}, fmt.Errorf("the members refuse the store's bucket: %s", obstacle)
		}
		if !sleep.For(ctx, time.Second/4) {
			return catalog.Position{}, catalog.ErrNotReady
		}
	}
}

// prepare holds the target to what members will ask of it on the day of a restore.
func (c *backupCommand) prepare(ctx context.Context, s durableStore, bare backing.Bucket, logger *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	target := backing.WithLongRetry(bare)
	if err := backing.WithVetting(target, bare).Examine(ctx, logger); err != nil {
		return err
	}
	ours, err := backing.DefaultEncryption(ctx, backing.WithLongRetry(s.way.Bucket))
	if err != nil {
		return err
	}
	theirs, err := backing.DefaultEncryption(ctx, target)
	if err != nil {
		return err
	}
	if weaker := ours.UsesKMS() && !theirs.UsesKMS() || ours.Algorithm != "" && theirs.Algorithm == ""; weaker && !c.AllowWeakerEncryption {
		return fmt.Errorf("the store's bucket encrypts with %s, and the target with %s: change the target's default, or pass --allow-weaker-encryption",
			ours.Algorithm, cmp.Or(theirs.Algorithm, "nothing"))
	}
	rules := backing.LifecycleOf(bare)
	rules.Read(ctx)
	if err := rules.Err(); err != nil {
		return err
	}
	return backing.RetryLong(ctx, func() error { return identity.NoteServers(ctx, target, len(backing.Servers(bare))) })
}
