package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"mayfly/internal/base/bytesize"
	"mayfly/internal/metadata/commitlog"
)

type salvageCommand struct {
	durableFlags
	AcceptLoss  bool   `help:"Go on without what is lost. This cannot be undone."`
	BucketOwner string `help:"The account that gets the buckets whose owner is lost." placeholder:"ACCOUNT"`
	outputFlags
}

func (*salvageCommand) Help() string {
	return `Is for a catalog that refuses to rebuild, because the bucket has lost an entry of
the log or both copies of a checkpoint's object. The best cure is to put that object
back, from a backup or an earlier version: the rebuild then goes on by itself.

Otherwise this command pieces together what is left, and says what is lost. With
--accept-loss it stores the result as a checkpoint, and the members rebuild from
that. Whatever the lost entries did is undone: acknowledged writes are gone, and
deleted keys are back.

Read what it prints before you accept. A "Doubt" is a later request whose outcome may
have depended on what is lost. "Discarded" bytes are in the bucket, but no key will
have them, so the next sweep deletes them. An "Ownerless" bucket keeps its objects, but
has lost its owner and its settings, and needs --bucket-owner.

Afterwards run "mayfly fsck". It lists the keys whose bytes are gone, and the bytes
of the lost writes, which the next sweep deletes.

Example:

  mayfly salvage --etcd http://127.0.0.1:2379 --backing-bucket my-bucket --accept-loss`
}

func (c *salvageCommand) Run(ctx context.Context, out io.Writer) error {
	return c.withStore(ctx, func(s durableStore) error { return c.salvage(ctx, s, out) })
}

func (c *salvageCommand) salvage(ctx context.Context, s durableStore, out io.Writer) error {
	stuck := func() error {
		obstacle, err := s.catalog.Obstacle(ctx)
		if err == nil && obstacle == "" {
			return errors.New("no rebuild of this catalog is stuck; while it serves, mayfly fsck --repair mends the bucket without any loss")
		}
		return err
	}
	if err := stuck(); err != nil {
		return err
	}
	salvaged, err := commitlog.Salvage(ctx, s.bucket)
	if err != nil {
		return err
	}
	if err := c.print(out, salvaged, func(w io.Writer) { printSalvaged(w, salvaged) }); err != nil {
		return err
	}
	switch {
	case len(salvaged.Lost) == 0:
		return nil
	case !c.AcceptLoss:
		return errors.New("nothing was changed: put back what is lost, or pass --accept-loss")
	case len(salvaged.Ownerless) > 0 && c.BucketOwner == "":
		return errors.New("nothing was changed: pass --bucket-owner, to say who gets the ownerless buckets")
	}
	if err := salvaged.GiveBucketsTo(ctx, c.BucketOwner); err != nil {
		return err
	}
	return salvaged.Accept(ctx, stuck)
}

func printSalvaged(w io.Writer, s *commitlog.Salvaged) {
	for _, lost := range s.Lost {
		fmt.Fprintf(w, "Lost\t%s\n", lost)
	}
	fmt.Fprintf(w, "Left\t%d objects, %v\n", s.Objects, bytesize.Size(s.Bytes))
	for _, d := range s.Doubts {
		fmt.Fprintf(w, "Doubt\t%s of %q in entry %d: %s\n", d.Op, d.Bucket+"/"+d.Key, d.Entry, d.Outcome)
	}
	for _, d := range s.Discarded {
		fmt.Fprintf(w, "Discarded\t%v that %q had, starting at %s\n", bytesize.Size(d.Bytes), d.Bucket+"/"+d.Key, d.Segment)
	}
	for _, name := range s.Ownerless {
		fmt.Fprintf(w, "Ownerless\t%s\n", name)
	}
}

// adviseOnLoss adds the way out to the error of a rebuild that cannot go on.
func adviseOnLoss(err error) error {
	if errors.Is(err, commitlog.ErrIncomplete) {
		return fmt.Errorf("%w: put back what is lost, or see mayfly salvage --help", err)
	}
	return err
}
