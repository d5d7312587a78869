package identity

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"mayfly/internal/backing"
)

// Restore names one time that the operator has given up a later state of the store. Package lineage says what follows from it.
type Restore string

// Earlier releases named a restore by a random text alone, and take these forms for such a one.
const (
	restoreForm = "once-"
	salvageForm = "salvage-%d-%s"
)

// Key is where the bucket records it.
func (r Restore) Key() string { return restorePrefix + string(r) }

// UsedKey is where the members record what it has replaced.
func (r Restore) UsedKey() string { return epochPrefix + "used-" + string(r) }

// From returns the number of its checkpoint if it is a salvage's, and otherwise 0. It means nothing to a history that ends before that.
func (r Restore) From() (number uint64) {
	_, _ = fmt.Sscanf(string(r), salvageForm, &number, new(string)) // any other form leaves it 0
	return number
}

// IsFormer reports whether an earlier release has recorded it. That one's members did not record its use.
func (r Restore) IsFormer() bool { return r.From() == 0 && !strings.HasPrefix(string(r), restoreForm) }

// RecordRestore makes the members accept the bucket as it is, whatever they have noted of a later state.
func RecordRestore(ctx context.Context, bucket backing.Bucket) error {
	return Restore(restoreForm+rand.Text()).record(ctx, bucket)
}

// RecordSalvage is RecordRestore for a salvage that is about to publish the checkpoint of that number.
func RecordSalvage(ctx context.Context, bucket backing.Bucket, number uint64) error {
	return Restore(fmt.Sprintf(salvageForm, number, rand.Text())).record(ctx, bucket)
}

func (r Restore) record(ctx context.Context, bucket backing.Bucket) error {
	return bucket.Put(ctx, r.Key(), backing.AnyEncryption, []byte("The operator has accepted this bucket as it was, and given up any later state.\n"))
}
