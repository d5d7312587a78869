package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"mayfly/internal/backing"
	"mayfly/internal/cluster/network"
	"mayfly/internal/export"
	"mayfly/internal/metadata/identity"
)

type restoreCommand struct {
	// AcceptLoss gains a store that serves from a bucket which was put back to an earlier state. It is off because that gives up
	// acknowledged writes for good. Turn it on once the report shows the state that you want. See journal/members-note.md.
	AcceptLoss bool `help:"Give up every change that this bucket lacks. Without it the command only says what the bucket holds."`

	Bucket backing.Flags `embed:""`
}

func (*restoreCommand) Help() string {
	return `Each catalog member notes on its disk how far the store has got. If the bucket
then lacks that history, because it was emptied or put back to an earlier state,
the members wait, and gateways answer 503. If that was a mistake, put the right
bucket back, and nothing is lost.

If you meant it, this command records so in the bucket, and the members serve the
bucket as it is. Later writes are gone, and keys that were deleted later are back.
An empty bucket becomes a new store. The command copies nothing itself:

  1. Stop every gateway and member.
  2. Copy the backup into an empty bucket, and let the copy end.
  3. mayfly restore --backing-bucket restored --accept-loss
  4. Start the members and the gateways on that bucket.
  5. Check the lifecycle rules, which are paused: see mayfly lifecycle --help.

Members that are already waiting go on by themselves. Restart the gateways.`
}

func (c *restoreCommand) Run(ctx context.Context, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	nw, err := network.New(network.Config{})
	if err != nil {
		return err
	}
	bare, err := c.Bucket.Open(ctx, nw.Dial)
	if err != nil {
		return err
	}
	bucket := backing.WithRetry(bare)
	served, isNew, err := c.describe(ctx, bucket)
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if !c.AcceptLoss {
		return errors.New("nothing was changed: pass --accept-loss to have the members serve " + served)
	}
	if !isNew { // first, since waiting members go on as soon as the restore is recorded
		if err := identity.PauseLifecycle(ctx, bucket); err != nil {
			return err
		}
		served += ", with its lifecycle rules paused until `mayfly lifecycle resume`"
	}
	if err := identity.RecordRestore(ctx, bucket); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "The members will serve %s. Restart any gateway that ran before the restore.\n", served)
	return err
}

// describe says what members would serve. A backup has no id, so that alone would not tell it from an empty bucket.
func (c *restoreCommand) describe(ctx context.Context, bucket backing.Bucket) (_ string, isNew bool, _ error) {
	store, err := identity.InBucket(ctx, bucket, identity.At(c.Bucket))
	if err == nil && store.ID == "" {
		err = export.CheckHasHistory(ctx, bucket)
	}
	if errors.Is(err, export.ErrNoStore) {
		return fmt.Sprintf("a new, empty store, since bucket %q holds neither a store nor a backup", store.Bucket), true, nil
	}
	return fmt.Sprintf("the backup or store in %v, as it is", store), false, err
}
