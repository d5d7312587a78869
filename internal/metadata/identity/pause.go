package identity

// When an old state of the store comes back, its lifecycle rules come with it, and its objects have aged meanwhile. The bucket
// may hold their only copy, and a rule that was too wide may be the very reason for the restore. So no rule runs there
// until the operator says so. See journal/lifecycle-pause.md.
//
// A pause is an object in the bucket, and so outlasts restarts, checkpoints and rebuilds.
// Each has a name of its own, so a resume that arrives late cannot end a later one.

import (
	"context"
	"crypto/rand"
	"encoding/json"

	"mayfly/internal/backing"
)

// PausePrefix begins the key of each pause.
const PausePrefix = epochPrefix + "-lifecycle-paused-"

// PauseLifecycle keeps every lifecycle rule from running until the operator resumes them. A collector that is at work stops within a second.
func PauseLifecycle(ctx context.Context, bucket backing.Bucket) error {
	note := "An earlier state of this store has come back, so its lifecycle rules are paused. See mayfly lifecycle --help.\n"
	return bucket.Put(ctx, PausePrefix+rand.Text(), backing.AnyEncryption, []byte(note))
}

// site tells a bucket from a plain copy of it. A copy has another name, or else its server has dated each object anew.
// The guard is stored once, and nothing reads or replaces it. Earlier releases recorded no site.
type site struct {
	Bucket      string `json:"bucket,omitempty"`
	GuardStored int64  `json:"guard_stored,omitempty"` // the bucket's date for guardKey, in Unix seconds
}

type openedRecord struct {
	EpochRecord
	site
}

func (s site) isCopyOf(earlier site) bool {
	return earlier.Bucket != "" && s.Bucket != earlier.Bucket || earlier.GuardStored > 0 && s.GuardStored > earlier.GuardStored
}

// readOpened returns the record of an opened epoch. It is zero if the record is damaged, which must not keep the store from opening.
func readOpened(ctx context.Context, bucket backing.Bucket, epoch uint64) (opened openedRecord, _ error) {
	body, err := bucket.Get(ctx, epochKey(epoch)+openedSuffix)
	if err != nil && !backing.MayBeDamage(ctx, err) {
		return opened, err
	}
	if _, damage := parseRecord(body); damage != nil || json.Unmarshal(body, &opened) != nil {
		return openedRecord{}, nil
	}
	return opened, nil
}

func (e Epochs) site(name string) site { return site{name, max(0, e.guardStored.Unix())} }

// pauseIfCopy compares the bucket with the site at which the last epoch before this one was opened, and returns the bucket's own.
func pauseIfCopy(ctx context.Context, bucket backing.Bucket, name string, epoch uint64) (site, error) {
	epochs, err := ListEpochs(ctx, bucket)
	here := epochs.site(name)
	if err != nil || epochs.Opened == 0 || epochs.Opened >= epoch {
		return here, err
	}
	earlier, err := readOpened(ctx, bucket, epochs.Opened)
	if err != nil || !here.isCopyOf(earlier.site) {
		return here, err
	}
	return here, PauseLifecycle(ctx, bucket)
}

// PauseIfSiteUnknown is for members that are about to open an epoch of a store of which none has a note.
// If the last epoch has recorded no site either, nothing tells the bucket from an old copy, so it is taken for one.
func PauseIfSiteUnknown(ctx context.Context, bucket backing.Bucket, epoch uint64) error {
	epochs, err := ListEpochs(ctx, bucket)
	if err != nil || epochs.Opened == 0 || epochs.Opened >= epoch {
		return err
	}
	earlier, err := readOpened(ctx, bucket, epochs.Opened)
	if err != nil || earlier.site != (site{}) {
		return err
	}
	return PauseLifecycle(ctx, bucket)
}

// RecordSite adds the site to the record of a running epoch that an earlier release has opened, since a rolling upgrade opens no other.
func RecordSite(ctx context.Context, bucket backing.Bucket, name string, epoch uint64) error {
	opened, err := readOpened(ctx, bucket, epoch)
	if err != nil || opened.Epoch != epoch || opened.site != (site{}) {
		return err
	}
	epochs, err := ListEpochs(ctx, bucket)
	if err != nil {
		return err
	}
	opened.site = epochs.site(name)
	body, err := encodeRecord(opened)
	if err != nil {
		return err
	}
	return bucket.Put(ctx, epochKey(epoch)+openedSuffix, backing.AnyEncryption, body)
}
