package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/bytesize"
	"mayfly/internal/catalog"
	"mayfly/internal/commitlog"
	"mayfly/internal/etcdclient"
	"mayfly/internal/identity"
	"mayfly/internal/member"
	"mayfly/internal/network"
)

// durableFlags reach the catalog and the bucket without a gateway.
type durableFlags struct {
	Etcd    etcdclient.Flags `embed:""`
	Bucket  backing.Flags    `embed:""`
	Network network.Config   `embed:""`
}

func (f durableFlags) open(ctx context.Context) (*etcdclient.Client, backing.Bucket, error) {
	nw, err := network.New(f.Network)
	if err != nil {
		return nil, nil, err
	}
	bucket, err := f.Bucket.Open(ctx, nw.Dial)
	if err != nil {
		return nil, nil, err
	}
	etcd, err := f.Etcd.Connect(nw)
	return etcd, backing.WithRetry(bucket), err
}

// catalogOf returns the catalog in etcd, unless it belongs to another bucket.
func (f durableFlags) catalogOf(ctx context.Context, etcd *etcdclient.Client, bucket backing.Bucket) (*catalog.Catalog, error) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	inCatalog, err := identity.InCatalog(ctx, etcd)
	if err != nil {
		return nil, fmt.Errorf("reach etcd: %w", err)
	}
	if inCatalog.ID == "" {
		return nil, errors.New("the catalog belongs to no store yet: wait for its members to open it, or run mayfly restore")
	}
	inBucket, err := identity.InBucket(ctx, bucket, identity.At(f.Bucket))
	if err != nil {
		return nil, err
	}
	return catalogIn(etcd.Client, inCatalog), identity.Match(inCatalog, inBucket)
}

type restoreCommand struct {
	durableFlags
	OldCatalogStopped bool `help:"Confirm that no earlier catalog of this bucket can ever answer again."`
	outputFlags
}

func (*restoreCommand) Help() string {
	return `Fills an etcd that you run yourself from the bucket's checkpoint and log. Run it
before gateways first use that etcd, and again whenever the etcd has lost data or
been put back from a backup. It is safe to interrupt and repeat. Members started
by "mayfly catalog" do all this by themselves.

It changes nothing if the etcd belongs to another store, or if embedded members
still serve this bucket and can reach it. Mayfly cannot check the rest, so you
must guarantee it:

  1. No earlier catalog of this bucket, embedded or not, can ever answer a gateway
     again. Two catalogs at once give stale reads, and delete live data as garbage.
  2. After a loss or a rollback, gateways stay stopped until this has finished.
  3. No etcd member ever returns under its old identity with an old or empty disk.
     It would vote, and etcd would forget acknowledged writes. Remove it, add it as
     a learner, and promote it.
  4. etcd compacts its history and keeps at least five minutes of it
     (--auto-compaction-retention=5m), and has room (--quota-backend-bytes).

Example:

  mayfly restore --etcd https://etcd-1:2379 --etcd-ca ca.pem --backing-bucket my-bucket --old-catalog-stopped`
}

type restored struct {
	Epoch   uint64  `json:"epoch"`
	Entry   uint64  `json:"log_entry"`
	Objects int64   `json:"objects"`
	Bytes   int64   `json:"bytes"`
	Seconds float64 `json:"seconds"`
}

const claimTimeout = 15 * time.Second

func (c *restoreCommand) Run(ctx context.Context, out io.Writer) error {
	if !c.OldCatalogStopped {
		return errors.New("make sure that no earlier catalog can answer again, then pass --old-catalog-stopped (see mayfly restore --help)")
	}
	etcd, bucket, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer etcd.Close()

	began := time.Now()
	claimCtx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	epoch, store, err := member.ClaimOutside(claimCtx, bucket, identity.At(c.Bucket), etcd)
	if err != nil {
		return err
	}
	cat := catalogIn(etcd.Client, store)
	if err := commitlog.Recover(ctx, cat, bucket, epoch); err != nil {
		return fmt.Errorf("restore is unfinished, run it again: %w", adviseOnLoss(err))
	}
	head, err := cat.Head(ctx)
	if err != nil {
		return err
	}
	r := restored{epoch, head.Number, head.Objects, head.Bytes, time.Since(began).Seconds()}
	return c.print(out, r, func(w io.Writer) {
		fmt.Fprintf(w, "Restored %d objects (%v) up to log entry %d, as epoch %d, in %.1f s. Gateways may start.\n",
			r.Objects, bytesize.Size(r.Bytes), r.Entry, r.Epoch, r.Seconds)
	})
}
